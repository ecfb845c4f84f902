package dev.tercet.closing;

import dev.tercet.feed.Bulk;
import dev.tercet.graph.CreditOverflow;
import dev.tercet.graph.HalfEpoch;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.CreditRows;
import dev.tercet.model.Credits;
import dev.tercet.model.Homes;
import dev.tercet.model.Numbers;
import dev.tercet.model.Part;
import dev.tercet.model.RiceRows;
import dev.tercet.model.Sections;
import dev.tercet.model.TallyShards;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.FeedTuning;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Takes the credits of one part's epoch to a file if they have too many rows, and tells the tallies. See {@link Bulk}. */
final class BulkWriter implements AutoCloseable {
    private final Scheduler scheduler;
    private final Homes homes;
    private final long seed;
    private final long shardSeed;
    private final int parts;
    private final int pieceRows;
    private final Part part;
    private final BulkFiles.Draft draft;
    private final CreditOverflow arrivals;
    private final CreditOverflow departures;

    /** The split runs in a task of its own, which an epoch that is given up may leave behind. */
    private final Mutex ending;

    private boolean isClosed;
    private long fingerprint;

    /** @param format that of the epoch's rules */
    BulkWriter(Surroundings node, Part part, BulkFiles.Draft draft, int format) {
        FeedTuning tuning = node.platform().tuning().feed();
        int limit = format >= Bulk.FORMAT ? tuning.mostCreditRows : Integer.MAX_VALUE / 2;
        this.scheduler = node.platform().scheduler();
        this.homes = node.state().homes();
        this.seed = node.state().record().seed();
        this.shardSeed = TallyShards.seedFor(seed);
        this.parts = node.state().record().settings().parts();
        this.pieceRows = tuning.bulkPieceRows;
        this.ending = new Mutex(scheduler);
        this.part = part;
        this.draft = draft;
        this.arrivals = new CreditOverflow(limit, 1, this::write);
        this.departures = new CreditOverflow(limit, -1, this::write);
    }

    /** Adds up one share from each part, and passes their notes on. */
    static byte[] sum(CreditCodec codec, List<byte[]> shares, int format) {
        byte[] notes = Sections.select(shares, Bulk.TAGS);
        if (notes.length == 0) {
            return codec.sum(shares, format);
        }
        List<byte[]> rest =
                shares.stream().map(share -> Sections.select(share, ~Bulk.TAGS)).toList();
        return Sections.select(List.of(codec.sum(rest, format), notes), Sections.ALL);
    }

    /** Whether two shares credit the same. */
    static boolean areSame(CreditCodec codec, byte[] one, byte[] other) {
        return Bulk.Note.in(one).equals(Bulk.Note.in(other))
                && codec.haveSameSum(Sections.select(one, ~Bulk.TAGS), Sections.select(other, ~Bulk.TAGS));
    }

    CreditOverflow overflowOf(HalfEpoch half) {
        return half.departures() ? departures : arrivals;
    }

    /** As {@link CreditCodec#split}, given what the passes have left. */
    List<byte[]> split(CreditCodec codec, Credits arrived, Credits departed, List<Long> erased) {
        List<byte[]> shares = ending.get(() -> {
            if (isClosed) {
                throw new Exchange.Abandoned();
            }
            List<byte[]> split =
                    scheduler.offload(() -> codec.split(arrivals.finish(arrived), departures.finish(departed), erased));
            if (!draft.isEmpty()) {
                draft.keep();
            }
            return split;
        });
        if (draft.isEmpty()) {
            return shares;
        }
        byte[] note = new Bulk.Note(part, fingerprint).section();
        return scheduler.offload(() -> shares.stream()
                .map(share -> Sections.select(List.of(share, note), Sections.ALL))
                .toList());
    }

    @Override
    public void close() {
        isClosed = true;
        ending.run(draft::close);
    }

    private void write(int sign, CreditRows rows) {
        RiceRows.Writer[] open = new RiceRows.Writer[Bulk.bucketOf(new Part(0, parts), 0)];
        int[] counts = new int[open.length];
        IntConsumer end = bucket -> {
            draft.add(new Bulk.Piece(bucket, sign, open[bucket].finish().toArray()));
            counts[bucket] = 0;
        };
        rows.drain((subscriber, triangles, contacts) -> {
            Part tally = new Part(homes.of(subscriber), Numbers.part(subscriber, seed, parts));
            int bucket = Bulk.bucketOf(tally, TallyShards.of(subscriber, shardSeed));
            if (counts[bucket]++ == 0) {
                open[bucket] = new RiceRows.Writer(0);
            }
            open[bucket].row(subscriber, triangles, contacts);
            fingerprint += triangles * Numbers.hash(subscriber, sign) + contacts * Numbers.hash(~subscriber, sign);
            if (counts[bucket] == pieceRows) {
                end.accept(bucket);
            }
        });
        IntStream.range(0, open.length).filter(bucket -> counts[bucket] > 0).forEach(end);
    }
}
