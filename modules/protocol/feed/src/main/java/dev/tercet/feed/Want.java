package dev.tercet.feed;

import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import org.jspecify.annotations.Nullable;

/**
 * What one reader wants of a feed.
 *
 * @param share null for the sections as they are
 * @param servesAs what the reader is to others; null if it consumes the feed itself
 * @param fromSite the site whose replicas a relay should read, if it has any; else {@link FeedSource#NO_SITE}
 * @param fromOthers whether the reader is itself a replica of the feed, and so must not read from its own node
 */
record Want(
        FeedId feed, long tags, @Nullable Share share, Pull.@Nullable Role servesAs, int fromSite, boolean fromOthers) {
    static Want toConsume(FeedId feed, long tags, @Nullable Share share, boolean fromOthers) {
        return new Want(feed, tags, share, null, FeedSource.NO_SITE, fromOthers);
    }

    /** A gateway or relay fetches whole sections, since its readers want different shares of them. */
    static Want toServe(Pull pull) {
        return new Want(pull.feed(), pull.tags(), null, pull.role(), pull.fromSite(), false);
    }

    /** A replica reads all sections of its own part's changes and credits, and a tally its region's section of any duty's. */
    Part readingPart() {
        return tags == Sections.ALL ? feed.part() : new Part(Long.numberOfTrailingZeros(tags), feed.index());
    }
}
