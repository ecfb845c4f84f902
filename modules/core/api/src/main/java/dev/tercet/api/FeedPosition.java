package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a round of the feed of changed counts has ended, written {@code WATERMARK@CLUSTER}. Every cluster passes the
 * same watermarks, so a watermark alone does not say whose rows its reader has.
 *
 * @param cluster the name in {@link Operations.Identity}
 */
public record FeedPosition(long watermark, String cluster) {
    private static final Pattern TEXT = Pattern.compile("(\\d{1,18})@(\\w{1,64})");

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static FeedPosition parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "the feed goes on only from the position of a round, which is written WATERMARK@CLUSTER, since a"
                            + " watermark alone does not say which cluster gave the rows; 0 gives a snapshot");
        }
        return new FeedPosition(Long.parseLong(parts.group(1)), parts.group(2));
    }

    @JsonValue
    @Override
    public String toString() {
        return watermark + "@" + cluster;
    }
}
