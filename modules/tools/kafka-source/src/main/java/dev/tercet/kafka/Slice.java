package dev.tercet.kafka;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A run of one partition's messages, and the name under which it is saved. It begins where the slice before it ends.
 *
 * <p>A slice is committed to Kafka before it is sent. Whoever reads those messages again thus sends the same batch under
 * the same name, and the cluster keeps its first stamp. With a new stamp it could undo an erasure.
 *
 * @param end the offset after its last message
 * @param cutMillis when it was cut, by the source's clock
 */
record Slice(String producer, long sequence, long end, long cutMillis) {
    static String encode(List<Slice> slices) {
        return slices.stream()
                .map(slice -> slice.producer + ":" + slice.sequence + ":" + slice.end + ":" + slice.cutMillis)
                .collect(Collectors.joining(","));
    }

    static List<Slice> decode(String text) {
        return Arrays.stream(text.split(",", -1))
                .map(slice -> slice.split(":", -1))
                .map(fields -> new Slice(
                        fields[0], Long.parseLong(fields[1]), Long.parseLong(fields[2]), Long.parseLong(fields[3])))
                .toList();
    }
}
