package dev.tercet.feed;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CopyThrottle;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.Regions;
import dev.tercet.model.Sections;
import dev.tercet.model.TallyShards;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Credits with too many rows for a feed, whose items are held whole at every stop. The part that found them keeps them in
 * a file. The epoch's items have only a {@link Note} of that, and each reader fetches its pieces from any replica of
 * that part. The file lasts as long as the items do.
 */
public final class Bulk {
    /** From this format of the cluster on, credits may go in bulk. */
    public static final int FORMAT = 11;

    /** Of the sections that hold notes. The lower tags are those of the regions and of transfers. */
    public static final long TAGS = 1L << 63;

    /**
     * <pre>
     * body = duty (4) | index (4) | fingerprint (8)
     * </pre>
     *
     * @param fingerprint of the rows, so that replicas which differ in them differ in their items
     */
    public record Note(Part finder, long fingerprint) {
        public static List<Note> in(byte[] payload) {
            List<Note> notes = new ArrayList<>(0);
            Sections.forEach(payload, TAGS, (_, bytes, offset, length) -> {
                ByteBuffer body = ByteBuffer.wrap(bytes, offset, length);
                notes.add(new Note(new Part(body.getInt(), body.getInt()), body.getLong()));
            });
            return notes;
        }

        public byte[] section() {
            byte[] body = ByteBuffer.allocate(2 * Long.BYTES)
                    .putInt(finder.duty())
                    .putInt(finder.index())
                    .putLong(fingerprint)
                    .array();
            return Sections.of(Long.numberOfTrailingZeros(TAGS), body, body.length);
        }
    }

    /**
     * Some rows for one shard of one tally. A subscriber may have a row in several pieces.
     *
     * @param bucket see {@link #bucketOf}
     * @param sign 1 for arrivals, and -1 for departures
     * @param rows {@link RiceRows}
     */
    public record Piece(int bucket, int sign, byte[] rows) {
        /** Ends a stream. */
        public static final Piece END = new Piece(Integer.MAX_VALUE, 0, new byte[0]);
    }

    /** Asks for the pieces of a range of buckets, in the order of those. */
    public record Ask(Part finder, long epoch, int firstBucket, int endBucket) {}

    public static final Rpc<Ask, Piece> RPC = new Rpc<>("credits.bulk", Ask.class, Piece.class);

    private final ClusterState state;
    private final Peers peers;
    private final Network network;
    private final CopyThrottle throttle;
    private final long timeoutMillis;

    Bulk(Platform platform, Membership membership) {
        this.state = membership.state();
        this.peers = membership.peers();
        this.network = membership.network();
        this.throttle = membership.copyThrottle();
        this.timeoutMillis = platform.tuning().tally().callTimeoutMillis;
    }

    /** The shards of one tally have buckets in a row. */
    public static int bucketOf(Part tally, int shard) {
        return (tally.index() * Regions.MAX + tally.duty()) * TallyShards.COUNT + shard;
    }

    /** Reads from the nearest replica that has the file. Fails with NOT_READY if none in reach has. */
    public Reader open(Ask ask) {
        List<String> nodes = state.record().replicas(ask.finder).stream()
                .filter(peers::isAlive)
                .sorted(Comparator.comparingDouble(this::distance))
                .toList();
        for (String node : nodes) {
            Network.Inbound<Piece> stream = network.open(node, RPC, ask);
            try {
                return new Reader(stream, stream.next(timeoutMillis));
            } catch (TercetException lacksIt) {
                stream.close();
            }
        }
        throw new TercetException(
                ErrorCode.NOT_READY, "no replica of " + ask.finder + " has its credits of epoch " + ask.epoch);
    }

    private double distance(String node) {
        return node.equals(state.self())
                ? -1
                : state.record().topology().roundTripMs(state.site(), throttle.siteOf(node));
    }

    public final class Reader implements AutoCloseable {
        private final Network.Inbound<Piece> stream;
        private Piece next;

        private Reader(Network.Inbound<Piece> stream, Piece first) {
            this.stream = stream;
            this.next = first;
        }

        /** Passes on all further pieces of the buckets before this one. Fails with NOT_READY if the stream breaks. */
        public void readBefore(int endBucket, Consumer<Piece> receiver) {
            while (next.bucket < endBucket) {
                receiver.accept(next);
                try {
                    next = stream.next(timeoutMillis);
                } catch (TercetException broken) {
                    throw new TercetException(ErrorCode.NOT_READY, "credits in bulk broke off: " + broken.getMessage());
                }
            }
        }

        @Override
        public void close() {
            stream.close();
        }
    }
}
