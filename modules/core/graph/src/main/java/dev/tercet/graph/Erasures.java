package dev.tercet.graph;

import dev.tercet.graph.Agenda.Pending;
import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** What the erasures on the {@link Agenda} mean for one group in one epoch. */
final class Erasures {

    private final List<Pending> all;
    private final long epoch;
    private final long stepEpochs;
    private final long[] numbers;
    private final Map<Long, List<Pending>> byNumber = new HashMap<>();
    private final Map<Pending, long[]> sparedBefore = new HashMap<>();

    /** The entries that the rows of spared contacts gain. */
    final Entries spared = new Entries();

    Erasures(List<Pending> all, long epoch, long stepEpochs) {
        this.all = all;
        this.epoch = epoch;
        this.stepEpochs = stepEpochs;
        this.numbers = all.stream().mapToLong(Pending::number).sorted().toArray();
        all.forEach(pending -> byNumber.computeIfAbsent(pending.number(), _ -> new ArrayList<>())
                .add(pending));
    }

    boolean hasStep() {
        return all.stream().anyMatch(this::hasStep);
    }

    /** Visits the edges in this group's rows and slices whose turn it is, whether or not they are spared. */
    void forEachDue(ShardGroup group, Ages.Visitor visitor) {
        HubList hubs = new HubList(group);
        Rows rows = new Rows();
        for (Pending pending : all) {
            long number = pending.number();
            if (hasStep(pending) && (group.grouping.groupOf(number) == group.index || hubs.contains(number))) {
                long key = group.sharding.key(number);
                rows.forEachNeighbour(group.shardOf(key), key, 0, group.grouping.piece(), contact -> {
                    if (pending.epochOf(contact, stepEpochs) == epoch) {
                        visitor.edge(
                                group.sharding.key(Math.min(number, contact)), Math.max(number, contact), Ages.NONE);
                    }
                });
            }
        }
    }

    /** Only the smaller end's group can tell, since it is the one that gets the edge's records. */
    boolean removes(ShardGroup group, long smaller, long larger) {
        return anyOf(
                smaller,
                larger,
                (pending, contact) ->
                        pending.epochOf(contact, stepEpochs) == epoch && !isSpared(group, pending, contact));
    }

    /** Drops the records that share their epoch with an erasure of either end, and spares the edges of later ones. */
    Edges admit(ShardGroup group, Edges records) {
        if (all.isEmpty()) {
            return records;
        }
        Edges admitted = new Edges(records.size());
        for (int i = 0; i < records.size(); i++) {
            if (!drops(records.first(i), records.second(i))) {
                admitted.add(records.first(i), records.second(i));
                spare(group, records.first(i), records.second(i));
                spare(group, records.second(i), records.first(i));
            }
        }
        return admitted;
    }

    boolean drops(long a, long b) {
        return anyOf(a, b, (pending, _) -> pending.epoch() == epoch);
    }

    /** Whether any record of this epoch could spare an edge. */
    boolean maySpare() {
        return all.stream().anyMatch(pending -> pending.epoch() < epoch && epoch < pending.lastEpoch(stepEpochs));
    }

    /** Prepares for {@link #wouldSpare}, once the records of the earlier passes have been admitted. */
    void sortSpared() {
        spared.sort();
    }

    /** Whether a record of this edge is the first since an erasure that has yet to remove the edge. */
    boolean wouldSpare(ShardGroup group, long a, long b) {
        return anyOf(
                a,
                b,
                (pending, contact) -> awaits(group, pending, contact)
                        && !spared.contains(group.sharding.key(pending.sparedRow()), contact));
    }

    /** The numbers whose last step is in this epoch, and of which the tallies are told. */
    List<Long> ending() {
        return all.stream()
                .filter(pending -> pending.erasure().endsSurges() && pending.lastEpoch(stepEpochs) == epoch)
                .map(Pending::number)
                .toList();
    }

    /** Those that go on after this epoch. Its changes must have been applied. */
    List<Pending> unfinished(ShardGroup group) {
        if (all.isEmpty()) {
            return all;
        }
        HubList hubs = new HubList(group);
        return all.stream()
                .filter(pending -> epoch
                        < pending.lastEpoch(stepEpochs)
                                + (hubs.contains(pending.number()) ? Agenda.SETTLING_STEPS * stepEpochs : 0))
                .toList();
    }

    private void spare(ShardGroup group, long number, long contact) {
        for (Pending pending : of(number)) {
            if (awaits(group, pending, contact)) {
                spared.add(group.sharding.key(pending.sparedRow()), contact);
            }
        }
    }

    /** As of the start of this epoch. */
    private boolean awaits(ShardGroup group, Pending pending, long contact) {
        return pending.epochOf(contact, stepEpochs) > epoch && !isSpared(group, pending, contact);
    }

    private boolean isSpared(ShardGroup group, Pending pending, long contact) {
        return pending.epoch() < epoch
                && Arrays.binarySearch(
                                sparedBefore.computeIfAbsent(pending, _ -> group.row(pending.sparedRow())), contact)
                        >= 0;
    }

    private boolean anyOf(long a, long b, BiPredicate<Pending, Long> test) {
        return matches(a, b, test) || matches(b, a, test);
    }

    private boolean matches(long number, long contact, BiPredicate<Pending, Long> test) {
        List<Pending> erasures = of(number);
        return !erasures.isEmpty() && erasures.stream().anyMatch(pending -> test.test(pending, contact));
    }

    private List<Pending> of(long number) {
        return Arrays.binarySearch(numbers, number) < 0 ? List.of() : byNumber.getOrDefault(number, List.of());
    }

    private boolean hasStep(Pending pending) {
        return (epoch - pending.epoch()) % stepEpochs == 0;
    }
}
