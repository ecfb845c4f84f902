package dev.tercet.feed;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CopyThrottle;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Serves this node's feeds to others, and reads feeds from wherever they are served. */
public final class Feeds {
    private static final Rpc<Boolean, Boolean> DIAL = new Rpc<>("feed-dial", Boolean.class, Boolean.class);

    private final Platform platform;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final Network network;
    private final Gateway gateway;
    private final CopyThrottle throttle;
    private final Bulk bulk;
    private final Map<FeedId, FeedSource> sources = new ConcurrentHashMap<>();
    private final Map<FeedId, Long> passedThrough = new ConcurrentHashMap<>();
    private final SavedLulls lulls;
    private final Queue<Merge> laneMerges = new ConcurrentLinkedQueue<>();
    private long mergedThrough;
    private References references = (chunk, _) -> chunk;
    private Share.Dealer dealer = (lane, _, _) -> {
        throw notHere(lane);
    };

    /** It keeps the lanes' lulls only in memory. */
    public Feeds(Platform platform, Membership membership) {
        this(platform, membership, new SavedLulls(platform));
    }

    public Feeds(Platform platform, Membership membership, SavedLulls lulls) {
        this.lulls = lulls;
        this.platform = platform;
        this.state = membership.state();
        this.peers = membership.peers();
        this.links = membership.links();
        this.network = membership.network();
        this.throttle = membership.copyThrottle();
        this.bulk = new Bulk(platform, membership);
        this.gateway = new Gateway(platform, state, this);
        network.serveStream(DIAL, (_, _) -> {});
        network.serveStream(Pull.RPC, this::serve);
        network.serveStream(
                Pull.WITH_LULLS,
                (pull, out) ->
                        serve(pull, piece -> out.accept(lulls.of(pull.feed()).passOnWith(piece))));
    }

    private void serve(Pull pull, Consumer<Chunk> out) {
        try (LocalStream local = new LocalStream(pull)) {
            long burstBytes = burstBytes(pull);
            int pieceBytes = Math.min(pull.pieceBytes(), platform.tuning().feed().localPieceBytes);
            for (long sent = 0; sent < burstBytes; ) {
                long after = local.cursor;
                Chunk chunk = local.next(Scheduler.FOREVER).upTo(burstBytes - sent);
                Pieces.split(chunk, after, pieceBytes, out);
                sent += chunk.bytes();
            }
        }
    }

    /** Serves the feed for as long as the scope lasts. Readers find it through this node's report. */
    public void offer(Scope scope, FeedId feed, FeedSource source) {
        FeedSource whileOpen = (after, tags, referencesFor) -> {
            if (scope.isClosed()) {
                throw notHere(feed);
            }
            Chunk chunk = source.read(after, tags, referencesFor);
            lulls.of(feed).note(chunk.through(), source.emptyEpochs(chunk.through()));
            return chunk;
        };
        sources.put(feed, whileOpen);
        scope.ended().thenRun(() -> sources.remove(feed, whileOpen));
    }

    public Bulk bulk() {
        return bulk;
    }

    public void resolveWith(References resolver) {
        references = resolver;
    }

    public void dealWith(Share.Dealer newDealer) {
        dealer = newDealer;
    }

    /** Starts an empty merge of the epochs after the given one. It ends with the scope, or when closed. */
    public Merge merge(Scope scope, long after) {
        return new Merge(platform, this, scope.child(), after);
    }

    /** The newest epoch of the feed that this process has sent or received, and so may lie in some buffer; or 0. */
    public long passedThrough(FeedId feed) {
        return passedThrough.getOrDefault(feed, 0L);
    }

    /** The newest epoch that this process has begun to count, or of which it has seen changes or credits; or 0. */
    public long countedThrough() {
        return passedThrough.entrySet().stream()
                .filter(feed -> feed.getKey().kind() != FeedId.Kind.LANE)
                .mapToLong(Map.Entry::getValue)
                .reduce(mergedThrough, Math::max);
    }

    /** The latest of which this node has heard. */
    public List<Lull> lulls(FeedId lane) {
        return lulls.of(lane).all();
    }

    /** Empties every buffer of the lane on this node, and begins {@link #passedThrough} anew. */
    public void forget(FeedId lane) {
        gateway.forget(lane);
        List.copyOf(laneMerges).forEach(Merge::abort);
        dealer.forget();
        passedThrough.remove(lane);
    }

    void noteLaneMerge(Merge merge, Scope scope) {
        laneMerges.add(merge);
        scope.ended().thenRun(() -> laneMerges.remove(merge));
    }

    void noteMerged(long epoch) {
        mergedThrough = Math.max(mergedThrough, epoch);
    }

    void notePassed(FeedId feed, long epoch) {
        passedThrough.merge(feed, epoch, Math::max);
    }

    Subscription subscribe(Want want, long after, Consumer<Chunk> sink) {
        Routes routes = new Routes(platform, state, peers, links, want, after);
        return new Subscription(platform, state, this, routes, want, after, sink);
    }

    CopyThrottle throttle() {
        return throttle;
    }

    /**
     * Whether the epochs after the cursor are too old to matter to T, as for a replica that is being filled or has been
     * away. Those cross links only in bursts. A leader may trail further than a follower or a tally.
     */
    boolean isLeftBehind(FeedId feed, long cursor) {
        Tuning tuning = platform.tuning();
        return throttle.isLeftBehind(
                cursor,
                feed.kind() == FeedId.Kind.LANE ? tuning.closing().fallenBehindMillis : tuning.deadlines().lateMillis);
    }

    References references() {
        return references;
    }

    /** Opens the connection that a stream from the node will need, which takes several round trips. */
    void dial(String node) {
        network.open(node, DIAL, true).close();
    }

    Network.Inbound<Chunk> connect(String node, Pull pull) {
        if (node.equals(state.self())) {
            return new LocalStream(pull);
        }
        return pull.feed().kind() == FeedId.Kind.LANE && state.record().format() >= Pull.FORMAT_WITH_LULLS
                ? lulls.of(pull.feed()).learnFrom(network.open(node, Pull.WITH_LULLS, pull))
                : network.open(node, Pull.RPC, pull);
    }

    /** A site that has just returned may not know yet how far behind it is. It gets one epoch, and has to ask again. */
    private long burstBytes(Pull pull) {
        boolean isFromAfar = pull.pieceBytes() != Integer.MAX_VALUE;
        boolean wouldFlood =
                isFromAfar && pull.burstBytes() == Long.MAX_VALUE && isLeftBehind(pull.feed(), pull.after());
        return wouldFlood ? 1 : pull.burstBytes();
    }

    private static TercetException notHere(FeedId feed) {
        return new TercetException(ErrorCode.NOT_READY, "that node does not serve " + feed);
    }

    private final class LocalStream implements Network.Inbound<Chunk> {
        private final Pull pull;
        private final Gateway.Reader cached;
        private long cursor;

        LocalStream(Pull pull) {
            this.pull = pull;
            this.cached = gateway.new Reader(pull);
            this.cursor = pull.after();
        }

        @Override
        public Chunk next(long timeoutMillis) {
            Chunk chunk = pull.role() == Pull.Role.SOURCE
                    ? source().read(cursor, pull.tags(), pull.referencesFor())
                    : cached.read(cursor);
            Share share = pull.share();
            Chunk wanted = share == null ? chunk : dealer.deal(pull.feed(), chunk, share);
            if (chunk.through() > cursor) {
                cursor = chunk.through();
                notePassed(pull.feed(), cursor);
            }
            return wanted;
        }

        private FeedSource source() {
            FeedSource source = sources.get(pull.feed());
            if (source == null) {
                throw notHere(pull.feed());
            }
            return source;
        }

        @Override
        public void close() {
            cached.leave();
        }
    }
}
