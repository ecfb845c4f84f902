package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consumer group's offsets. Each says that one cluster has everything before it, so each is committed with that
 * cluster's name. A group that two clusters share would give each of them only a part of the topic.
 *
 * <p>An offset's metadata also lists the {@link Slice}s after it that may have been sent:
 * {@code [sending SLICES; to SITE; ][repeats before OFFSET since STAMP; ][check below PARTITION; ]MARK}. The last
 * part says that the topic's lower partitions may hold repeats even if they have no offset.
 */
final class GroupOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(GroupOffsets.class);
    private static final String MARK = "tercet cluster ";
    private static final Pattern METADATA = Pattern.compile("(?:sending (?<slices>[^;]+); )?(?:to (?<site>[^;]+); )?"
            + "(?:repeats before (?<before>\\d+) since (?<since>\\d+); )?(?:check below (?<below>\\d+); )?(?<mark>"
            + MARK
            + ".*)");
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);
    private static final Duration CHECK_EVERY = Duration.ofSeconds(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Everything before the offset is confirmed, and the slices follow it. */
    record Position(OffsetAndMetadata next, List<Slice> slices, Repeats repeats) {
        /** The offset after the last message that may have been sent. */
        long end() {
            return slices.isEmpty() ? next.offset() : slices.getLast().end();
        }
    }

    /** @param position nothing if the group has no offset in the partition */
    record Past(Optional<Position> position, Repeats repeats) {}

    private final Consumer<?, ?> consumer;
    private final TopicIds topics;
    private final LostPlaces lostPlaces;
    private final String mark;
    private final String site;
    private final boolean mayBeginLate;
    private final LongSupplier nanos;
    private final long startNanos;
    private Set<TopicPartition> unclaimed = Set.of();
    private boolean isCommitting;
    private long nextCommitNanos;
    private long nextCheckNanos;

    /** @param mayBeginLate whether a group without offsets may begin on a topic that has dropped messages */
    GroupOffsets(
            Consumer<?, ?> consumer,
            TopicIds topics,
            String cluster,
            String site,
            boolean mayBeginLate,
            LongSupplier nanos) {
        this.mayBeginLate = mayBeginLate;
        this.consumer = consumer;
        this.topics = topics;
        this.lostPlaces = new LostPlaces(consumer, TIMEOUT);
        this.mark = MARK + cluster;
        this.site = site;
        this.nanos = nanos;
        startNanos = nanos.getAsLong();
        nextCheckNanos = startNanos;
        nextCommitNanos = nextCheckNanos;
    }

    /** A commit to a partition that has just changed hands would overwrite the other cluster's name. */
    void checkSoon() {
        nextCheckNanos = nanos.getAsLong();
        nextCommitNanos = nextCheckNanos;
    }

    /** Fails with CONFLICT if the group feeds another cluster. Returns false while the brokers cannot say. */
    boolean areOurs() {
        if (nanos.getAsLong() - nextCheckNanos < 0) {
            return true;
        }
        Set<String> read = new HashSet<>(consumer.subscription());
        read.addAll(topicsOf(consumer.assignment()));
        if (!topics.areUnchanged(read)) {
            return false;
        }
        try {
            Set<TopicPartition> all = allPartitions();
            Map<TopicPartition, OffsetAndMetadata> offsets = consumer.committed(all, TIMEOUT);
            Set<TopicPartition> unmarked = lostPlaces.see(endsIn(offsets, all), neverRead(offsets, all));
            unclaimed = nanos.getAsLong() - startNanos >= CHECK_EVERY.toNanos() ? unmarked : Set.of();
        } catch (KafkaException e) {
            throwUnlessPassing(e);
            return false;
        }
        nextCheckNanos = nanos.getAsLong() + CHECK_EVERY.toNanos();
        return true;
    }

    /**
     * Gives the offsets of quiet partitions the cluster's name. Another cluster's source is then refused before it takes a
     * share of their first messages, and the next source does not take those for repeats.
     *
     * @param busy the partitions from which something has been read
     */
    void claimAllBut(Set<TopicPartition> busy) {
        if (unclaimed.isEmpty() || !canCommit()) {
            return;
        }
        Map<TopicPartition, Long> quiet = consumer.assignment().stream()
                .filter(partition -> unclaimed.contains(partition) && !busy.contains(partition))
                .collect(Collectors.toMap(partition -> partition, _ -> LostPlaces.UNKNOWN));
        unclaimed = Set.of();
        try {
            Map<TopicPartition, Position> unmoved = new HashMap<>();
            lostPlaces
                    .among(quiet)
                    .forEach((partition, repeats) -> unmoved.put(
                            partition,
                            new Position(
                                    new OffsetAndMetadata(consumer.position(partition, TIMEOUT)), List.of(), repeats)));
            if (!unmoved.isEmpty()) {
                commit(unmoved, () -> {});
            }
        } catch (InvalidOffsetException e) {
            // The next poll deals with it.
        } catch (KafkaException e) {
            throwUnlessPassing(e);
        }
    }

    /** What each partition's earlier consumers may have sent. It is empty while the brokers cannot say. */
    Map<TopicPartition, Past> pastOf(Set<TopicPartition> partitions) {
        try {
            Map<TopicPartition, OffsetAndMetadata> offsets = consumer.committed(partitions, TIMEOUT);
            Map<TopicPartition, Past> past = new HashMap<>();
            lostPlaces.among(endsIn(offsets, partitions)).forEach((partition, repeats) -> {
                Optional<Position> position =
                        Optional.ofNullable(offsets.get(partition)).map(this::positionAt);
                past.put(
                        partition,
                        new Past(
                                position,
                                repeats.and(position.map(Position::repeats).orElse(Repeats.NONE))));
            });
            return past;
        } catch (KafkaException e) {
            throwUnlessPassing(e);
            return Map.of();
        }
    }

    /** Those without an offset in a topic that the group has read, unless its commits say that they may hold repeats. */
    private static Set<TopicPartition> neverRead(
            Map<TopicPartition, OffsetAndMetadata> offsets, Set<TopicPartition> partitions) {
        Map<String, Integer> checkBelow = new HashMap<>();
        offsets.forEach((partition, offset) -> {
            Matcher metadata = METADATA.matcher(offset == null ? "" : offset.metadata());
            if (metadata.matches()) {
                String below = metadata.group("below");
                checkBelow.merge(partition.topic(), below == null ? 0 : Integer.parseInt(below), Math::max);
            }
        });
        return partitions.stream()
                .filter(partition -> offsets.get(partition) == null
                        && partition.partition() >= checkBelow.getOrDefault(partition.topic(), Integer.MAX_VALUE))
                .collect(Collectors.toSet());
    }

    /** How far each partition may have been sent. An offset without the cluster's name was set by hand, and does not say. */
    private Map<TopicPartition, Long> endsIn(
            Map<TopicPartition, OffsetAndMetadata> offsets, Set<TopicPartition> partitions) {
        Map<TopicPartition, Long> ends = new HashMap<>();
        for (TopicPartition partition : partitions) {
            OffsetAndMetadata offset = offsets.get(partition);
            requireOurs(partition, offset);
            ends.put(
                    partition,
                    offset != null && METADATA.matcher(offset.metadata()).matches()
                            ? positionAt(offset).end()
                            : LostPlaces.UNKNOWN);
        }
        return ends;
    }

    private Position positionAt(OffsetAndMetadata offset) {
        Matcher metadata = METADATA.matcher(offset.metadata());
        if (!metadata.matches()) {
            return new Position(offset, List.of(), Repeats.NONE);
        }
        List<Slice> slices = metadata.group("slices") == null ? List.of() : Slice.decode(metadata.group("slices"));
        Repeats repeats = metadata.group("before") == null
                ? Repeats.NONE
                : new Repeats(Long.parseLong(metadata.group("before")), Long.parseLong(metadata.group("since")));
        if (metadata.group("site") != null && !metadata.group("site").equals(site)) {
            // Only the site that saved a batch knows its name.
            repeats = repeats.and(Repeats.of(slices));
        }
        return new Position(offset, slices, repeats);
    }

    /** How far some source of the group had cut the partition into slices, when this one last looked. */
    long namedBefore(TopicPartition partition) {
        return lostPlaces.namedBefore(partition);
    }

    long nowNanos() {
        return nanos.getAsLong();
    }

    /** Kafka forgets the offsets of a group that is idle for a week, so a group without any may not be new. */
    void begin(Set<TopicPartition> partitions) {
        Map<TopicPartition, Long> first;
        try {
            first = consumer.beginningOffsets(partitions, TIMEOUT);
        } catch (TimeoutException e) {
            // The next poll asks for them again.
            return;
        }
        first.forEach((partition, offset) -> {
            if (offset > 0) {
                String problem =
                        "the group has no offset in " + partition + ", which has dropped its messages before " + offset;
                if (!mayBeginLate) {
                    throw lost(problem, Set.of(partition));
                }
                LOG.warn("Beginning late, as auto.offset.reset allows: {}", problem);
            }
            consumer.seek(partition, offset);
        });
    }

    /**
     * With {@code group.protocol=consumer}, the brokers give no offsets to a member that the group has dropped, as after a
     * long pause. The consumer joins again by itself.
     */
    static void throwUnlessPassing(KafkaException failure) {
        if (!(failure instanceof TimeoutException
                || failure instanceof UnknownMemberIdException
                || failure instanceof StaleMemberEpochException)) {
            throw failure;
        }
    }

    /** A reset of the other partitions would send their messages again. */
    static TercetException lost(String problem, Set<TopicPartition> partitions) {
        return lost(
                problem,
                partitions.stream()
                        .map(one -> one.topic() + ":" + one.partition())
                        .sorted()
                        .collect(Collectors.joining(" --topic ")));
    }

    static TercetException lost(String problem, String topic) {
        return new TercetException(
                ErrorCode.HISTORY_GONE,
                problem + ". Load those records from elsewhere if you can. To go on without them, stop the group's"
                        + " sources and run kafka-consumer-groups.sh --reset-offsets --to-earliest --execute --topic "
                        + topic + " for the group");
    }

    static TercetException truncated(LogTruncationException cut) {
        String places = cut.partitions().stream()
                .map(partition -> partition
                        + Optional.ofNullable(cut.divergentOffsets().get(partition))
                                .map(at -> " from offset " + at.offset())
                                .orElse(""))
                .sorted()
                .collect(Collectors.joining(", "));
        return new TercetException(
                ErrorCode.HISTORY_GONE,
                "the brokers have lost messages that the group had read, in " + places
                        + ", and give their offsets to new"
                        + " ones. Start the source again. If it then says the same, stop the group's sources and run"
                        + " kafka-consumer-groups.sh --reset-offsets --to-offset OFFSET --execute for the group and each"
                        + " of those partitions");
    }

    /** Commits go one at a time, so that an older one cannot overwrite a newer. */
    boolean canCommit() {
        return !isCommitting && nanos.getAsLong() - nextCommitNanos >= 0;
    }

    /** @param onSuccess runs in a later call to the consumer, or at once */
    void commit(Map<TopicPartition, Position> positions, Runnable onSuccess) {
        // An old position would make the group skip the start of a new topic, also after a restart.
        if (!topics.areUnchanged(topicsOf(positions.keySet()))) {
            tryAgainLater("the brokers do not describe the topic");
            return;
        }
        Map<TopicPartition, OffsetAndMetadata> marked = new HashMap<>();
        Map<String, Integer> checkBelow = lostPlaces.checkBelow();
        positions.forEach((partition, position) -> {
            String sending =
                    position.slices.isEmpty() ? "" : "sending " + Slice.encode(position.slices) + "; to " + site + "; ";
            Repeats left = position.repeats.from(position.next.offset());
            String repeats = left.equals(Repeats.NONE)
                    ? ""
                    : "repeats before " + left.before() + " since " + left.since() + "; ";
            Integer below = checkBelow.get(partition.topic());
            String others = below == null ? "" : "check below " + below + "; ";
            marked.put(
                    partition,
                    new OffsetAndMetadata(
                            position.next.offset(), position.next.leaderEpoch(), sending + repeats + others + mark));
        });
        isCommitting = true;
        consumer.commitAsync(marked, (_, failure) -> {
            isCommitting = false;
            if (failure == null) {
                positions.forEach(lostPlaces::committed);
                onSuccess.run();
            } else {
                tryAgainLater(failure.toString());
            }
        });
    }

    private void tryAgainLater(String problem) {
        nextCommitNanos = nanos.getAsLong() + RETRY_AFTER.toNanos();
        LOG.warn("Nothing more is sent until offsets can be committed: {}", problem);
    }

    private static Set<String> topicsOf(Set<TopicPartition> partitions) {
        return partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet());
    }

    private Set<TopicPartition> allPartitions() {
        Set<TopicPartition> partitions = new HashSet<>(consumer.assignment());
        for (String topic : consumer.subscription()) {
            for (PartitionInfo partition : consumer.partitionsFor(topic, TIMEOUT)) {
                partitions.add(new TopicPartition(topic, partition.partition()));
            }
        }
        return partitions;
    }

    private void requireOurs(TopicPartition partition, @Nullable OffsetAndMetadata offset) {
        Matcher metadata = METADATA.matcher(offset == null ? "" : offset.metadata());
        if (metadata.matches() && !metadata.group("mark").equals(mark)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "this group has sent messages of " + partition + " to another cluster (" + metadata.group("mark")
                            + "), so this one lacks them. Give each cluster a --group of its own. After a restore, set"
                            + " the group's offsets back to before the backup, with kafka-consumer-groups.sh"
                            + " --reset-offsets");
        }
    }
}
