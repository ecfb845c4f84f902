package dev.tercet.kafka;

import java.util.ArrayList;
import java.util.List;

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
 * </pre>
 *
 * @param end the offset after its last message
 * @param cutMillis when it was cut, or a little earlier, by the source's clock
 * @param place from 1 in its bundle, whose sequence is this much lower; 0 if it is in none
 * @param savedBy 0 until it is acknowledged, and then a stamp that none of its records exceeds
 */
record Slice(String producer, long sequence, long end, long cutMillis, int place, long savedBy) {
    private static final long SAME_TIME_MILLIS = 60_000;

    Slice(String producer, long sequence, long end, long cutMillis) {
        this(producer, sequence, end, cutMillis, 0, 0);
    }

    /** The sequence under which it is first tried: its bundle's, or its own. */
    long bundle() {
        return sequence - place;
    }

    boolean goesWith(Slice other) {
        return producer.equals(other.producer) && bundle() == other.bundle();
    }

    boolean wasAcknowledged() {
        return savedBy > 0;
    }

    /** @param stamp 0 if it had no records */
    Slice acknowledged(long stamp) {
        return new Slice(producer, sequence, end, cutMillis, place, Math.max(stamp, 1));
    }

    /** @param slices those that were acknowledged come first */
    static String encode(List<Slice> slices) {
        List<String> entries = new ArrayList<>();
        Slice whole = null;
        Slice previous = null;
        for (Slice slice : slices) {
            String place = slice.place == 0 ? "" : ":" + slice.place;
            if (whole != null && previous != null && slice.isLike(whole)) {
                entries.add((slice.sequence - previous.sequence) + ":" + (slice.end - previous.end) + place);
            } else {
                entries.add(slice.producer + ":" + slice.sequence + ":" + slice.end + ":" + slice.cutMillis + place);
                whole = slice;
            }
            previous = slice;
        }
        slices.stream()
                .mapToLong(Slice::savedBy)
                .filter(stamp -> stamp > 0)
                .max()
                .ifPresent(stamp -> entries.add(
                        (int) slices.stream().filter(Slice::wasAcknowledged).count(), "=" + stamp));
        return String.join(",", entries);
    }

    private boolean isLike(Slice earlier) {
        return producer.equals(earlier.producer) && Math.abs(cutMillis - earlier.cutMillis) < SAME_TIME_MILLIS;
    }

    static List<Slice> decode(String text) {
        List<Slice> slices = new ArrayList<>();
        for (String entry : text.split(",", -1)) {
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
