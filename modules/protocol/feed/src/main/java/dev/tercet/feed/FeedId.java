package dev.tercet.feed;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Part;
import dev.tercet.platform.FeedContent;
import java.util.Locale;

/**
 * Names a sequence of epochs. Whoever serves it gives the same edges, changes or credits for an epoch.
 *
 * @param site of a lane, or the duty of a part
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record FeedId(Kind kind, int site, int index) {
    public enum Kind {
        LANE(FeedContent.RECORDS),
        CHANGES(FeedContent.CHANGES),
        CREDITS(FeedContent.CREDITS),
        /** Changes for a site that stands by, without what it knows anyway. Their bytes depend on who serves them. */
        SKETCHES(FeedContent.CHANGES),
        /** What one part at such a site makes of its sketches for the others. It never leaves the site. */
        SECOND_ENTRIES(FeedContent.CHANGES);

        final FeedContent content;

        Kind(FeedContent content) {
            this.content = content;
        }
    }

    public static FeedId lane(int site, int index) {
        return new FeedId(Kind.LANE, site, index);
    }

    public static FeedId changes(Part part) {
        return new FeedId(Kind.CHANGES, part.duty(), part.index());
    }

    public static FeedId credits(Part part) {
        return new FeedId(Kind.CREDITS, part.duty(), part.index());
    }

    public static FeedId sketches(Part part) {
        return new FeedId(Kind.SKETCHES, part.duty(), part.index());
    }

    public static FeedId secondEntries(Part part) {
        return new FeedId(Kind.SECOND_ENTRIES, part.duty(), part.index());
    }

    public Part part() {
        return new Part(site, index);
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + " " + site + "/" + index;
    }
}
