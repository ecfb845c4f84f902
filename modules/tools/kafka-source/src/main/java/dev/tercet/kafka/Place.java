package dev.tercet.kafka;

import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * How far a group has got in one partition. The cluster saves it with the batch that takes the group there.
 *
 * <pre>
 * text    = next : epoch : taken : read : repeats before : first partitions
 *           : version : repeats since : lost before : lost epoch : read epoch : the trail's three witnesses
 * witness = its distance from next : its hash
 * </pre>
 *
 * <p>Sources of format 11 wrote only the first line. The rest is in base 36, and an empty field is absent. Every batch
 * raises the version, so that one which ends where the group has been before is not taken for a resend.
 *
 * @param next the offset at which a source goes on
 * @param taken how many records of the next message are saved, if it goes in pieces. It is then the trail's last
 * @param read the messages from {@code next} to here are dead letters, or hold no call. They may be the first of a new
 *     format, so each start tries them again, until a good one has followed
 * @param readEpoch the latest among those messages, or {@link #NO_EPOCH}. One with a later epoch has taken a lost one's offset
 * @param firstPartitions how many partitions the topic had when the cluster got its first offset in it
 */
record Place(
        long next, int taken, long read, int readEpoch, Repeats repeats, int firstPartitions, Trail trail, Lost lost) {
    private static final Pattern TEXT = Pattern.compile("\\d{1,18}:\\d{0,9}:\\d{1,9}:\\d{1,18}:\\d{1,18}:\\d{1,9}"
            + "((:[0-9a-z]{1,12}){4}:[0-9a-z]{0,6}(::|:[0-9a-z]{1,12}:[0-9a-z]{1,5}){3})?");
    private static final int DECIMAL_FIELDS = 6;
    private static final int FIELDS = 17;
    private static final int NO_EPOCH = -1;
    private static final int RADIX = 36;
    private static final int VERSIONS = 1_000_000;

    /**
     * Messages that were read, and that the brokers have lost since. A replica that returns can bring them back, while
     * those that take their offsets have a later epoch.
     */
    record Lost(long before, int epoch) {
        static final Lost NONE = new Lost(0, 0);
    }

    Place {
        readEpoch = read > next ? readEpoch : NO_EPOCH;
        repeats = repeats.from(read);
        lost = lost.before > read ? lost : Lost.NONE;
    }

    static Place at(OffsetAndMetadata offset, int firstPartitions) {
        long next = offset.offset();
        return new Place(
                next, 0, next, NO_EPOCH, Repeats.NONE, firstPartitions, Trail.of(offset.leaderEpoch()), Lost.NONE);
    }

    /** Nothing if no source has written it. */
    static Optional<Place> parse(String text) {
        return fieldsOf(text)
                .map(at -> new Place(
                        at[0],
                        (int) at[2],
                        at[3],
                        (int) at[10],
                        new Repeats(at[4], Math.max(at[7], 0)),
                        (int) at[5],
                        new Trail(
                                at[1] < 0 ? Optional.empty() : Optional.of((int) at[1]),
                                witnessOf(at, 11),
                                witnessOf(at, 13),
                                witnessOf(at, 15)),
                        new Lost(at[8], (int) at[9])));
    }

    private static @Nullable Witness witnessOf(long[] fields, int at) {
        return fields[at] < 0 ? null : new Witness(fields[0] - fields[at], (int) fields[at + 1]);
    }

    /** Those that are absent are -1. */
    private static Optional<long[]> fieldsOf(@Nullable String text) {
        if (text == null || !TEXT.matcher(text).matches()) {
            return Optional.empty();
        }
        String[] texts = text.split(":", -1);
        long[] fields = new long[FIELDS];
        Arrays.setAll(
                fields,
                i -> i >= texts.length || texts[i].isEmpty()
                        ? -1
                        : Long.parseLong(texts[i], i < DECIMAL_FIELDS ? 10 : RADIX));
        return Optional.of(fields);
    }

    /** @param stored the text that this one replaces, if there is one */
    String textAfter(@Nullable String stored) {
        long version =
                fieldsOf(stored).map(at -> (at[DECIMAL_FIELDS] + 1) % VERSIONS).orElse(0L);
        return next + ":" + trail.epoch().map(String::valueOf).orElse("") + ":" + taken + ":" + read + ":"
                + repeats.before() + ":" + firstPartitions
                + textOf(version, repeats.since(), lost.before, lost.epoch)
                + (readEpoch == NO_EPOCH ? ":" : textOf(readEpoch))
                + Stream.of(trail.last(), trail.first(), trail.anchor())
                        .map(witness -> witness == null ? "::" : textOf(next - witness.offset(), witness.hash()))
                        .collect(Collectors.joining());
    }

    private static String textOf(long... fields) {
        return Arrays.stream(fields)
                .mapToObj(field -> ":" + Long.toString(field, RADIX))
                .collect(Collectors.joining());
    }

    Place repeating(Repeats more) {
        return new Place(next, taken, read, readEpoch, repeats.and(more.from(read)), firstPartitions, trail, lost);
    }

    /** The offset after the last message of which this group may have saved anything. */
    long reached() {
        return Math.max(Math.max(read, repeats.before()), Math.max(lost.before, taken > 0 ? next + 1 : 0));
    }

    /**
     * The stamp from which an operator may have erased a number in the belief that this message was done with. Nothing if
     * the message is new.
     */
    OptionalLong repeatedSince(ConsumerRecord<?, ?> message) {
        long offset = message.offset();
        if (offset < read || (offset < lost.before && message.leaderEpoch().orElse(0) <= lost.epoch)) {
            return OptionalLong.of(0);
        }
        return offset < repeats.before() ? OptionalLong.of(repeats.since()) : OptionalLong.empty();
    }

    /** How many of the message's records are saved already. */
    int takenOf(long offset) {
        return offset == next ? taken : 0;
    }

    /** The place once so many of the message's records are saved. */
    Place within(Message.Good good, int records) {
        boolean isWhole = records >= good.records().size();
        return movedTo(
                good.original().offset() + (isWhole ? 1 : 0),
                isWhole ? 0 : records,
                trail.to(good.original().leaderEpoch(), good.witness()));
    }

    /** The place from which the message is judged. The brokers may have lost the dead letters at its offset. */
    Place meeting(Message message) {
        ConsumerRecord<?, ?> found = switch (message) {
            case Message.Good good -> good.original();
            case Message.Bad bad -> bad.original();
            case Message.Skip _, Message.Rewind _ -> null;
        };
        boolean isNew =
                found != null && readEpoch != NO_EPOCH && found.leaderEpoch().orElse(NO_EPOCH) > readEpoch;
        return found != null && isNew && found.offset() < read
                ? new Place(next, taken, found.offset(), readEpoch, repeats, firstPartitions, trail, lost)
                : this;
    }

    Place after(Message message) {
        return switch (message) {
            case Message.Good good -> within(good, good.records().size());
            case Message.Bad bad ->
                readTo(bad.original().offset() + 1, bad.original().leaderEpoch());
            case Message.Skip(var to, int _, Witness last) ->
                next == read && to.offset() >= (taken > 0 ? next + 1 : next)
                        ? movedTo(to.offset(), 0, trail.to(to.leaderEpoch(), last))
                        : readTo(to.offset(), to.leaderEpoch());
            case Message.Rewind(long to) -> cutAt(to);
        };
    }

    private Place cutAt(long to) {
        Lost more = new Lost(reached(), Math.max(lost.epoch, trail.epoch().orElse(0)));
        Repeats left = new Repeats(Math.min(repeats.before(), to), repeats.since());
        return next < to
                ? new Place(next, taken, Math.min(read, to), readEpoch, left, firstPartitions, trail, more)
                : new Place(to, 0, to, NO_EPOCH, Repeats.NONE, firstPartitions, trail.cutAt(to), more);
    }

    private Place movedTo(long offset, int itsTaken, Trail itsTrail) {
        return new Place(offset, itsTaken, Math.max(read, offset), readEpoch, repeats, firstPartitions, itsTrail, lost);
    }

    private Place readTo(long offset, Optional<Integer> epoch) {
        return offset > read
                ? new Place(next, taken, offset, epoch.orElse(NO_EPOCH), repeats, firstPartitions, trail, lost)
                : this;
    }
}
