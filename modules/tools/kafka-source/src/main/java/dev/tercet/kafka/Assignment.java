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
import java.util.concurrent.Future;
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

    /** What was known of a partition when a question was asked. The answer says nothing about later offsets. */
    private record Before(@Nullable String stored, int leaderEpoch) {}

    /** A question to the cluster and the brokers, which takes too long for the thread that polls. */
    private record Question(Map<Partition, Before> before, FutureTask<Answer> answer) {}

    /** @param openings null unless some partition needed a place */
    private record Answer(
            Map<String, Offsets> byTopic,
            @Nullable Openings openings,
            Map<TopicPartition, Logs.Extent> extents,
            String kafkaId) {}

    private final Consumer<?, ?> consumer;
    private final GroupOffsets commits;
    private final TopicIds topics;
    private final Logs logs;
    private final MessageReader reader;
    private final String group;
    private final Destination destination;
    private final LongSupplier nanos;

    /** Those that have found their place. The one that was cut longest ago comes first. */
    private final Map<TopicPartition, Partition> placed = new LinkedHashMap<>();

    private @Nullable Question question;
    private long nextQuestionNanos;
    private @Nullable String trouble;
    private Commit.Writer writer = new Commit.Writer("", "", "");
    private int lanes = 1;

    Assignment(
            Consumer<?, ?> consumer,
            GroupOffsets commits,
            TopicIds topics,
            Logs logs,
            MessageReader reader,
            String group,
            Destination destination,
            LongSupplier nanos) {
        this.consumer = consumer;
        this.commits = commits;
        this.topics = topics;
        this.logs = logs;
        this.reader = reader;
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

    /** What this source's commits say of it. */
    Commit.Writer writer() {
        return writer;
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
                answerTo(asked).ifPresent(answer -> follow(answer, asked.before));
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
        Set<TopicPartition> all = commits.partitions();
        boolean isPlacing = !unplaced().isEmpty();
        FutureTask<Answer> answer = new FutureTask<>(() -> {
            Map<String, Offsets> byTopic = new HashMap<>();
            ids.forEach((name, id) -> byTopic.put(name, destination.offsetsIn(id)));
            String kafkaId = logs.clusterId();
            Openings openings = isPlacing ? new Openings(destination.offsetsIn(Openings.TOPIC), kafkaId) : null;
            // These come last, so that they are no older than any offset.
            return new Answer(byTopic, openings, logs.extents(all), kafkaId);
        });
        Map<Partition, Before> before = new HashMap<>();
        placed.values().forEach(one -> before.put(one, new Before(one.stored(), one.fetcher.leaderEpoch())));
        question = new Question(before, answer);
        Thread.startVirtualThread(answer);
    }

    private Optional<Answer> answerTo(Question asked) {
        if (asked.answer.state() == Future.State.FAILED
                && asked.answer.exceptionNow() instanceof KafkaException refusal) {
            throw refusal;
        }
        try {
            return Delivery.resultOf(asked.answer);
        } catch (TercetException e) {
            if (e.code().httpStatus() != 429 && e.code().httpStatus() < 500) {
                throw e;
            }
            trouble = unplaced().isEmpty() ? null : e.getMessage();
            return Optional.empty();
        }
    }

    private void follow(Answer answer, Map<Partition, Before> before) {
        reader.weigh(answer.extents);
        Set<TopicPartition> paused = consumer.paused();
        answer.byTopic.forEach((topic, offsets) -> {
            writer = new Commit.Writer(offsets.site(), answer.kafkaId, Objects.requireNonNull(offsets.asker()));
            lanes = offsets.lanes();
            Starts starts = new Starts(topics.of(topic), group, offsets, commits.partitionsOf(topic));
            before.forEach((partition, known) -> {
                if (partition.name.topic().equals(topic)) {
                    compare(
                            partition,
                            known,
                            starts,
                            answer.extents.get(partition.name),
                            paused.contains(partition.name));
                }
            });
            Openings openings = answer.openings;
            if (openings != null) {
                unplaced().stream()
                        .filter(name -> name.topic().equals(topic))
                        .forEach(name -> placeIfKnown(name, starts, answer.extents.get(name), openings));
            }
        });
    }

    private void compare(
            Partition partition, Before known, Starts starts, Logs.@Nullable Extent log, boolean isPaused) {
        int number = partition.name.partition();
        Optional<Offsets.Entry> stored = starts.stored(number);
        if (!partition.isSending()
                && Objects.equals(partition.stored(), known.stored)
                && !Objects.equals(
                        known.stored, stored.map(Offsets.Entry::offset).orElse(null))) {
            warnOfMove(partition.name);
            placed.remove(partition.name);
        } else if (log != null) {
            // A partition that is paused fetches nothing, whoever leads it.
            int epoch = isPaused ? 0 : known.leaderEpoch;
            partition.fetcher.requireLeader(log, epoch, nanos.getAsLong());
            stored.ifPresent(own -> partition.compareWithOthers(starts.reached(number, log, own), own.stamp()));
        }
    }

    private void placeIfKnown(TopicPartition name, Starts starts, Logs.@Nullable Extent log, Openings openings) {
        String topicId = topics.of(name.topic());
        Commit commit = commits.of(name, topicId, writer.kafkaId());
        if (!starts.canTell(commit)) {
            trouble = "cannot ask " + String.join(" and ", starts.unheard()) + " how far " + name.topic() + " was read";
            return;
        } else if (log == null) {
            trouble = "the brokers do not say where " + name + " ends";
            return;
        }
        Starts.Start start = starts.of(
                name.partition(),
                commit,
                log,
                () -> commits.requireNothingDropped(name, log.start()),
                openings.lastOfAMirror(topicId, name.topic()));
        if (start.place().next() > log.end() && start.place().trail().epoch().isEmpty()) {
            throw GroupOffsets.lost(name + " ends at " + log.end() + ", before the group's offset", Set.of(name));
        }
        long now = nanos.getAsLong();
        Partition partition = new Partition(
                name,
                start.place(),
                starts.stored(name.partition()),
                start.opens() ? openings.next(topicId, name.topic()) : null,
                notes -> new Fetcher(consumer, logs, name, start.place(), notes, now),
                now);
        partition.fetcher.requireLeader(log, partition.fetcher.leaderEpoch(), now);
        placed.put(name, partition);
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
        Map<TopicPartition, Logs.Extent> extents = logs.extents(gap.partitions());
        Map<TopicPartition, Long> missing = new HashMap<>();
        // The consumer tells again of those for which the brokers do not answer.
        extents.forEach((name, log) -> {
            Partition partition = placed.get(name);
            OffsetAndMetadata cut = cuts.get(name);
            long position =
                    Objects.requireNonNull(gap.offsetOutOfRangePartitions().get(name));
            if (partition == null) {
                consumer.seek(name, log.start());
            } else if (cut != null) {
                partition.fetcher.goBackTo(cut.offset(), log.start());
            } else if (position >= log.start()
                    || !partition.fetcher.passDropped(
                            log.start(), partition.place().read())) {
                missing.put(name, position);
            }
        });
        if (!missing.isEmpty()) {
            throw GroupOffsets.lost(
                    "the topic no longer has the group's next messages, at " + missing, missing.keySet());
        }
    }
}
