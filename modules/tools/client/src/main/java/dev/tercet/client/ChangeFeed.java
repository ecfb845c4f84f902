package dev.tercet.client;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives a sink every subscriber's counts once, and then in each round those that have changed. A round lists whoever
 * has changed at all since the last whole one, so it also puts right what a round that was cut short has left behind.
 */
public final class ChangeFeed {
    private final Shares shares;

    /** @param shares a client for each share of the subscribers; they are read side by side */
    public ChangeFeed(List<TercetClient> shares) {
        this.shares = new Shares(List.copyOf(shares));
    }

    /** Where the next round can end. A restored cluster takes no other stamp, not even that of its own count. */
    public static long nextWatermark(TercetClient client) {
        return client.changes(0, 1, null, Moment.LATEST).watermark();
    }

    /**
     * Everybody who has a contact at the watermark.
     *
     * @param sink takes rows of subscriber, triangles and contacts, from several threads at once
     */
    public void snapshot(long watermark, Consumer<long[][]> sink) {
        changes(0, watermark, sink);
    }

    /** Those who have changed, with zeros for those who have left. Fails with HISTORY_GONE if {@code since} is too old, or another cluster's. */
    public void changes(long since, long watermark, Consumer<long[][]> sink) {
        shares.read(
                (client, cursor) -> client.changes(since, Answers.MAX_EXPORT_ROWS, cursor, Moment.asOf(watermark)),
                sink);
    }
}
