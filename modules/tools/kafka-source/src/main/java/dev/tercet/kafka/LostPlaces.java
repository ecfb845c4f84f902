package dev.tercet.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions whose offsets do not say what has been sent: those of a new group, those that were set by hand,
 * and those whose commits this source has seen the brokers lose. Whatever they held at that time may be a repeat.
 */
final class LostPlaces {
    private final Consumer<?, ?> consumer;
    private final Duration timeout;

    /** The ends of the partitions that had no offset of Tercet's when this source began, or null until it has looked. */
    private @Nullable Map<TopicPartition, Long> firstEnds;

    /** How far the slices went in the last commit that this source knows of. */
    private final Map<TopicPartition, Long> named = new HashMap<>();

    LostPlaces(Consumer<?, ?> consumer, Duration timeout) {
        this.consumer = consumer;
        this.timeout = timeout;
    }

    /** Only the first call counts, since a partition that is added later has never been read. */
    void begin(Set<TopicPartition> withoutPosition) {
        if (firstEnds == null) {
            firstEnds = endsOf(withoutPosition);
        }
    }

    void committed(TopicPartition partition, GroupOffsets.Position position) {
        named.put(partition, position.end());
    }

    /** @param ends how far the brokers say that each partition may have been sent, or -1 if no source has told them */
    Map<TopicPartition, Repeats> among(Map<TopicPartition, Long> ends) {
        Map<TopicPartition, Long> wentBack = endsOf(ends.keySet().stream()
                .filter(partition -> ends.getOrDefault(partition, -1L) < named.getOrDefault(partition, -1L))
                .collect(Collectors.toSet()));
        Map<TopicPartition, Repeats> repeats = new HashMap<>();
        ends.forEach((partition, end) -> {
            long unknown = end < 0 && firstEnds != null ? firstEnds.getOrDefault(partition, 0L) : 0;
            repeats.put(
                    partition,
                    Repeats.atAnyTime(wentBack.getOrDefault(partition, unknown)).from(0));
        });
        return repeats;
    }

    private Map<TopicPartition, Long> endsOf(Set<TopicPartition> partitions) {
        return partitions.isEmpty() ? Map.of() : consumer.endOffsets(partitions, timeout);
    }
}
