package dev.tercet.graph;

import dev.tercet.graph.Agenda.Pending;
import dev.tercet.model.Transfer;
import java.util.Arrays;
import java.util.List;

/**
 * One group's share of one step of a {@link Transfer}. It comes last in its epoch, and credits nothing.
 *
 * <p>The source reads a stretch of its edges as they stand at the end of the epoch, and the gaining duty has them at the
 * end of the same epoch. So no record, erasure or expiry can come in between, and from then on both duties treat those
 * edges alike. A step that is repeated changes nothing.
 *
 * <p>A copy is a {@link Parcel} with each edge at its smaller end, and its {@link Value}. The first also has the contacts that
 * erasures under way have spared, since the gaining duty has not seen the records that spared them.
 */
public final class TransferStep {
    /** In place of a value. The entry's key is then the erasure's index among those that have steps left. */
    private static final int SPARED = Ages.MASK;

    private final Valuation valuation;
    private final HalfEpoch half;
    private final List<Pending> erasures;
    private final boolean isFirst;
    private final int from;
    private final int to;

    /** @param agenda as it stands at the end of the epoch */
    public TransferStep(Transfer transfer, Calendar calendar, Agenda agenda, long epoch) {
        long stepEpochs = calendar.stepEpochs();
        this.valuation = new Valuation(calendar, epoch);
        this.half = HalfEpoch.arrivalsOf(epoch);
        this.erasures = agenda.erasures().stream()
                .filter(pending -> pending.lastEpoch(stepEpochs) > epoch)
                .toList();
        this.isFirst = epoch == transfer.since();
        this.from = transfer.placeAfter(epoch - 1, stepEpochs);
        this.to = transfer.placeAfter(epoch, stepEpochs);
    }

    /** Returns a copy for each of the sets of classes, for the group with the same index. */
    public List<byte[]> copy(Forgetting.Team team, List<Long> classes) {
        List<byte[]> copies = team.compute(group -> copy(group, classes));
        forgetTurns(team);
        return copies;
    }

    /** Adds a copy's edges. It takes two rounds, so that only the entry at the smaller end has to be looked up. */
    public void adopt(Forgetting.Team team, byte[] copy) {
        Entries spared = new Entries();
        List<byte[]> routed = team.swap(team.compute(group -> route(group, Parcel.decode(List.of(copy)), spared)));
        Parcel edges = team.compute(_ -> Parcel.decode(routed));
        long[] values = team.compute(_ -> edges.sort());
        Entries absent = team.compute(group -> new Rows().select(group, edges.entries, false));
        List<byte[]> reversed = team.swap(team.compute(group -> reverse(group, absent)));
        Entries gained = team.compute(_ -> joined(absent, reversed));
        team.apply(team.compute(group -> revalue(group, edges.entries, values)
                .add(Changes.Cause.MOVE_IN, gained, edges.valuesOf(gained, Value.NONE))
                .add(Changes.Cause.MOVE_IN, spared)
                .add(Changes.Cause.MOVE_IN, new Hubs(group, half, new Rows()).dueAfter(gained))
                .toList()));
    }

    /** Both entries of an edge go at once, so an erasure can still take the edges that are left. */
    public void drop(Forgetting.Team team) {
        Entries edges = team.compute(group -> new Stretch(group, from, to).edges((a, b) -> !group.duty.holds(a, b)));
        List<byte[]> reversed = team.swap(team.compute(group -> reverse(group, edges)));
        Entries lost = team.compute(_ -> joined(edges, reversed));
        team.apply(team.compute(group -> new ChangeList(group, half)
                .add(Changes.Cause.MOVE_OUT, lost, valuesOf(group, lost))
                .toList()));
        forgetTurns(team);
    }

    private void forgetTurns(Forgetting.Team team) {
        team.apply(team.compute(group -> new ChangeList(group, half)
                .add(Changes.Cause.MOVE_OUT, new Stretch(group, from, to).turns())
                .toList()));
    }

    private List<byte[]> copy(ShardGroup group, List<Long> classes) {
        long all = classes.stream().reduce(0L, (some, more) -> some | more);
        Entries edges = new Stretch(group, from, to).edges((a, b) -> group.duty.isAmong(all, a, b));
        long[] values = valuesOf(group, edges);
        return Parcel.encode(
                classes.stream().map(some -> pack(group, edges, values, some)).toList());
    }

    private Parcel pack(ShardGroup group, Entries edges, long[] values, long classes) {
        Parcel parcel = new Parcel();
        for (int i = 0; i < edges.size(); i++) {
            if (group.duty.isAmong(classes, group.sharding.number(edges.key(i)), edges.neighbour(i))) {
                parcel.add(edges.key(i), edges.neighbour(i), values[i]);
            }
        }
        for (int erasure = 0; isFirst && erasure < erasures.size(); erasure++) {
            for (long contact : group.row(erasures.get(erasure).sparedRow())) {
                parcel.add(erasure, contact, SPARED);
            }
        }
        return parcel;
    }

    /** The two duties need not have the same hubs, so an entry may belong to another group here. */
    private List<byte[]> route(ShardGroup group, Parcel copy, Entries newlySpared) {
        List<Parcel> parcels = Parcel.forEachOf(group.grouping);
        HubList hubs = new HubList(group);
        List<long[]> spared = isFirst
                ? erasures.stream()
                        .map(pending -> group.row(pending.sparedRow()))
                        .toList()
                : List.of();
        for (int i = 0; i < copy.entries.size(); i++) {
            long key = copy.entries.key(i);
            long neighbour = copy.entries.neighbour(i);
            if (copy.value(i) != SPARED) {
                parcels.get(hubs.holder(group.sharding.number(key), neighbour)).add(key, neighbour, copy.value(i));
            } else if (Arrays.binarySearch(spared.get((int) key), neighbour) < 0) {
                newlySpared.add(group.sharding.key(erasures.get((int) key).sparedRow()), neighbour);
            }
        }
        newlySpared.sort();
        return Parcel.encode(parcels);
    }

    /** Tells the groups of the edges' larger ends. */
    private static List<byte[]> reverse(ShardGroup group, Entries edges) {
        List<Parcel> parcels = Parcel.forEachOf(group.grouping);
        HubList hubs = new HubList(group);
        for (int i = 0; i < edges.size(); i++) {
            long smaller = group.sharding.number(edges.key(i));
            long larger = edges.neighbour(i);
            parcels.get(hubs.holder(larger, smaller)).add(group.sharding.key(larger), smaller, Ages.NONE);
        }
        return Parcel.encode(parcels);
    }

    private static Entries joined(Entries own, List<byte[]> reversed) {
        Entries others = Parcel.decode(reversed).entries;
        others.sort();
        return Entries.merge(own, others);
    }

    /** An edge that this duty has from a later record leaves, and comes again with the source's value. */
    private ChangeList revalue(ShardGroup group, Entries edges, long[] values) {
        long[] states = new Rows().states(group, edges, true);
        Parcel before = new Parcel();
        Parcel after = new Parcel();
        for (int i = 0; i < states.length; i++) {
            long value = valuation.faded(states[i]);
            if (Value.isPresent(states[i]) && value != values[i]) {
                before.add(edges.key(i), edges.neighbour(i), value);
                after.add(edges.key(i), edges.neighbour(i), values[i]);
            }
        }
        return new ChangeList(group, half)
                .add(Changes.Cause.MOVE_OUT, before.entries, before.sort())
                .add(Changes.Cause.MOVE_IN, after.entries, after.sort());
    }

    private long[] valuesOf(ShardGroup group, Entries entries) {
        return valuation.ofStored(group, new Rows(), entries);
    }
}
