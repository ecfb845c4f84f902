package dev.tercet.jvm.calls;

import java.util.HashMap;
import java.util.Map;

/**
 * The heap that a node gives to requests, from their first byte until their handlers end, and to their replies until
 * those are sent. No connection may hold more than is left free, so a greedy one leaves room for the others.
 * A peer's connections together may hold only as much as two could. Nobody waits for room. Thread-safe.
 */
final class RequestRoom {
    private final long all;
    private final Map<String, Long> heldByPeer = new HashMap<>();
    private long free;

    RequestRoom(long bytes) {
        this.all = bytes;
        this.free = bytes;
    }

    /** A larger reply counts only for this much, so that a patch of a very large epoch can still be sent. */
    long mostForAReply() {
        return all / 4;
    }

    /** What one connection holds. */
    final class Share {
        private final String peer;
        private long held;

        Share(String peer) {
            this.peer = peer;
        }

        boolean tryTake(long bytes) {
            synchronized (RequestRoom.this) {
                if (held + bytes > free - bytes || heldByPeer.getOrDefault(peer, 0L) + bytes > 3 * (free - bytes)) {
                    return false;
                }
                add(bytes);
                return true;
            }
        }

        void giveBack(long bytes) {
            synchronized (RequestRoom.this) {
                add(-bytes);
            }
        }

        private void add(long bytes) {
            held += bytes;
            free -= bytes;
            heldByPeer.merge(peer, bytes, Long::sum);
        }
    }
}
