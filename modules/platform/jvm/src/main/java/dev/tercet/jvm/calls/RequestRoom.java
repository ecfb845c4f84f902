package dev.tercet.jvm.calls;

/**
 * The heap that a node gives to requests, from their first byte until their handlers end, and to their replies until
 * those are sent. No connection may hold more than is left free, so a greedy one leaves room for the others.
 * Nobody waits for room. Thread-safe.
 */
final class RequestRoom {
    private final long all;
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
        private long held;

        boolean tryTake(long bytes) {
            synchronized (RequestRoom.this) {
                if (held + bytes > free - bytes) {
                    return false;
                }
                held += bytes;
                free -= bytes;
                return true;
            }
        }

        void giveBack(long bytes) {
            synchronized (RequestRoom.this) {
                held -= bytes;
                free += bytes;
            }
        }
    }
}
