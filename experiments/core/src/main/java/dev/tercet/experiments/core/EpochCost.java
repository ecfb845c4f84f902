package dev.tercet.experiments.core;

import dev.tercet.model.Regions;
import dev.tercet.model.Plan;
import java.util.Collections;
import dev.tercet.graph.Changes;
import dev.tercet.graph.Valuation;
import dev.tercet.model.Dates;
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
 * {@code EpochCost FILE PARTS [layered] [regional]}: one thread takes a duty's parts through their epochs, in turn. It prints the processor time
 * and the garbage of each step for a record, and a hash of all credits, which no change of the pass may alter.
 * With {@code layered}, it rewrites the shards after two fifths of the stream, packs them after three, and measures the rest.
 * With {@code late}, it measures only those last two fifths too, by when the code has been compiled.
 * With {@code regional}, the duty counts only one region's share of the triples, as in a cluster.
 */
public final class EpochCost {
    private static final int SHARDS_PER_PART = 16;
    private static final long CACHE_BYTES = 512 << 20;
    private static final int DATE = Dates.live(60_000_000);
    private static final int RECORDS_PER_LOOK = 32;
    private static final ThreadMXBean THREAD = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final Map<String, long[]> nanosAndBytes = new LinkedHashMap<>();
    private final Grouping grouping;
    private final Duty duty;
    private final CreditCodec codec;
    private final List<List<Shard>> shards;
    private final HeapFiles files = new HeapFiles();
    private long hash;
    private long rounds;

    /** What the steps would take with a core for each part, since each ends with its slowest. */
    private long slowestNanos;

    private EpochCost(int parts, Plan plan) {
        duty = new Duty(CoreRate.HOMES, plan, 0);
        grouping = Grouping.ofParts(new Sharding(CoreRate.SEED, parts * SHARDS_PER_PART), parts);
        codec = new CreditCodec(CoreRate.HOMES, CoreRate.SEED, parts);
        shards = IntStream.range(0, parts)
                .mapToObj(part -> files.emptyShards(grouping, part, CACHE_BYTES / parts))
                .toList();
    }

    public static void main(String[] args) {
        Recording recording = new Recording(args[0]);
        EpochCost cost = new EpochCost(
                Integer.parseInt(args[1]), List.of(args).contains("regional") ? regionalPlan() : CoreRate.PLAN);
        int fifth = List.of(args).contains("layered") ? recording.epochs() / 5 : 0;
        int unmeasured = fifth > 0 || List.of(args).contains("late") ? 3 * (recording.epochs() / 5) : 0;
        for (int epoch = 1; epoch <= recording.epochs(); epoch++) {
            cost.close(HalfEpoch.arrivalsOf(epoch), cost.grouping.deal(recording.epoch(epoch - 1)));
            if (epoch == 2 * fifth || epoch == 3 * fifth) {
                cost.mergeDeltas(epoch, epoch == 2 * fifth);
            }
            if (epoch == unmeasured) {
                cost.nanosAndBytes.clear();
                cost.slowestNanos = 0;
            }
        }
        long records = recording.records() - (long) unmeasured * Recording.EPOCH_RECORDS;
        cost.nanosAndBytes.forEach((step, sums) ->
                System.out.printf(Locale.ROOT, "%s %d ns %d B; ", step, sums[0] / records, sums[1] / records));
        long busyNanos =
                cost.nanosAndBytes.values().stream().mapToLong(sums -> sums[0]).sum();
        long waiting = 100 - 100 * busyNanos / cost.shards.size() / cost.slowestNanos;
        System.out.printf(Locale.ROOT, "%d rounds; %d%% waiting; credits %x%n", cost.rounds, waiting, cost.hash);
    }

    /** Duty 0 has the triples with two or three corners in region 0, and two of the ten that span three regions. */
    private static Plan regionalPlan() {
        List<Integer> owners = new ArrayList<>(Collections.nCopies(CoreRate.PLAN.owners().size(), 1));
        IntStream.range(0, CoreRate.HOMES.regions()).forEach(other -> owners.set(Regions.triple(0, 0, other), 0));
        owners.set(Regions.triple(0, 1, 2), 0);
        owners.set(Regions.triple(0, 3, 4), 0);
        return CoreRate.PLAN.withOwners(owners);
    }

    private void mergeDeltas(int epoch, boolean intoFiles) {
        for (Shard shard : shards.stream().flatMap(List::stream).toList()) {
            shard.freeze(epoch);
            if (intoFiles) {
                files.rewrite(shard);
            } else {
                shard.install(shard.pack(DATE).get());
            }
        }
    }

    private void close(HalfEpoch half, List<Edges> records) {
        List<Pass> passes = each("offer", part -> new ShardGroup(grouping, part, duty, shards.get(part)).begin(half, Valuation.of(DATE)));
        passes.forEach(Pass::allowLargeRounds);
        passes.forEach(pass -> pass.allowLooks(records.getFirst().size() / RECORDS_PER_LOOK));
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
        each("log", part -> outcomes.get(part).changes().stream().map(some -> Changes.decode(some.encode())).toList());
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
