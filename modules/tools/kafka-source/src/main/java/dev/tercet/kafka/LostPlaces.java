package dev.tercet.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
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
    /** In place of the offset to which a partition may have been sent, if no source has committed that. */
    static final long UNKNOWN = -1;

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

    /**
     * Notes how far the brokers say that each partition may have been sent, and returns those that are unknown. One that
     * first appears in a later call has been added to its topic, and was never read.
     */
    Set<TopicPartition> see(Map<TopicPartition, Long> ends, Set<TopicPartition> neverRead) {
        Set<TopicPartition> unknown = new HashSet<>();
        ends.forEach((partition, end) -> {
            named.merge(partition, end, Math::max);
            if (end == UNKNOWN) {
                unknown.add(partition);
            }
        });
        if (firstEnds == null) {
            firstEnds = endsOf(unknown.stream()
                    .filter(partition -> !neverRead.contains(partition))
                    .collect(Collectors.toSet()));
        }
        return unknown;
    }

    /**
     * For each topic, the number below which a partition without an offset may hold repeats: its offset has been deleted,
     * or its backlog is yet to be committed. Every commit says so, or the next source would take it for one never read.
     */
    Map<String, Integer> checkBelow() {
        Map<String, Integer> below = new HashMap<>();
        for (String topic : named.keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet())) {
            int withOffsets = 0;
            while (namedBefore(new TopicPartition(topic, withOffsets)) != UNKNOWN) {
                withOffsets++;
            }
            if (withOffsets > 1) {
                below.put(topic, withOffsets);
            }
        }
        if (firstEnds != null) {
            firstEnds.forEach((partition, end) -> {
                if (end > 0 && namedBefore(partition) == UNKNOWN) {
                    below.merge(partition.topic(), partition.partition() + 1, Math::max);
                }
            });
        }
        return below;
    }

    long namedBefore(TopicPartition partition) {
        return named.getOrDefault(partition, UNKNOWN);
    }

    void committed(TopicPartition partition, GroupOffsets.Position position) {
        named.put(partition, position.end());
    }

    /** @param ends how far the brokers say that each partition may have been sent */
    Map<TopicPartition, Repeats> among(Map<TopicPartition, Long> ends) {
        Map<TopicPartition, Long> wentBack = endsOf(ends.keySet().stream()
                .filter(partition -> ends.getOrDefault(partition, UNKNOWN) < namedBefore(partition))
                .collect(Collectors.toSet()));
        Map<TopicPartition, Repeats> repeats = new HashMap<>();
        ends.forEach((partition, end) -> {
            long unknown = end == UNKNOWN && firstEnds != null ? firstEnds.getOrDefault(partition, 0L) : 0;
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
