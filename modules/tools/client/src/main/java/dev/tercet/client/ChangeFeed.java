package dev.tercet.client;

import dev.tercet.api.Answers;
import dev.tercet.api.FeedPosition;
import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

    /** Where the next round can end. */
    public static FeedPosition nextPosition(TercetClient client) {
        return positionOf(client.changes(null, 1, null, Moment.LATEST));
    }

    private static FeedPosition positionOf(Answers.ExportPage page) {
        FeedPosition position = page.position();
        if (position == null) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "this node gives no positions; upgrade the nodes before the feed's readers");
        }
        return position;
    }

    /**
     * Everybody who has a contact at the round's end.
     *
     * @param sink takes rows of subscriber, triangles and contacts, from several threads at once
     */
    public void snapshot(FeedPosition end, Consumer<long[][]> sink) {
        changes(null, end, sink);
    }

    /**
     * Those who have changed, with zeros for those who have left. Fails with HISTORY_GONE if {@code since} is too old,
     * or if either position is another cluster's.
     *
     * @param since null for a snapshot
     */
    public void changes(@Nullable FeedPosition since, FeedPosition end, Consumer<long[][]> sink) {
        shares.read((client, cursor) -> page(client, since, end, cursor), sink);
    }

    private static Answers.ExportPage page(
            TercetClient client, @Nullable FeedPosition since, FeedPosition end, String cursor) {
        Answers.ExportPage page = client.changes(since, Answers.MAX_EXPORT_ROWS, cursor, Moment.asOf(end.watermark()));
        if (!end.equals(positionOf(page))) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE,
                    "another cluster now answers at this address, so start from a new snapshot");
        }
        return page;
    }
}
