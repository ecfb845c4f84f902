package dev.tercet.feed;

/** The serving end of a feed. */
public interface FeedSource {
    int NO_SITE = -1;

    /**
     * The next epochs, with only the sections that have one of the tags. If there are none within a heartbeat's time,
     * it returns an empty chunk through {@code after}.
     *
     * @param referencesFor the site at which {@link References} will be resolved, or {@link #NO_SITE}
     * @throws TercetException TRIMMED if epochs after {@code after} are gone for good; any other code makes the reader
     *     try again, perhaps elsewhere
     */
    Chunk read(long after, long tags, int referencesFor);

    /** How many epochs in a row, ending with this one, are known to hold nothing for any reader. */
    default long emptyEpochs(long through) {
        return 0;
    }
}
