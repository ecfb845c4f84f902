package dev.tercet.graph;

import dev.tercet.model.Dates;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** Times the rewriting of a settled shard's file, and reading its rows and ages, on one thread. With any argument, it has half pages. See journal/layers.md. */
final class FileCost {
    private static final int ROWS = 100_000;
    private static final int NOW = Dates.of(1_800_000_000_000L);

    private FileCost() {}

    public static void main(String[] arguments) {
        Sharding sharding = new Sharding(1, 1);
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> pages = new ArrayList<>();
        ShardWriter writer = new ShardWriter(new FileIdentity(sharding, 0, 0, 1), pages::add);
        Dates kept = Dates.keptAt(Dates.stampOf(NOW));
        Entries asked = new Entries();
        FirstRenewals renewals = new FirstRenewals();
        for (long key : numbers(random, ROWS).map(sharding::key).sorted().toArray()) {
            for (long neighbour :
                    numbers(random, random.nextInt(20, 380)).sorted().toArray()) {
                long value = Value.of(random.nextInt(1, 37), kept.fade(NOW - random.nextInt(30 * Dates.DAY)));
                boolean isAtSmallerEnd = sharding.number(key) < neighbour;
                writer.add(key, neighbour, isAtSmallerEnd ? value : Value.NONE);
                if (isAtSmallerEnd && random.nextInt(8) == 0) {
                    renewals.add(key, neighbour, value, Value.of(37, Dates.NONE));
                }
                if (isAtSmallerEnd && random.nextInt(200) == 0) {
                    asked.add(key, neighbour);
                }
            }
        }
        long entries = writer.finish().entries();
        PageReader reader =
                batch -> batch.forEach(read -> read.into().copyFrom(MemorySegment.ofArray(pages.get(read.page()))));
        ShardFile file = ShardFile.open(reader, 0, (long) pages.size() * Page.BYTES, sharding, 0);
        boolean halves = arguments.length > 0;
        try (PageCache cache = new PageCache(reader, 1L << 28);
                Shard shard = new Shard(file, cache)) {
            ShardGroup group = new ShardGroup(
                    new Grouping(sharding, 1, 1_024, 1 << 16, Grouping.USUAL_ROUND_BYTES),
                    0,
                    new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0),
                    List.of(shard));
            shard.apply(renewals.after(file.identity(), file.digest(), 2).orElseThrow());
            shard.freeze(2);
            shard.install(shard.pack(NOW).get());
            shard.freeze(3);
            shard.lookups = halves ? 1L << 60 : 0;
            for (int turn = 0; turn < 6; turn++) {
                long[] hash = {0};
                shard.resizeHalfPages(halves ? 1L << 32 : 0);
                double rewriting = nanos(() -> MemoryDisk.complete(shard.rewrite(
                        reader, page -> hash[0] += ByteBuffer.wrap(page).getInt(), kept)));
                double looking = LongStream.range(0, 60)
                        .map(_ -> nanos(() -> new Rows().states(group, asked, false)))
                        .sorted()
                        .toArray()[30];
                long[] read = {0};
                double reading = nanos(() -> read[0] = readRows(group, asked));
                System.out.printf(
                        "%.2f bytes an entry, rewriting %.1f ns an entry, reading %.2f, a lookup %.0f ns, the file's hash %x%n",
                        (double) pages.size() * Page.BYTES / entries,
                        rewriting / entries,
                        reading / read[0],
                        looking / asked.size(),
                        hash[0]);
            }
        }
    }

    /** Returns how many entries the rows have. */
    private static long readRows(ShardGroup group, Entries asked) {
        Rows rows = new Rows();
        LongList row = new LongList();
        long entries = 0;
        for (int start = 0, end; start < asked.size(); start = end) {
            end = rows.take(group, asked, start);
            rows.fetch();
            for (int next = 0; next < rows.size(); next++) {
                entries += rows.read(next, row).size;
            }
        }
        return entries;
    }

    /** Four in five are of one region. */
    private static LongStream numbers(SplittableRandom random, int count) {
        return random.longs(count, 0, 200_000_000)
                .map(number -> number + 4_000_000_000L * (random.nextInt(5) > 0 ? 3 : random.nextInt(1, 6)))
                .distinct();
    }

    private static long nanos(Runnable work) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    }
}
