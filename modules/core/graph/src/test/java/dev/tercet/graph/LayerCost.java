package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * {@code LayerCost settled|young ROWS CHANGES DIVISOR...}: what one shard's changes cost, if it is packed whenever its
 * loose changes reach one in DIVISOR of its packed ones. With 0 it is never packed. Its file is empty, so that only the
 * layers are timed. The contenders take turns, three times. Times are this thread's processor time.
 */
final class LayerCost {
    private static final int TODAY = 30_000_000;
    private static final int LEAST_LOOSE = 1 << 16;
    private static final int LOOKUPS = 1_000_000;
    /** About what one shard of the real graph is asked in an epoch. */
    private static final int BATCH = 1_000;

    private static final long[][] COUNTRIES = {
        {4_740_000_000L, 60_000_000}, {34_600_000_000L, 200_000_000}, {12_000_000_000L, 8_000_000_000L},
        {12_000_000_000L, 8_000_000_000L}, {6_580_000_000L, 20_000_000}, {100_000_000_000L, 9_000_000_000_000L}
    };

    private final Random random = new Random(1);
    private final MemoryDisk disk = new MemoryDisk();
    private final ShardFile file = disk.write(Samples.IDENTITY, Map.of());
    private final PageCache cache = new PageCache(disk, Samples.LARGE_CACHE);
    private final List<byte[]> log = new ArrayList<>();
    private final List<Entries> lookups = new ArrayList<>();
    private final Map<String, List<Double>> figures = new LinkedHashMap<>();
    private final long[] keys;
    private final double[] weightThrough;
    private long changes;
    private long checksum = file.digest().checksum();

    private LayerCost(int rows) {
        keys = random.longs(rows, 0, Sharding.KEY_MASK).toArray();
        weightThrough = random.doubles(rows)
                .map(_ -> Math.exp(0.8 * random.nextGaussian()))
                .toArray();
        Arrays.parallelPrefix(weightThrough, Double::sum);
    }

    public static void main(String[] args) {
        LayerCost cost = new LayerCost(Integer.parseInt(args[1]));
        cost.writeLog(args[0].equals("settled"), Long.parseLong(args[2]));
        System.out.printf(
                "== %s: the log has %.1f bytes a change%n",
                String.join(" ", args),
                cost.log.stream().mapToLong(bytes -> bytes.length).sum() / (double) cost.changes);
        for (int turn = 0; turn < 3; turn++) {
            for (int i = 3; i < args.length; i++) {
                cost.measure(Integer.parseInt(args[i]));
            }
        }
        cost.figures.forEach((name, values) -> System.out.printf(
                "%-44s %s%n",
                name, values.stream().sorted().map("%7.1f"::formatted).collect(Collectors.joining())));
    }

    /** A settled shard gets 15 renewals for 8 arrivals and 8 departures. A young one gets only arrivals, without ages. */
    private void writeLog(boolean isSettled, long wanted) {
        Entries changed = new Entries();
        for (long epoch = 4; changes < wanted; epoch++) {
            // The changes span six hours.
            int date = TODAY + (int) (360 * changes / wanted);
            if (isSettled) {
                append(HalfEpoch.departuresOf(epoch), Changes.Cause.EDGES, draw(85), true, date - 100_000);
                append(HalfEpoch.arrivalsOf(epoch), Changes.Cause.AGES, draw(160), true, date);
            }
            Entries arrivals = draw(isSettled ? 85 : 2_000);
            append(HalfEpoch.arrivalsOf(epoch), Changes.Cause.EDGES, arrivals, isSettled, isSettled ? date : TODAY);
            changed.addAll(arrivals, 0, arrivals.size());
        }
        while (lookups.size() < LOOKUPS / BATCH) {
            Entries batch = draw(BATCH * 9 / 10);
            random.ints(BATCH / 10, 0, changed.size()).forEach(i -> batch.add(changed.key(i), changed.neighbour(i)));
            batch.sort();
            lookups.add(batch);
        }
    }

    /** Rows of log-normal weights. Four neighbours in five are at home, and one in thirty has 12 or 13 digits. */
    private Entries draw(int size) {
        Entries entries = new Entries(size);
        for (int i = 0; i < size; i++) {
            int row = ~Arrays.binarySearch(weightThrough, random.nextDouble(weightThrough[keys.length - 1]));
            long[] country = COUNTRIES[random.nextInt(5) > 0 ? row % 5 : random.nextInt(COUNTRIES.length)];
            entries.add(keys[row], country[0] + random.nextLong(country[1]));
        }
        entries.sort();
        return entries;
    }

    private void append(HalfEpoch half, Changes.Cause cause, Entries entries, boolean hasAges, int date) {
        long[] values = new long[cause == Changes.Cause.AGES ? 0 : entries.size()];
        Arrays.setAll(
                values, _ -> random.nextBoolean() ? Value.NONE : Value.of(hasAges ? 200 + random.nextInt(2) : 0, date));
        byte[] ages = new byte[2 * (entries.size() - values.length)];
        random.nextBytes(ages);
        Changes record = new Changes(
                0, half, cause, Samples.ALL_CLASSES, checksum, entries, ValueList.of(values, 0, values.length), ages);
        checksum = record.checksumAfter();
        changes += record.size();
        log.add(record.encode());
    }

    private void measure(int divisor) {
        String who = divisor == 0 ? "delta: " : "packed at 1/" + divisor + ": ";
        long began = cpu();
        long decoded =
                log.stream().mapToLong(bytes -> Changes.decode(bytes).size()).sum();
        note("decoding and summing, ns a change", cpu() - began, decoded);
        try (Shard shard = new Shard(file, cache)) {
            replay(who, shard, divisor);
            ShardGroup group = new ShardGroup(
                    Grouping.ofParts(Samples.ONE_SHARD, 1),
                    0,
                    new Duty(Samples.HOMES, Samples.plan(random, 1), 0),
                    List.of(shard));
            timeReads(who, group);
            if (divisor > 0) {
                pack(shard);
                timeLoading(shard.layer());
                note("layer alone, bytes a change", shard.deltaBytes(), changes);
            }
        }
    }

    /** It ends with loose changes halfway to the next packing, as they are on average. */
    private void replay(String who, Shard shard, int divisor) {
        long lastPacking = divisor == 0 ? 0 : changes - changes / (2 * divisor + 1);
        long packed = 0;
        long done = 0;
        long packingNanos = 0;
        long longestNanos = 0;
        double byteSum = 0;
        double changeSum = 0;
        long began = cpu();
        for (byte[] bytes : log) {
            Changes record = Changes.decode(bytes);
            shard.apply(record);
            done += record.size();
            if (packed < lastPacking
                    && (done >= lastPacking || done - packed >= Math.max(LEAST_LOOSE, packed / divisor))) {
                long before = cpu();
                pack(shard);
                longestNanos = Math.max(longestNanos, cpu() - before);
                packingNanos += cpu() - before;
                packed = done;
            }
            byteSum += (double) shard.deltaBytes() * record.size();
            changeSum += (double) done * record.size();
        }
        note(who + "replay, ns a change", cpu() - began, changes);
        note(who + "of that packing", packingNanos, changes);
        note(who + "longest packing, ms", longestNanos, 1e6);
        note(who + "mean bytes a change", byteSum, changeSum);
    }

    private void timeReads(String who, ShardGroup group) {
        Rows rows = new Rows();
        long began = cpu();
        long present = 0;
        for (Entries batch : lookups) {
            present += Arrays.stream(rows.states(group, batch, false))
                    .filter(Value::isPresent)
                    .count();
        }
        note(who + "lookup, ns", cpu() - began, LOOKUPS);
        note("lookups that found an edit, per mille", 1_000.0 * present, LOOKUPS);
        LongList row = new LongList();
        began = cpu();
        for (Entries batch : lookups) {
            for (int start = 0; start < batch.size(); ) {
                start = rows.take(group, batch, start);
                rows.fetch();
                for (int i = 0; i < rows.size(); i++) {
                    rows.read(i, row);
                }
            }
        }
        note(who + "whole row, ns", cpu() - began, LOOKUPS);
        began = cpu();
        Sweeper.appendKeys(group.shardOf(0), 1L << 49, (1L << 49) + (1L << 38), new LongList());
        note(who + "listing 1/4096 of the keys, us", cpu() - began, 1e3);
    }

    private void timeLoading(Layer layer) {
        long began = cpu();
        List<byte[]> pages = disk.save(layer);
        note("saving to the heap, ns a change", cpu() - began, changes);
        note("saved, bytes a change", (double) pages.size() * Page.BYTES, changes);
        PageReader reader =
                batch -> batch.forEach(read -> read.into().copyFrom(MemorySegment.ofArray(pages.get(read.page()))));
        began = cpu();
        Layer loaded = LayerFile.read(reader, 0, (long) pages.size() * Page.BYTES, file)
                .layer();
        note("loading from the heap, ns a change", cpu() - began, changes);
        loaded.close();
    }

    private static void pack(Shard shard) {
        shard.freeze(4);
        shard.install(shard.pack(TODAY).get());
    }

    private void note(String name, double amount, double each) {
        figures.computeIfAbsent(name, _ -> new ArrayList<>()).add(amount / each);
    }

    private static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
