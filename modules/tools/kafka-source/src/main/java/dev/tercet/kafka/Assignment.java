package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this consumer's partitions where the cluster says that they are. It asks when it gets a partition, when a batch
 * has found an offset elsewhere, and every few seconds, since a site that has lost its last batches has lost their offsets.
 */
final class Assignment {
    private static final Logger LOG = LoggerFactory.getLogger(Assignment.class);
    private static final Duration ASK_EVERY = Duration.ofSeconds(10);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    /**
     * A question to the cluster, which takes too long for the thread that polls.
     *
     * @param known each partition's offset at the site when it was asked. The answer says nothing about later ones
     */
    private record Question(Map<Partition, Optional<String>> known, FutureTask<Map<String, Offsets>> answer) {}

    private final Consumer<?, ?> consumer;
    private final GroupOffsets commits;
    private final TopicIds topics;
    private final String group;
    private final Destination destination;
    private final LongSupplier nanos;

    /** Those that have found their place. The one that was cut longest ago comes first. */
    private final Map<TopicPartition, Partition> placed = new LinkedHashMap<>();

    private @Nullable Question question;
    private long nextQuestionNanos;
    private @Nullable String trouble;
    private String site = "";
    private int lanes = 1;

    Assignment(
            Consumer<?, ?> consumer,
            GroupOffsets commits,
            TopicIds topics,
            String group,
            Destination destination,
            LongSupplier nanos) {
        this.consumer = consumer;
        this.commits = commits;
        this.topics = topics;
        this.group = group;
        this.destination = destination;
        this.nanos = nanos;
        nextQuestionNanos = nanos.getAsLong();
    }

    Collection<Partition> placed() {
        return placed.values();
    }

    Optional<Partition> find(TopicPartition name) {
        return Optional.ofNullable(placed.get(name));
    }

    void moveToTheBack(Partition partition) {
        placed.put(partition.name, placed.remove(partition.name));
    }

    String site() {
        return site;
    }

    int lanes() {
        return lanes;
    }

    /** Why some partition cannot be given its place. */
    Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }

    /** What has been read from them is dropped. Those that are still assigned are then looked up again. */
    void forget(Collection<TopicPartition> partitions) {
        partitions.forEach(placed::remove);
        question = null;
        nextQuestionNanos = nanos.getAsLong();
    }

    void review() {
        try {
            Question asked = question;
            if (asked != null && asked.answer.isDone()) {
                question = null;
                trouble = null;
                answerTo(asked).forEach((topic, offsets) -> follow(topic, offsets, asked.known));
                askAfter(unplaced().isEmpty() ? ASK_EVERY : RETRY_AFTER);
            } else if (asked == null && nanos.getAsLong() - nextQuestionNanos >= 0) {
                ask();
            }
        } catch (KafkaException e) {
            GroupOffsets.throwUnlessPassing(e);
            askAfter(RETRY_AFTER);
        }
    }

    private void askAfter(Duration wait) {
        nextQuestionNanos = nanos.getAsLong() + wait.toNanos();
    }

    private void ask() {
        Set<String> names = new HashSet<>(consumer.subscription());
        consumer.assignment().forEach(partition -> names.add(partition.topic()));
        if (!topics.areUnchanged(names)) {
            askAfter(RETRY_AFTER);
            return;
        }
        commits.refresh(names);
        Map<String, String> ids = names.stream().collect(Collectors.toMap(name -> name, topics::of));
        FutureTask<Map<String, Offsets>> answer = new FutureTask<>(() -> {
            Map<String, Offsets> byTopic = new HashMap<>();
            ids.forEach((name, id) -> byTopic.put(name, destination.offsetsIn(id)));
            return byTopic;
        });
        Map<Partition, Optional<String>> known = new HashMap<>();
        placed.values().forEach(partition -> known.put(partition, Optional.ofNullable(partition.stored())));
        question = new Question(known, answer);
        Thread.startVirtualThread(answer);
    }

    private Map<String, Offsets> answerTo(Question asked) {
        try {
            return Delivery.resultOf(asked.answer).orElseThrow();
        } catch (TercetException e) {
            if (e.code().httpStatus() != 429 && e.code().httpStatus() < 500) {
                throw e;
            }
            trouble = unplaced().isEmpty() ? null : e.getMessage();
            return Map.of();
        }
    }

    private void follow(String topic, Offsets offsets, Map<Partition, Optional<String>> known) {
        site = offsets.site();
        lanes = offsets.lanes();
        Starts starts = new Starts(topics.of(topic), group, offsets, commits.partitionsOf(topic));
        placed.values().removeIf(partition -> {
            boolean hasMoved = partition.name.topic().equals(topic)
                    && !partition.isSending()
                    && Optional.ofNullable(partition.stored()).equals(known.get(partition))
                    && !Objects.equals(partition.stored(), starts.stored(partition.name));
            if (hasMoved) {
                warnOfMove(partition.name);
            }
            return hasMoved;
        });
        Set<TopicPartition> waiting =
                unplaced().stream().filter(name -> name.topic().equals(topic)).collect(Collectors.toSet());
        Starts.Log log = commits.logOf(waiting);
        for (TopicPartition name : waiting) {
            Commit commit = commits.of(name);
            if (starts.canTell(commit)) {
                Place place = starts.of(name, commit, log);
                consumer.seek(name, new OffsetAndMetadata(place.next(), place.epoch(), ""));
                placed.put(name, new Partition(name, place, starts.stored(name), nanos.getAsLong()));
            } else {
                trouble = "cannot ask " + String.join(" and ", offsets.unheard()) + " how far " + topic + " was read";
            }
        }
    }

    static void warnOfMove(Object partitions) {
        LOG.warn(
                "Going on from the cluster's offset in {}. Another source has moved it, or the site has lost batches",
                partitions);
    }

    Set<TopicPartition> unplaced() {
        return consumer.assignment().stream()
                .filter(name -> !placed.containsKey(name))
                .collect(Collectors.toSet());
    }

    /** Goes on if the brokers lack only messages that are done with, and otherwise fails with HISTORY_GONE. */
    void passOver(OffsetOutOfRangeException gap) {
        Map<TopicPartition, OffsetAndMetadata> cuts =
                gap instanceof LogTruncationException truncation ? truncation.divergentOffsets() : Map.of();
        Map<TopicPartition, Long> starts = commits.startsOf(gap.partitions());
        Map<TopicPartition, Long> missing = new HashMap<>();
        gap.offsetOutOfRangePartitions().forEach((name, position) -> {
            Partition partition = placed.get(name);
            OffsetAndMetadata cut = cuts.get(name);
            long start = Objects.requireNonNull(starts.get(name));
            if (partition == null) {
                consumer.seek(name, start);
            } else if (cut != null) {
                LOG.warn(
                        "The brokers have lost the messages of {} from offset {} on. Going on with those in their place",
                        name,
                        cut.offset());
                partition.add(new Message.Rewind(cut.offset()));
                consumer.seek(name, cut.offset());
            } else if (position < start && start <= partition.place().read()) {
                consumer.seek(name, start);
            } else {
                missing.put(name, position);
            }
        });
        if (!missing.isEmpty()) {
            throw GroupOffsets.lost(
                    "the topic no longer has the group's next messages, at " + missing, missing.keySet());
        }
    }
}
