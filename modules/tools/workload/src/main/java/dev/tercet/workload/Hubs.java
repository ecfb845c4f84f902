package dev.tercet.workload;

import dev.tercet.model.Regions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * {@link Carrier} plus ten hubs. They gain their neighbours over the first 70% of the stream, each a random 45% of one
 * pool. At 75% the 45 edges between them arrive within nine seconds, and then keep repeating. From 300M records on a
 * hub has its full 5M neighbours; in a shorter stream it has a sixtieth of the records.
 *
 * <p>In {@code storm} they grow through the whole stream, and without a limit, so that over a third of the records touch one.
 */
final class Hubs implements Workload {
    static final int HUBS = 10;

    private static final int PAIRS = HUBS * (HUBS - 1) / 2;
    private static final long FULL_DEGREE = 5_000_000;
    private static final int RECORDS_PER_NEIGHBOUR = 60;
    private static final double POOL_PER_NEIGHBOUR = 2.2;
    private static final double GROWN_AT = 0.70;
    private static final double JOINED_AT = 0.75;
    private static final int JOINING_S = 9;
    private static final int STORM_RECORDS_PER_NEIGHBOUR = 28;
    private static final int REPEAT_EVERY_RECORDS = 1_000;

    private final Spec spec;
    private final Carrier carrier;
    private final Society society;
    private final long[] hubs;
    private final long key;

    Hubs(Spec spec) {
        this.spec = spec;
        carrier = new Carrier(spec);
        society = new Society(spec);
        hubs = IntStream.range(0, HUBS)
                .mapToLong(hub -> society.extra(hub % spec.sites().size(), hub))
                .toArray();
        key = Dice.key(spec.seed(), "hubs");
    }

    @Override
    public void fill(int site, long firstRecord, long[] ends) {
        carrier.fill(site, firstRecord, ends);
        grow(site, firstRecord, ends);
        join(site, firstRecord, ends);
    }

    @Override
    public List<Long> watch() {
        Stream<Long> neighbours = IntStream.range(0, spec.sites().size()).mapToObj(site -> society.person(site, 0));
        return Stream.of(carrier.watch().stream(), Arrays.stream(hubs).boxed(), neighbours)
                .flatMap(numbers -> numbers)
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public List<Ring> rings(long fromRecord, long untilRecord) {
        return carrier.rings(fromRecord, untilRecord);
    }

    long hub(int index) {
        return hubs[index];
    }

    private void grow(int site, long firstRecord, long[] ends) {
        boolean isStorm = spec.kind() == Spec.Kind.STORM;
        long wanted = spec.partOf(
                site,
                isStorm
                        ? spec.records() / STORM_RECORDS_PER_NEIGHBOUR
                        : Math.min(FULL_DEGREE, spec.records() / RECORDS_PER_NEIGHBOUR));
        long pool = Math.min(society.people(site), (long) (wanted * POOL_PER_NEIGHBOUR));
        long edges = HUBS * Math.min(wanted, pool);
        double stride = (isStorm ? 1 : GROWN_AT) * spec.partOf(site, spec.records()) / edges;
        long untilEdge = Math.min(edges, (long) ((firstRecord + ends.length / 2 + 2) / stride) + 1);
        for (long edge = (long) (firstRecord / stride); edge < untilEdge; edge++) {
            int hub = (int) (edge % HUBS);
            long neighbour = Dice.shuffle(Dice.roll(key, hub * Regions.MAX + site), edge / HUBS, pool);
            put(ends, firstRecord, (long) (edge * stride), society.person(site, neighbour), hubs[hub]);
        }
    }

    private void join(int site, long firstRecord, long[] ends) {
        long start = spec.partOf(site, (long) (JOINED_AT * spec.records()));
        long span = spec.partOf(site, Math.min(JOINING_S * spec.paceRecordsPerS(), spec.records() / 10));
        for (int pair = site; pair < PAIRS; pair += spec.sites().size()) {
            putPair(ends, firstRecord, start + span * pair / PAIRS, pair);
        }
        long record = Math.ceilDiv(Math.max(firstRecord, start + span), REPEAT_EVERY_RECORDS) * REPEAT_EVERY_RECORDS;
        for (; record < firstRecord + ends.length / 2; record += REPEAT_EVERY_RECORDS) {
            putPair(ends, firstRecord, record, (int) Dice.below(Dice.roll(~key + site, record), PAIRS));
        }
    }

    /** Pair p joins hub p mod 10 to the one p / 10 + 1 further round, which names every pair once. */
    private void putPair(long[] ends, long firstRecord, long record, int pair) {
        put(ends, firstRecord, record, hubs[pair % HUBS], hubs[(pair + pair / HUBS + 1) % HUBS]);
    }

    private static void put(long[] ends, long firstRecord, long record, long caller, long callee) {
        long at = 2 * ((record & ~1L) - firstRecord);
        if (at >= 0 && at < ends.length) {
            ends[(int) at] = caller;
            ends[(int) at + 1] = callee;
        }
    }
}
