package dev.tercet.kafka;

import dev.tercet.client.CallTimeLimits;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run of one partition's messages, and the name under which it is saved. It begins where the slice before it ends.
 *
 * <p>A slice is committed to Kafka before it is sent, and stays there until it is confirmed. Whoever reads those messages
 * again thus sends the same batch under the same name, and the cluster keeps its first stamp. With a new stamp it could
 * undo an erasure.
 *
 * <p>Small slices of several partitions are first tried as one batch, a <em>bundle</em>, under a sequence of its own. They
 * go under their own names only once an empty batch has taken the bundle's.
 *
 * <pre>
 * list  = entry, entry, ...
 * entry = producer:sequence:end:cutMillis[:place]
 *       | sequence:end[:place]    the first two as steps from the slice before, which also gives the rest
 *       | =savedBy                for all slices before it
 *       | #content                the {@link Content} of the slices since the last such entry
 * </pre>
 *
 * @param end the offset after its last message
 * @param cutMillis when it was cut, or a little earlier, in the cluster's time
 * @param place from 1 in its bundle, whose sequence is this much lower; 0 if it is in none
 * @param savedBy 0 until it is acknowledged, and then a stamp that none of its records exceeds
 * @param content that of its messages, and of the slices just before it that have none; null if a later slice has it
 */
record Slice(
        String producer,
        long sequence,
        long end,
        long cutMillis,
        int place,
        long savedBy,
        @Nullable Content content) {
    private static final long SAME_TIME_MILLIS = 60_000;

    /** Hundreds of slices must fit beside an offset, so in a long list several share one content. */
    private static final int MOST_CONTENTS = 16;

    Slice(String producer, long sequence, long end, long cutMillis, int place, long savedBy) {
        this(producer, sequence, end, cutMillis, place, savedBy, null);
    }

    Slice(String producer, long sequence, long end, long cutMillis) {
        this(producer, sequence, end, cutMillis, 0, 0);
    }

    Slice holding(Content messages) {
        return new Slice(producer, sequence, end, cutMillis, place, savedBy, messages);
    }

    /** The sequence under which it is first tried: its bundle's, or its own. */
    long bundle() {
        return sequence - place;
    }

    boolean goesWith(Slice other) {
        return producer.equals(other.producer) && bundle() == other.bundle();
    }

    /** Whether its messages may have given other records when it was first sent. */
    boolean isReadDifferently() {
        return content != null && content.messages() > 0 && content.reading() == 0;
    }

    boolean isReadAsBefore() {
        return content != null && content.reading() != 0;
    }

    Dates keptDates() {
        return CallTimeLimits.keptAt(cutMillis);
    }

    boolean mayBeForgottenAt(long now) {
        return now - cutMillis > TercetClient.REMEMBERED.toMillis();
    }

    /** None of its batches has an earlier stamp. */
    long earliestStamp() {
        return Math.max(cutMillis - SAME_TIME_MILLIS, 0);
    }

    boolean wasAcknowledged() {
        return savedBy > 0;
    }

    /** @param stamp 0 if it had no records */
    Slice acknowledged(long stamp) {
        return new Slice(producer, sequence, end, cutMillis, place, Math.max(stamp, 1), content);
    }

    /** @param slices those that were acknowledged come first */
    static String encode(List<Slice> slices) {
        List<String> entries = new ArrayList<>();
        Slice whole = null;
        Slice previous = null;
        long acknowledged = slices.stream().filter(Slice::wasAcknowledged).count();
        List<Slice> thinned = withFewContents(slices);
        for (int i = 0; i < thinned.size(); i++) {
            Slice slice = thinned.get(i);
            String place = slice.place == 0 ? "" : ":" + slice.place;
            if (whole != null && previous != null && slice.isLike(whole)) {
                entries.add((slice.sequence - previous.sequence) + ":" + (slice.end - previous.end) + place);
            } else {
                entries.add(slice.producer + ":" + slice.sequence + ":" + slice.end + ":" + slice.cutMillis + place);
                whole = slice;
            }
            previous = slice;
            if (slice.content != null) {
                entries.add("#" + slice.content.encode());
            }
            if (i + 1 == acknowledged) {
                entries.add(
                        "=" + slices.stream().mapToLong(Slice::savedBy).max().orElseThrow());
            }
        }
        return String.join(",", entries);
    }

    private static List<Slice> withFewContents(List<Slice> slices) {
        int stride = Math.ceilDiv(slices.size(), MOST_CONTENTS);
        List<Slice> thinned = new ArrayList<>(slices);
        int keeper = Integer.MAX_VALUE;
        Content sum = Content.NONE;
        for (int i = slices.size() - 1; i >= 0; i--) {
            Slice slice = slices.get(i);
            if (slice.content != null && keeper - i >= stride) {
                keeper = i;
                sum = slice.content;
            } else if (slice.content != null) {
                sum = sum.plus(slice.content);
                thinned.set(keeper, slices.get(keeper).holding(sum));
                thinned.set(
                        i,
                        new Slice(
                                slice.producer,
                                slice.sequence,
                                slice.end,
                                slice.cutMillis,
                                slice.place,
                                slice.savedBy));
            }
        }
        return thinned;
    }

    private boolean isLike(Slice earlier) {
        return producer.equals(earlier.producer)
                && Math.abs(cutMillis - earlier.cutMillis) < SAME_TIME_MILLIS
                && keptDates().equals(earlier.keptDates());
    }

    static List<Slice> decode(String text) {
        List<Slice> slices = new ArrayList<>();
        for (String entry : text.split(",", -1)) {
            if (entry.startsWith("#")) {
                slices.add(slices.removeLast().holding(Content.decode(entry.substring(1))));
                continue;
            }
            String[] fields = entry.split(":", -1);
            int place = fields.length == 3 || fields.length == 5 ? Integer.parseInt(fields[fields.length - 1]) : 0;
            if (entry.startsWith("=")) {
                slices.replaceAll(slice -> slice.acknowledged(Long.parseLong(entry.substring(1))));
            } else if (fields.length < 4) {
                Slice previous = slices.getLast();
                slices.add(new Slice(
                        previous.producer,
                        previous.sequence + Long.parseLong(fields[0]),
                        previous.end + Long.parseLong(fields[1]),
                        previous.cutMillis,
                        place,
                        0));
            } else {
                slices.add(new Slice(
                        fields[0],
                        Long.parseLong(fields[1]),
                        Long.parseLong(fields[2]),
                        Long.parseLong(fields[3]),
                        place,
                        0));
            }
        }
        return slices;
    }
}
