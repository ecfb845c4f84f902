package dev.tercet.feed;

import java.util.List;

/**
 * What a replica can give towards a {@link Gap}: the epochs after {@code after}, through the end of the chunk. A replica
 * that lacks the start of the gap gives an empty patch that says where to ask again.
 */
public record Patch(long after, Chunk chunk) {
    public static final Patch NONE = askAgainAfter(Long.MAX_VALUE);

    public static Patch askAgainAfter(long epoch) {
        return new Patch(epoch, Chunk.empty(epoch));
    }

    /** @param chunk follows the start of the gap, and may reach past its end */
    public static Patch of(Gap gap, Chunk chunk) {
        long through = Math.min(chunk.through(), gap.through());
        List<Chunk.Item> items =
                chunk.items().stream().filter(item -> item.epoch() <= through).toList();
        return through > gap.after() ? new Patch(gap.after(), new Chunk(through, items)) : NONE;
    }

    /** Whether it holds at least the gap's first epoch. */
    public boolean fits(Gap gap) {
        return after == gap.after();
    }

    /** Whichever of the two starts sooner. */
    public Patch or(Patch other) {
        return after <= other.after ? this : other;
    }

    public Patch upTo(long maxBytes) {
        return new Patch(after, chunk.upTo(maxBytes));
    }
}
