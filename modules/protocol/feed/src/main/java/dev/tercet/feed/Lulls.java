package dev.tercet.feed;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.platform.Network;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The latest lulls of one lane that this node has heard of. A reader gets only its own classes, and cannot see for itself
 * that an epoch is wholly empty. If the lane's log is lost, this is all that shows which epochs had nothing to lose.
 */
public final class Lulls {
    /** @param emptyEpochs how many epochs in a row, ending with the chunk's last, are known to be wholly empty */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Piece(Chunk chunk, long emptyEpochs) {}

    private static final int KEPT = 64;

    private final Deque<Lull> latest = new ArrayDeque<>();
    private final Runnable onNews;

    Lulls(Runnable onNews) {
        this.onNews = onNews;
    }

    void note(long through, long emptyEpochs) {
        Lull last = latest.peekLast();
        if (emptyEpochs <= 0 || (last != null && through <= last.through())) {
            return;
        }
        long after = through - emptyEpochs;
        if (last != null && after <= last.through()) {
            after = Math.min(after, latest.removeLast().after());
        } else if (latest.size() == KEPT) {
            latest.removeFirst();
        }
        latest.addLast(new Lull(after, through));
        onNews.run();
    }

    List<Lull> all() {
        return List.copyOf(latest);
    }

    /** Those that end after the epoch, oldest first. */
    List<Lull> after(long epoch) {
        return latest.reversed().stream()
                .takeWhile(lull -> lull.through() > epoch)
                .toList()
                .reversed();
    }

    Piece passOnWith(Chunk chunk) {
        for (Lull lull : latest.reversed()) {
            if (lull.after() < chunk.through()) {
                return new Piece(chunk, lull.covers(chunk.through()) ? chunk.through() - lull.after() : 0);
            }
        }
        return new Piece(chunk, 0);
    }

    Network.Inbound<Chunk> learnFrom(Network.Inbound<Piece> pieces) {
        return new Network.Inbound<>() {
            @Override
            public Chunk next(long timeoutMillis) {
                Piece piece = pieces.next(timeoutMillis);
                note(piece.chunk.through(), piece.emptyEpochs);
                return piece.chunk;
            }

            @Override
            public void close() {
                pieces.close();
            }
        };
    }
}
