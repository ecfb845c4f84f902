package dev.tercet.experiments.core;

import com.sun.management.ThreadMXBean;
import dev.tercet.graph.Duty;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.HalfEpoch;
import dev.tercet.graph.Message;
import dev.tercet.graph.Pass;
import dev.tercet.graph.Shard;
import dev.tercet.graph.ShardGroup;
import dev.tercet.graph.Sharding;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * {@code EpochCost FILE PARTS}: one thread takes a duty's parts through their epochs, in turn. It prints the processor time
 * and the garbage of each step for a record, and a hash of all credits, which no change of the pass may alter.
 */
public final class EpochCost {
    private static final int SHARDS_PER_PART = 16;
    private static final ThreadMXBean THREAD = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final Map<String, long[]> nanosAndBytes = new LinkedHashMap<>();
    private final Grouping grouping;
    private final CreditCodec codec;
    private final List<List<Shard>> shards;
    private long hash;
    private long rounds;

    /** What the steps would take with a core for each part, since each ends with its slowest. */
    private long slowestNanos;

    private EpochCost(int parts) {
        grouping = Grouping.ofParts(new Sharding(CoreRate.SEED, parts * SHARDS_PER_PART), parts);
        codec = new CreditCodec(CoreRate.HOMES, CoreRate.SEED, parts);
        shards = IntStream.range(0, parts)
                .mapToObj(part -> CoreRate.emptyShards(grouping, part))
                .toList();
    }

    public static void main(String[] args) {
        Recording recording = new Recording(args[0]);
        EpochCost cost = new EpochCost(Integer.parseInt(args[1]));
        for (int epoch = 0; epoch < recording.epochs(); epoch++) {
            cost.close(HalfEpoch.arrivalsOf(epoch + 1), cost.grouping.deal(recording.epoch(epoch)));
        }
        long records = recording.records();
        cost.nanosAndBytes.forEach((step, sums) ->
                System.out.printf(Locale.ROOT, "%s %d ns %d B; ", step, sums[0] / records, sums[1] / records));
        long busyNanos =
                cost.nanosAndBytes.values().stream().mapToLong(sums -> sums[0]).sum();
        long waiting = 100 - 100 * busyNanos / cost.shards.size() / cost.slowestNanos;
        System.out.printf(Locale.ROOT, "%d rounds; %d%% waiting; credits %x%n", cost.rounds, waiting, cost.hash);
    }

    private void close(HalfEpoch half, List<Edges> records) {
        Duty duty = new Duty(CoreRate.HOMES, CoreRate.PLAN, 0);
        List<Pass> passes = each("offer", part -> new ShardGroup(grouping, part, duty, shards.get(part)).begin(half));
        List<List<Message>> next = each("offer", part -> passes.get(part).deduplicate(records.get(part)));
        for (; !next.getFirst().isEmpty(); rounds++) {
            List<List<Message>> sent = next;
            next = each("intersect", part -> passes.get(part).exchange(receivedBy(part, sent)));
        }
        List<Pass.Outcome> outcomes = each("finish", part -> passes.get(part).finish());
        each("apply", part -> {
            outcomes.get(part)
                    .changes()
                    .forEach(some ->
                            shards.get(part).get(some.shard() % SHARDS_PER_PART).apply(some));
            return part;
        });
        List<List<byte[]>> shares =
                each("split", part -> codec.split(outcomes.get(part).credits(), Credits.NONE));
        each("sum", part -> codec.sum(receivedBy(part, shares)))
                .forEach(sum -> hash = 31 * hash + Arrays.hashCode(sum));
    }

    private <T> List<T> each(String step, IntFunction<T> work) {
        long[] sums = nanosAndBytes.computeIfAbsent(step, _ -> new long[2]);
        sums[1] -= THREAD.getCurrentThreadAllocatedBytes();
        List<T> results = new ArrayList<>();
        long slowest = 0;
        for (int part = 0; part < shards.size(); part++) {
            long began = THREAD.getCurrentThreadCpuTime();
            results.add(work.apply(part));
            long nanos = THREAD.getCurrentThreadCpuTime() - began;
            sums[0] += nanos;
            slowest = Math.max(slowest, nanos);
        }
        slowestNanos += slowest;
        sums[1] += THREAD.getCurrentThreadAllocatedBytes();
        return results;
    }

    private static <T> List<T> receivedBy(int part, List<List<T>> sent) {
        return sent.stream().map(bySender -> bySender.get(part)).toList();
    }
}
