package dev.tercet.log;

import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Wire;

/**
 * An entry that has been confirmed, which the writer notes in the registry again and again. Bookies that have all gone
 * back to older disks agree with each other, but fall short of it.
 *
 * <p>It has a document of its own, so that writing it never defeats a takeover's claim. Whoever wrote it, it stays true.
 */
record Bookmark(long ledger, long entry) {
    private static final Bookmark NONE = new Bookmark(-1, -1);

    static String key(String log) {
        return log + "-bookmark";
    }

    static Bookmark of(Registry.Document document) {
        return document.version() == Registry.ABSENT ? NONE : Wire.decode(document.bytes(), Bookmark.class);
    }

    /** The last entry of the segment that is known to have been confirmed, or -1. */
    long entryIn(Segment segment) {
        return segment.ledger() == ledger ? entry : -1;
    }

    /** Moves one log's bookmark. */
    static final class Keeper {
        private final Platform platform;
        private final String key;
        private Bookmark written = NONE;
        private int version;

        Keeper(Platform platform, String log, int version) {
            this.platform = platform;
            this.key = key(log);
            this.version = version;
        }

        /** If another write has come first, it only learns the version for the next call. */
        void moveTo(Segment confirmed) {
            Bookmark next = new Bookmark(confirmed.ledger(), confirmed.last());
            if (confirmed.last() == 0 || next.equals(written)) {
                return;
            }
            if (platform.scheduler().await(platform.registry().write(key, Wire.encode(next), version))) {
                written = next;
                version++;
            } else {
                version = platform.scheduler()
                        .await(platform.registry().read(key))
                        .version();
            }
        }
    }
}
