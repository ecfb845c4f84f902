package dev.tercet.feed;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Sections;
import java.util.ArrayList;
import java.util.List;

/**
 * A run of whole epochs, from just after the reader's cursor through {@code through}. Only those that hold something
 * are listed, in order, once each.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Chunk(long through, List<Item> items) {
    /** @param payload {@link Sections} */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Item(long epoch, byte[] payload) {}

    public static Chunk empty(long through) {
        return new Chunk(through, List.of());
    }

    public long bytes() {
        long bytes = 0;
        for (Item item : items) {
            bytes += item.payload.length;
        }
        return bytes;
    }

    /** The first epochs, ending with the one that takes them to this size. */
    Chunk upTo(long maxBytes) {
        long bytes = 0;
        for (int i = 0; i < items.size() - 1; i++) {
            bytes += items.get(i).payload.length;
            if (bytes >= maxBytes) {
                return new Chunk(items.get(i).epoch, items.subList(0, i + 1));
            }
        }
        return this;
    }

    /** Without the epochs after the given one. */
    public Chunk through(long last) {
        return last >= through
                ? this
                : new Chunk(
                        last, items.stream().filter(item -> item.epoch <= last).toList());
    }

    public Chunk select(long tags) {
        List<Item> selected = new ArrayList<>(items.size());
        for (Item item : items) {
            byte[] payload = Sections.select(item.payload, tags);
            if (payload.length > 0) {
                selected.add(new Item(item.epoch, payload));
            }
        }
        return new Chunk(through, selected);
    }
}
