package dev.tercet.api;

import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a listing of triangles goes on: at one cluster's watermark, after the triangle whose other two members these would be. */
public record TriangleCursor(long stamp, long low, long high, long cluster) {
    /** Nothing if the text is not one that {@link #text} gives. */
    public static Optional<TriangleCursor> parse(@Nullable String text) {
        if (text == null) {
            return Optional.empty();
        }
        try {
            long[] fields = Arrays.stream(text.split("-", -1))
                    .mapToLong(field -> Long.parseLong(field, Character.MAX_RADIX))
                    .toArray();
            return fields.length == 4 && Numbers.isValid(fields[1])
                    ? Optional.of(new TriangleCursor(fields[0], fields[1], fields[2], fields[3]))
                    : Optional.empty();
        } catch (NumberFormatException notOurs) {
            return Optional.empty();
        }
    }

    public String text() {
        return LongStream.of(stamp, low, high, cluster)
                .mapToObj(field -> Long.toString(field, Character.MAX_RADIX))
                .collect(Collectors.joining("-"));
    }

    /** Whoever holds the cursor can read these in it, even if they are in no triangle. */
    public Stream<Long> subscribers() {
        return Stream.of(low, high).filter(Numbers::isValid);
    }
}
