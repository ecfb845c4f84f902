package dev.tercet.engine;

import dev.tercet.closing.PartCosts;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.model.Assignment;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Transfer;
import dev.tercet.platform.tuning.EngineTuning;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How fast a {@link Transfer} may go, by the size of the largest part that it has to read, and by the links that it crosses. */
record Pace(EngineTuning tuning, double linkShare, Disks disks) {
    /** A copied edge has a key, a neighbour, an age and a date. */
    private static final int SENT_BITS_PER_EDGE = 12 * Byte.SIZE;

    long partBytes(ClusterRecord record, Assignment stage, Transfer transfer) {
        return record.layout().allParts().stream()
                .filter(part -> transfer.drops() ? stage.involves(part.duty()) : part.duty() == transfer.source())
                .mapToLong(disks::graphBytes)
                .max()
                .orElse(0);
    }

    int fullStride(ClusterRecord record, Assignment stage, Transfer transfer) {
        return stride(record, 1_000 * partBytes(record, stage, transfer) / tuning.transferBytesPerS);
    }

    /** As fast as its share of the narrowest link carries the classes that are gained. */
    int linkStride(ClusterRecord record, Transfer transfer, double[] edgesByClass) {
        long gained = transfer.gains().stream().reduce(0L, (some, more) -> some | more);
        double edges = IntStream.range(0, edgesByClass.length)
                .mapToDouble(edgeClass -> (gained >>> edgeClass & 1) * edgesByClass[edgeClass])
                .sum();
        return stride(
                record, (long) (SENT_BITS_PER_EDGE * edges / (1_000 * linkShare * narrowestMbitS(record, transfer))));
    }

    /** Either site of the source may have to serve a gaining site. Infinite if no link is crossed. */
    private static double narrowestMbitS(ClusterRecord record, Transfer transfer) {
        Plan plan = record.layout().plan();
        List<Integer> sources = List.of(plan.home(transfer.source()), plan.shadow(transfer.source()));
        return IntStream.range(0, transfer.gains().size())
                .filter(transfer::copiesTo)
                .flatMap(duty -> IntStream.of(plan.home(duty), plan.shadow(duty)))
                .filter(site -> !sources.contains(site))
                .boxed()
                .flatMapToDouble(site -> sources.stream()
                        .mapToDouble(
                                source -> record.topology().link(source, site).mbitS()))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** Then each step causes reads and rewrites of whole files, and nobody knows beforehand what it will cost. */
    boolean isBeyondMemory(ClusterRecord record, Assignment stage) {
        return nodes(record, stage).anyMatch(disks::outgrowsMemory);
    }

    /** Of the busiest leader on the nodes that take part, from 1 to 100. */
    int busyPercent(ClusterRecord record, Assignment stage) {
        return nodes(record, stage)
                .filter(disks.peers()::isAlive)
                .flatMap(node -> disks.peers().report(node).stream())
                .mapToInt(report -> report.usage().busyPercent())
                .reduce(1, Math::max);
    }

    int cautiousStride(ClusterRecord record, Assignment stage, Transfer transfer) {
        return stride(record, 1_000 * partBytes(record, stage, transfer) / tuning.cautiousTransferBytesPerS);
    }

    /** As fast as the leaders can go, by what entries have cost them so far. Finding that out may wait, and fail. */
    int measuredStride(ClusterRecord record, Assignment stage, PartCosts costs) {
        return stride(record, costs.workMillis(parts(record, stage).toList()));
    }

    private static Stream<Part> parts(ClusterRecord record, Assignment stage) {
        return record.layout().allParts().stream().filter(part -> stage.involves(part.duty()));
    }

    private static Stream<String> nodes(ClusterRecord record, Assignment stage) {
        return parts(record, stage)
                .flatMap(part -> record.replicas(part).stream())
                .distinct();
    }

    private int stride(ClusterRecord record, long wantedMillis) {
        long millis = Math.max(tuning.leastTransferMillis, wantedMillis);
        return Math.clamp(Math.ceilDiv(Transfer.PLACES * stepMillis(record), millis), 1, Transfer.PLACES);
    }

    static long stepMillis(ClusterRecord record) {
        return record.settings().stepEpochs() * record.settings().epochMs();
    }
}
