package dev.tercet.tally;

import dev.tercet.cluster.From;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * How to put a tally together from what its replicas have: a stretch of the log, and for each shard the sections that
 * fit it, in the order in which to try them.
 */
record CopyPlan(Inventory.Range log, List<List<Offer>> byShard) {
    record Offer(String node, Snapshot.Section section, boolean isLive) {}

    /**
     * The newest tally that can be made, if its log begins after the given entry. An earlier stretch needs no plan,
     * since the replica can simply append it.
     *
     * @param inventories nearest first
     */
    static Optional<CopyPlan> choose(List<From<Inventory>> inventories, long lastEntry) {
        List<Offer> offers = inventories.stream()
                .flatMap(from -> from.report().sections().stream()
                        .map(section ->
                                new Offer(from.node(), section, from.report().isLive())))
                .sorted(Comparator.comparing(offer -> !offer.isLive))
                .toList();
        return Inventory.Range.join(inventories.stream().flatMap(from -> from.report().log().stream()))
                .reversed()
                .stream()
                .filter(log -> log.after() > lastEntry)
                .map(log -> new CopyPlan(log, fitting(log, offers)))
                .filter(plan -> plan.byShard.stream().noneMatch(List::isEmpty))
                .findFirst();
    }

    private static List<List<Offer>> fitting(Inventory.Range log, List<Offer> offers) {
        return IntStream.range(0, Table.SHARDS)
                .mapToObj(shard -> offers.stream()
                        .filter(offer -> offer.section.shard() == shard && log.covers(offer.section))
                        .toList())
                .toList();
    }
}
