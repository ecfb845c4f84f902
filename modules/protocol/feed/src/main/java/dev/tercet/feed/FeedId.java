package dev.tercet.feed;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Part;
import java.util.Locale;

/**
 * Names a sequence of epochs. Whoever serves it gives the same edges or credits for an epoch.
 *
 * @param generation 0 for a lane, which belongs to no generation
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record FeedId(Kind kind, int generation, int site, int index) {
    public enum Kind {
        LANE,
        FIRST_SEEN,
        CREDITS
    }

    public static FeedId lane(int site, int index) {
        return new FeedId(Kind.LANE, 0, site, index);
    }

    public static FeedId firstSeen(Part part) {
        return new FeedId(Kind.FIRST_SEEN, part.generation(), part.site(), part.index());
    }

    public static FeedId credits(Part part) {
        return new FeedId(Kind.CREDITS, part.generation(), part.site(), part.index());
    }

    public Part part() {
        return new Part(generation, site, index);
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + " " + generation + "/" + site + "/" + index;
    }
}
