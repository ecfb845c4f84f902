package dev.tercet.kafka;

import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * How far a group has got in one partition. The cluster saves it with the batch that takes the group there.
 *
 * <pre>
 * text = next : epoch : taken : read : repeats before : first partitions
 *        : version : repeats since : from the witness to next : the witness's hash
 * </pre>
 *
 * <p>Sources of format 11 wrote only the first line. Every batch raises the version, so that one which ends where the
 * group has been before is not taken for a resend.
 *
 * @param next the offset at which a source goes on
 * @param epoch the leader's, of the last message that was saved. By it the brokers tell that their log was cut
 * @param taken how many records of the next message are saved, if it goes in pieces
 * @param read the messages from {@code next} to here are dead letters, or hold no call. They may be the first of a new
 *     format, so each start tries them again, until a good one has followed
 * @param firstPartitions how many partitions the topic had when the cluster got its first offset in it
 * @param witness the last message before {@code next}, or the one that goes in pieces
 */
record Place(
        long next,
        Optional<Integer> epoch,
        int taken,
        long read,
        Repeats repeats,
        int firstPartitions,
        @Nullable Witness witness) {
    private static final Pattern TEXT =
            Pattern.compile("(\\d{1,18}):(\\d{1,9})?:(\\d{1,9}):(\\d{1,18}):(\\d{1,18}):(\\d{1,9})"
                    + "(?::(?<version>\\d{1,9}):(?<since>\\d{1,18})(?::(?<back>\\d{1,18}):(?<hash>\\d{1,9}))?)?");
    private static final int VERSIONS = 1_000_000_000;

    Place {
        repeats = repeats.from(read);
    }

    static Place at(OffsetAndMetadata offset, int firstPartitions) {
        return new Place(
                offset.offset(), offset.leaderEpoch(), 0, offset.offset(), Repeats.NONE, firstPartitions, null);
    }

    /** Nothing if no source has written it. */
    static Optional<Place> parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        long next = Long.parseLong(parts.group(1));
        return Optional.of(new Place(
                next,
                Optional.ofNullable(parts.group(2)).map(Integer::valueOf),
                Integer.parseInt(parts.group(3)),
                Long.parseLong(parts.group(4)),
                new Repeats(Long.parseLong(parts.group(5)), numberOf(parts, "since")),
                Integer.parseInt(parts.group(6)),
                parts.group("back") == null
                        ? null
                        : new Witness(next - numberOf(parts, "back"), (int) numberOf(parts, "hash"))));
    }

    private static long numberOf(Matcher parts, String name) {
        return Long.parseLong(Objects.requireNonNullElse(parts.group(name), "0"));
    }

    /** @param stored the text that this one replaces, if there is one */
    String textAfter(@Nullable String stored) {
        Matcher parts = TEXT.matcher(Objects.requireNonNullElse(stored, ""));
        long version = parts.matches() ? (numberOf(parts, "version") + 1) % VERSIONS : 0;
        return next + ":" + epoch.map(String::valueOf).orElse("") + ":" + taken + ":" + read + ":" + repeats.before()
                + ":" + firstPartitions + ":" + version + ":" + repeats.since()
                + (witness == null ? "" : ":" + (next - witness.offset()) + ":" + witness.hash());
    }

    Place repeating(Repeats more) {
        return new Place(next, epoch, taken, read, repeats.and(more.from(read)), firstPartitions, witness);
    }

    /** The offset after the last message of which this group may have saved anything. */
    long reached() {
        return Math.max(Math.max(read, repeats.before()), taken > 0 ? next + 1 : 0);
    }

    /**
     * The stamp from which an operator may have erased a number in the belief that this message was done with. Nothing if
     * the message is new.
     */
    OptionalLong repeatedSince(long offset) {
        if (offset < read) {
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
                good.original().leaderEpoch(),
                isWhole ? 0 : records,
                good.witness());
    }

    Place after(Message message) {
        return switch (message) {
            case Message.Good good -> within(good, good.records().size());
            case Message.Bad bad -> readTo(bad.original().offset() + 1);
            case Message.Skip(var to, int _, Witness last) ->
                next == read && to.offset() > read
                        ? movedTo(to.offset(), to.leaderEpoch(), 0, last == null ? witness : last)
                        : readTo(to.offset());
            case Message.Rewind(long to) ->
                next < to
                        ? new Place(
                                next,
                                epoch,
                                taken,
                                Math.min(read, to),
                                new Repeats(Math.min(repeats.before(), to), repeats.since()),
                                firstPartitions,
                                witness)
                        : at(new OffsetAndMetadata(to), firstPartitions);
        };
    }

    private Place movedTo(long offset, Optional<Integer> itsEpoch, int itsTaken, @Nullable Witness itsWitness) {
        return new Place(offset, itsEpoch, itsTaken, Math.max(read, offset), repeats, firstPartitions, itsWitness);
    }

    private Place readTo(long offset) {
        return new Place(next, epoch, taken, Math.max(read, offset), repeats, firstPartitions, witness);
    }
}
