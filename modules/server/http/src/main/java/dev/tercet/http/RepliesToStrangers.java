package dev.tercet.http;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The large replies that callers without a token have yet to read. Together they have one holder's share of the heap for
 * replies, and one address may have half of that.
 *
 * <p>When the share is full, the oldest reply is cut off. A monitor reads its scrape at once, so it always gets room.
 */
final class RepliesToStrangers {
    /** All of them are this one holder of a quota. */
    static final String HOLDER = "anonymous";

    private final Quota replies;
    private final Quota byAddress;
    private final SequencedSet<Unread> unread = new LinkedHashSet<>();
    private long unreadBytes;

    /** Closing it releases its room. */
    final class Unread implements AutoCloseable {
        private final long bytes;
        private final Runnable cutOff;
        private final List<Quota.Share> shares = new ArrayList<>();

        private Unread(long bytes, Runnable cutOff) {
            this.bytes = bytes;
            this.cutOff = cutOff;
        }

        @Override
        public void close() {
            synchronized (RepliesToStrangers.this) {
                shares.forEach(Quota.Share::close);
                unreadBytes -= unread.remove(this) ? bytes : 0;
            }
        }
    }

    RepliesToStrangers(Quota replies) {
        this.replies = replies;
        this.byAddress = new Quota("replies", replies.mostForOne());
    }

    /**
     * Fails with BUFFERS_FULL if the address has used its half, or if callers with tokens hold the room.
     *
     * @param cutOff closes the reply's connection
     */
    Unread begin(String address, long heapBytes, Runnable cutOff) {
        List<Unread> dropped = new ArrayList<>();
        try {
            return admit(address, new Unread(Math.min(heapBytes, byAddress.mostForOne()), cutOff), dropped);
        } finally {
            dropped.forEach(reply -> reply.cutOff.run());
        }
    }

    private synchronized Unread admit(String address, Unread reply, List<Unread> dropped) {
        byAddress.requireRoomOf(address, reply.bytes);
        while (!unread.isEmpty() && unreadBytes + reply.bytes > replies.mostForOne()) {
            dropped.add(unread.getFirst());
            dropped.getLast().close();
        }
        reply.shares.add(replies.take(HOLDER, reply.bytes));
        reply.shares.add(byAddress.take(address, reply.bytes));
        unread.add(reply);
        unreadBytes += reply.bytes;
        return reply;
    }
}
