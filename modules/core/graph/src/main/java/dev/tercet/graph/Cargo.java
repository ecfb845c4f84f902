package dev.tercet.graph;

import java.util.ArrayList;
import java.util.List;

/**
 * The rows that one strand has for one group in a round. They stay where the {@link Outbox} has packed them until the
 * message is made, so a row is copied once for each of its receivers.
 */
final class Cargo {
    private final List<Wire.Writer> sources = new ArrayList<>();

    /** For each source: where a stretch of its bytes starts in the upper half, and where it ends in the lower. */
    private final LongList stretches = new LongList(0);

    private int size;

    /** In bytes. */
    int size() {
        return size;
    }

    /** Adds all that the source has now from this byte on. */
    void add(Wire.Writer source, int from) {
        int last = stretches.size - 1;
        if (last >= 0 && sources.get(last) == source && (int) stretches.values[last] == from) {
            stretches.values[last] += source.size() - from;
        } else {
            sources.add(source);
            stretches.add((long) from << Integer.SIZE | source.size());
        }
        size += source.size() - from;
    }

    void appendTo(Wire.Writer out) {
        for (int i = 0; i < stretches.size; i++) {
            long stretch = stretches.values[i];
            out.append(sources.get(i), (int) (stretch >>> Integer.SIZE), (int) stretch);
        }
    }
}
