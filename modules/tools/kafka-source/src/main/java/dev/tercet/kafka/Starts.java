package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a group goes on in the partitions of one topic, and which messages from there may be repeats.
 *
 * <p>The group's own offset decides the place, unless an operator has. An offset is its own if the source's token name
 * has moved it, or the name that the group's commit gives. Every other offset can only make messages count as repeats.
 */
final class Starts {
    private record Known(Offsets.Entry entry, Place place) {}

    /** @param opens whether the topic is read afresh, which must be noted among the {@link Openings} first */
    record Start(Place place, boolean opens) {}

    private final String topicId;
    private final String group;
    private final Offsets offsets;
    private final Map<Integer, List<Known>> byPartition;
    private final Map<Integer, Offsets.Entry> stored;
    private final int firstPartitions;
    private final long lastStamp;

    /** @param partitions how many the topic has now */
    Starts(String topicId, String group, Offsets offsets, int partitions) {
        this.topicId = topicId;
        this.group = group;
        this.offsets = offsets;
        List<Known> known = offsets.all()
                .flatMap(entry -> Place.parse(entry.offset()).map(place -> new Known(entry, place)).stream())
                .toList();
        byPartition = known.stream().collect(Collectors.groupingBy(one -> one.entry.partition()));
        stored = offsets.own(group);
        firstPartitions =
                known.stream().mapToInt(one -> one.place.firstPartitions()).reduce(partitions, Math::min);
        lastStamp = lastStampOf(known.stream(), 0);
    }

    /** The offset that the group's next batch must move, at the site that is being fed. */
    Optional<Offsets.Entry> stored(int partition) {
        return Optional.ofNullable(stored.get(partition));
    }

    List<String> unheard() {
        return offsets.unheard();
    }

    /** A site that could not be asked matters only if the group may have fed it last. */
    boolean canTell(@Nullable Commit commit) {
        return offsets.unheard().isEmpty()
                || commit instanceof Commit.Inherited
                || (commit instanceof Commit.Advice advice
                        && !offsets.unheard().contains(advice.writer().site()));
    }

    /** The offset after the last message that any group may have saved, apart from what this one entry says. */
    long reached(int partition, Logs.Extent log, Offsets.@Nullable Entry own) {
        return Math.min(
                log.end(),
                in(partition)
                        .filter(one -> !one.entry.equals(own))
                        .mapToLong(one -> one.place.reached())
                        .max()
                        .orElse(0));
    }

    /**
     * @param logStart is asked only if the group must begin there
     * @param mirrorStamp see {@link Openings#lastOfAMirror}
     */
    Start of(int partition, @Nullable Commit commit, Logs.Extent log, LongSupplier logStart, long mirrorStamp) {
        Commit.Advice advice =
                commit instanceof Commit.Advice any && any.topicId().equals(topicId) ? any : null;
        boolean isFromMirror = commit instanceof Commit.Advice && advice == null;
        String vouchedFor = advice == null ? null : ownerIn(advice, partition);
        Known own = commit instanceof Commit.ByHand
                ? null
                : in(partition)
                        .filter(one -> isOwn(one, vouchedFor))
                        .max(Comparator.comparingLong(one -> one.entry.stamp()))
                        .orElse(null);
        Place place = own != null ? own.place : Place.at(offsetOf(commit, advice, logStart), firstPartitions);
        long since = own != null ? own.entry.stamp() : 0;

        // Without any offset, the calls may have come from files or a backup, unless the partition was added later.
        boolean isUnknown = in(partition).findAny().isEmpty()
                && partition < firstPartitions
                && (commit == null || commit instanceof Commit.ByHand);
        boolean isMirrored = mirrorStamp > (own != null ? since : lastStampOf(in(partition), lastStamp));
        long before = isUnknown || isFromMirror || isMirrored
                ? log.end()
                : reached(partition, log, own == null ? null : own.entry);
        // A commit that is ahead shows that the site has lost batches.
        long committed = advice != null ? advice.offset().offset() : 0;
        long sent = own == null && commit instanceof Commit.Inherited old ? old.sentBefore() : 0;
        return new Start(
                place.repeating(new Repeats(Math.max(before, Math.max(committed, sent)), since)),
                isUnknown || isFromMirror || commit instanceof Commit.ByHand || mirrorStamp > lastStamp);
    }

    /** A commit of a source of format 11 names no token. It is a copy of the nearest offset that is at least as far. */
    private @Nullable String ownerIn(Commit.Advice advice, int partition) {
        return advice.writer().token() != null
                ? advice.writer().token()
                : in(partition)
                        .filter(one -> one.entry.group().equals(group)
                                && one.entry.site().equals(advice.writer().site()))
                        .filter(one -> one.place.read() >= advice.offset().offset())
                        .min(Comparator.comparingLong(one -> one.place.read()))
                        .map(one -> one.entry.owner())
                        .orElse(null);
    }

    private boolean isOwn(Known known, @Nullable String vouchedFor) {
        String owner = known.entry.owner();
        return known.entry.group().equals(group)
                && (owner == null || owner.equals(offsets.asker()) || owner.equals(vouchedFor));
    }

    private static OffsetAndMetadata offsetOf(
            @Nullable Commit commit, Commit.@Nullable Advice advice, LongSupplier logStart) {
        if (commit == null || advice != null) {
            // A cluster that has lost the offset may have lost the batches with it.
            return new OffsetAndMetadata(logStart.getAsLong());
        }
        // A mirror has translated the offset of another topic, but not its epoch.
        return commit instanceof Commit.Advice
                ? new OffsetAndMetadata(commit.offset().offset())
                : commit.offset();
    }

    private static long lastStampOf(Stream<Known> known, long otherwise) {
        return known.mapToLong(one -> one.entry.stamp()).max().orElse(otherwise);
    }

    private Stream<Known> in(int partition) {
        return byPartition.getOrDefault(partition, List.of()).stream();
    }
}
