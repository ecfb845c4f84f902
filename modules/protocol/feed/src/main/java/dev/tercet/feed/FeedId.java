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
        CREDITS(FeedContent.CREDITS);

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

    public Part part() {
        return new Part(site, index);
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + " " + site + "/" + index;
    }
}
