package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Decides where a group goes on in the partitions of one topic. The cluster's offset decides, unless an operator has. */
final class Starts {
    /** The ends of the partitions at the brokers. */
    interface Log {
        /** Fails with HISTORY_GONE if messages have been dropped, unless that is allowed. */
        long start(TopicPartition partition);

        long end(TopicPartition partition);
    }

    private final String topicId;
    private final String group;
    private final Offsets offsets;
    private final int firstPartitions;
    private final Map<Integer, List<Offsets.Entry>> byPartition;

    /** @param partitions how many the topic has now */
    Starts(String topicId, String group, Offsets offsets, int partitions) {
        this.topicId = topicId;
        this.group = group;
        this.offsets = offsets;
        firstPartitions = offsets.offsets().stream()
                .mapToInt(entry -> Place.parse(entry.offset()).firstPartitions())
                .reduce(partitions, Math::min);
        byPartition = offsets.offsets().stream().collect(Collectors.groupingBy(Offsets.Entry::partition));
    }

    /** The group's offset at the site that is being fed. */
    @Nullable
    String stored(TopicPartition partition) {
        return entriesOf(partition).stream()
                .filter(entry -> entry.group().equals(group) && entry.site().equals(offsets.site()))
                .map(Offsets.Entry::offset)
                .findAny()
                .orElse(null);
    }

    /** A site that could not be asked matters only if the group may have fed it last. */
    boolean canTell(@Nullable Commit commit) {
        return offsets.unheard().isEmpty()
                || commit instanceof Commit.Inherited
                || (commit instanceof Commit.Advice advice && !offsets.unheard().contains(advice.site()));
    }

    Place of(TopicPartition partition, @Nullable Commit commit, Log log) {
        List<Offsets.Entry> entries = entriesOf(partition);
        Optional<Place> own = entries.stream()
                .filter(entry -> entry.group().equals(group))
                .max(Comparator.comparingLong(Offsets.Entry::stamp))
                .map(entry -> Place.parse(entry.offset()));
        if (own.isPresent() && !(commit instanceof Commit.ByHand)) {
            // A copy that is ahead shows that the site has lost batches.
            return commit instanceof Commit.Advice advice && advice.topicId().equals(topicId)
                    ? own.get().repeatingBefore(advice.offset().offset())
                    : own.get();
        }
        return switch (commit) {
            case null -> at(log.start(partition), mayHaveBefore(partition, log));
            case Commit.ByHand(var offset) -> Place.at(offset, mayHaveBefore(partition, log), firstPartitions);
            case Commit.Inherited old -> Place.at(old.offset(), old.sentBefore(), firstPartitions);
            // The cluster has lost the offset, and perhaps the batches with it.
            case Commit.Advice advice
            when advice.topicId().equals(topicId) ->
                at(log.start(partition), advice.offset().offset());
            // A mirror has translated the offset of another topic, and rounds it down by an unknown amount.
            case Commit.Advice advice -> at(advice.offset().offset(), log.end(partition));
        };
    }

    /**
     * The cluster may have had the calls before this offset already. Without an offset it cannot say: they may have come
     * from files, from a backup, or from a source of format 10. Only a partition that was added later is known to be new.
     */
    private long mayHaveBefore(TopicPartition partition, Log log) {
        return entriesOf(partition).stream()
                .mapToLong(entry -> Place.parse(entry.offset()).reached())
                .max()
                .orElseGet(() -> partition.partition() < firstPartitions ? log.end(partition) : 0);
    }

    private Place at(long offset, long repeatsBefore) {
        return Place.at(new OffsetAndMetadata(offset), repeatsBefore, firstPartitions);
    }

    private List<Offsets.Entry> entriesOf(TopicPartition partition) {
        return byPartition.getOrDefault(partition.partition(), List.of());
    }
}
