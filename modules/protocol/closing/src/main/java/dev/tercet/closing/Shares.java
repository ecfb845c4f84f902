package dev.tercet.closing;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Rules;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Merge;
import dev.tercet.feed.Share;
import dev.tercet.graph.Arrivals;
import dev.tercet.graph.Grouping;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.PackedReader;
import dev.tercet.model.Part;
import dev.tercet.model.Regions;
import dev.tercet.model.Settings;
import dev.tercet.model.SmallHeap;
import dev.tercet.platform.Scope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What the {@link Dealer}s of all lanes have given one part for an epoch. Records are unpacked only as passes ask. */
final class Shares implements Arrivals {
    private static final int LARGE_ROUNDS_FORMAT = 11;

    /** Records of one date and lane. */
    private record Run(int date, long count, PackedReader bytes) {}

    private final List<Erasure> erasures = new ArrayList<>();
    private final List<Run> runs = new ArrayList<>();
    private final int format;
    private final int passes;
    private final long count;
    private final long bytes;
    private final boolean allowsLargeRounds;

    /**
     * @param stamp the epoch's. No call is later.
     * @param format of the epoch's rules
     */
    Shares(List<byte[]> shares, Grouping grouping, long stamp, int format) {
        this.format = format;
        long load = 0;
        for (byte[] share : shares) {
            PackedReader in = new PackedReader(share);
            for (long left = in.varint(); left > 0; left--) {
                erasures.add(new Erasure(in.varint(), (int) in.varint(), in.varint() == 1));
            }
            load += in.varint();
            while (in.hasMore()) {
                runs.add(new Run(Dates.notAfter((int) in.varint(), stamp), in.varint(), in.slice(in.varint())));
            }
        }
        runs.sort(Comparator.comparingInt(Run::date));
        passes = (int) Math.max(1, Math.ceilDiv(load, grouping.passRecords()));
        count = runs.stream().mapToLong(Run::count).sum();
        bytes = shares.stream().mapToLong(share -> share.length).sum();
        // Where a heap is small, the load is at least any part's records.
        allowsLargeRounds = format >= LARGE_ROUNDS_FORMAT && 2 * load < count;
    }

    /**
     * Reads a part's shares of the epochs after the given one, for as long as the rules last. Every reader at a site asks
     * for the same classes, so that a lane crosses the link to that site only once.
     */
    static Merge read(Surroundings node, Scope scope, Part part, Rules rules, long after) {
        ClusterRecord record = node.state().record();
        List<Long> heldByDuty = rules.assignment().held();
        Share share = new Share(heldByDuty.get(part.duty()), part.index());
        long classes = share.classes()
                | classesOfSite(record, node.state().site(), heldByDuty)
                | 1L << Erasure.TAG
                | 1L << SmallHeap.TAG;
        Merge merge = node.feeds().merge(scope, after);
        for (int site = 0; site < rules.sites(); site++) {
            for (int lane = 0; lane < record.settings().lanesPerSite(); lane++) {
                merge.addShare(FeedId.lane(site, lane), classes, share);
            }
        }
        return merge;
    }

    private static long classesOfSite(ClusterRecord record, int site, List<Long> heldByDuty) {
        if (record.settings().routing() == Settings.Routing.BROADCAST) {
            return (1L << Regions.classes(record.layout().duties())) - 1;
        }
        return record.topology().nodeNames(site).stream()
                .flatMap(node -> record.partsOf(node).stream())
                .mapToLong(held -> heldByDuty.get(held.duty()))
                .reduce(0, (some, more) -> some | more);
    }

    long bytes() {
        return bytes;
    }

    /** Those of all passes. */
    Edges records() {
        Edges records = new Edges((int) count);
        for (int pass = 0; pass < passes; pass++) {
            forEach(pass, (smaller, larger, _) -> records.add(smaller, larger));
        }
        return records;
    }

    long count() {
        return count;
    }

    /** It follows from the lanes, so the part's replicas agree on it. */
    boolean allowsLargeRounds() {
        return allowsLargeRounds;
    }

    /** Whether no part has a backfill, or a call without a date. */
    boolean areAllLive() {
        return runs.stream().allMatch(run -> Dates.isLive(run.date));
    }

    List<Erasure> erasures() {
        return erasures;
    }

    @Override
    public int passes() {
        return passes;
    }

    @Override
    public int earliestDate() {
        return runs.isEmpty() ? Dates.NONE : runs.getFirst().date;
    }

    @Override
    public int latestDate() {
        return runs.isEmpty() ? Dates.NONE : runs.getLast().date;
    }

    @Override
    public boolean changesDates() {
        return format >= Dates.FIRST_CALLS_FORMAT;
    }

    @Override
    public boolean marksLowerings() {
        return format >= Dates.LOWERINGS_FORMAT;
    }

    @Override
    public Edges records(int pass) {
        Edges records = new Edges((int) (count / passes) + 1);
        forEach(pass, (smaller, larger, _) -> records.add(smaller, larger));
        return records;
    }

    @Override
    public void forEach(int pass, Visitor visitor) {
        long from = count * pass / passes;
        long to = count * (pass + 1) / passes;
        for (Run run : runs) {
            PackedReader in = run.bytes.copy();
            long smaller = 0;
            for (long i = 0, end = from < run.count ? Math.min(run.count, to) : 0; i < end; i++) {
                int lengths = (int) in.fixed(1);
                long zigzag = in.fixed(lengths & 7);
                smaller += zigzag >>> 1 ^ -(zigzag & 1);
                long larger = smaller + in.fixed(lengths >>> 4 & 7);
                if (i >= from) {
                    visitor.record(smaller, larger, run.date);
                }
            }
            from -= run.count;
            to -= run.count;
        }
    }
}
