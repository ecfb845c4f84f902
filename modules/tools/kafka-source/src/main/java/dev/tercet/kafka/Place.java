package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * How far a group has got in one partition. The cluster saves it with the batch that takes the group there.
 *
 * @param next the offset at which a source goes on
 * @param epoch the leader's, of the message before that. By it the brokers tell that their log was cut
 * @param taken how many records of the next message are saved, if it goes in pieces
 * @param read the messages from {@code next} to here are dead letters, or hold no call. They may be the first of a new
 *     format, so each start tries them again, until a good one has followed
 * @param repeatsBefore the messages before this offset may have been saved already, as in a replay that was asked for
 * @param firstPartitions how many partitions the topic had when the cluster got its first offset in it
 */
record Place(long next, Optional<Integer> epoch, int taken, long read, long repeatsBefore, int firstPartitions) {
    private static final Pattern TEXT =
            Pattern.compile("(\\d{1,18}):(\\d{1,9})?:(\\d{1,9}):(\\d{1,18}):(\\d{1,18}):(\\d{1,9})");

    Place {
        repeatsBefore = repeatsBefore > read ? repeatsBefore : 0;
    }

    static Place at(OffsetAndMetadata offset, long repeatsBefore, int firstPartitions) {
        return new Place(offset.offset(), offset.leaderEpoch(), 0, offset.offset(), repeatsBefore, firstPartitions);
    }

    static Place parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "the cluster has an offset in this topic that no Kafka source has written");
        }
        return new Place(
                Long.parseLong(parts.group(1)),
                Optional.ofNullable(parts.group(2)).map(Integer::valueOf),
                Integer.parseInt(parts.group(3)),
                Long.parseLong(parts.group(4)),
                Long.parseLong(parts.group(5)),
                Integer.parseInt(parts.group(6)));
    }

    String text() {
        return next + ":" + epoch.map(String::valueOf).orElse("") + ":" + taken + ":" + read + ":" + repeatsBefore + ":"
                + firstPartitions;
    }

    Place repeatingBefore(long offset) {
        return new Place(next, epoch, taken, read, Math.max(repeatsBefore, offset), firstPartitions);
    }

    /** The offset after the last message of which this group may have saved anything. */
    long reached() {
        return Math.max(Math.max(read, repeatsBefore), taken > 0 ? next + 1 : 0);
    }

    /** Whether an operator may have erased a number in the belief that this message was done with. */
    boolean isRepeat(long offset) {
        return offset < Math.max(read, repeatsBefore);
    }

    /** How many of the message's records are saved already. */
    int takenOf(long offset) {
        return offset == next ? taken : 0;
    }

    /** The place once so many of the message's records are saved. */
    Place within(Message.Good good, int records) {
        long offset = good.original().offset();
        return records < good.records().size()
                ? movedTo(offset, offset == next ? epoch : Optional.empty(), records)
                : movedTo(offset + 1, good.original().leaderEpoch(), 0);
    }

    Place after(Message message) {
        return switch (message) {
            case Message.Good good -> within(good, good.records().size());
            case Message.Bad bad -> readTo(bad.original().offset() + 1);
            case Message.Skip(var to) ->
                next == read && to.offset() > read ? movedTo(to.offset(), to.leaderEpoch(), 0) : readTo(to.offset());
            case Message.Rewind(long to) ->
                next < to
                        ? new Place(
                                next, epoch, taken, Math.min(read, to), Math.min(repeatsBefore, to), firstPartitions)
                        : at(new OffsetAndMetadata(to), 0, firstPartitions);
        };
    }

    private Place movedTo(long offset, Optional<Integer> itsEpoch, int itsTaken) {
        return new Place(offset, itsEpoch, itsTaken, Math.max(read, offset), repeatsBefore, firstPartitions);
    }

    private Place readTo(long offset) {
        return new Place(next, epoch, taken, Math.max(read, offset), repeatsBefore, firstPartitions);
    }
}
