package dev.tercet.feed;

import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Fetches feeds from other sites once, for however many readers. It is only a cache: any node can stand in, and a
 * reader that is far from the others gets a window of its own.
 *
 * <p>A reader keeps its place for as long as its stream is open. While it catches up it may not read for a long time,
 * and be minutes of epochs from its neighbours, only because of what is buffered on the way to each.
 */
final class Gateway {
    private static final long READ_AHEAD_BYTES = 4 << 20;
    private static final long KEEP_BYTES = 24 << 20;
    private static final long KEEP_MILLIS = 15_000;
    private static final long NEARLY_THERE_MILLIS = 2_000;
    private static final long IDLE_MILLIS = 5_000;

    private final Feeds feeds;
    private final Scope scope;
    private final Scheduler scheduler;
    private final List<Window> windows = new ArrayList<>();

    Gateway(Feeds feeds, Scope scope) {
        this.feeds = feeds;
        this.scope = scope;
        this.scheduler = feeds.scheduler();
        scope.spawn("gateway", this::closeIdleWindows);
    }

    /** One stream's place in the windows. */
    final class Reader {
        private final Pull pull;
        private Window window;
        private long cursor;

        Reader(Pull pull) {
            this.pull = pull;
        }

        Chunk read(long after) {
            leave();
            cursor = after;
            window = windows.stream()
                    .filter(candidate -> candidate.covers(pull, after))
                    .max(Comparator.comparingLong(candidate -> candidate.buffer.through()))
                    .orElseGet(() -> new Window(pull, after));
            window.readers.add(this);
            return window.read(after);
        }

        void leave() {
            if (window != null) {
                window.readers.remove(this);
                window = null;
            }
        }
    }

    private void closeIdleWindows() {
        while (true) {
            scheduler.sleep(1_000);
            for (Window window : List.copyOf(windows)) {
                if (window.readers.isEmpty() && scheduler.monotonicMillis() - window.readMillis > IDLE_MILLIS) {
                    window.close();
                }
            }
        }
    }

    private final class Window {
        private final Pull pull;
        private final EpochBuffer buffer;
        private final Scope upstream = scope.child();
        private final Signal wasRead = new Signal(scheduler);
        private final List<Reader> readers = new ArrayList<>();
        private long furthestReader;
        private long agedMillis = scheduler.monotonicMillis();
        private long agedThrough;
        private long readMillis;
        private TercetException trimmed;

        Window(Pull pull, long after) {
            this.pull = pull;
            this.buffer = new EpochBuffer(scheduler, after);
            windows.add(this);
            upstream.spawn("fetch " + pull.feed(), () -> {
                trimmed = new Subscription(feeds, pull.feed(), pull.tags(), after, pull.role(), this::accept).run();
                close();
            });
        }

        boolean covers(Pull other, long after) {
            return pull.feed().equals(other.feed())
                    && pull.tags() == other.tags()
                    && pull.role() == other.role()
                    && after >= buffer.start()
                    && after <= buffer.through() + feeds.membership().record().epochs(NEARLY_THERE_MILLIS);
        }

        Chunk read(long after) {
            furthestReader = Math.max(furthestReader, after);
            readMillis = scheduler.monotonicMillis();
            wasRead.fire();
            Chunk chunk;
            try {
                chunk = buffer.read(after, Sections.ALL, FeedSource.NO_SITE);
            } catch (TercetException overtaken) {
                // Only this cache has dropped the epochs; the next read opens a window on them.
                return Chunk.empty(after);
            }
            if (trimmed != null && after == buffer.through()) {
                throw trimmed;
            }
            return chunk;
        }

        private void accept(Chunk chunk) {
            buffer.append(chunk);
            dropAged();
            buffer.shrink(KEEP_BYTES, furthestReader);
            wasRead.await(() -> buffer.bytesAfter(furthestReader) < READ_AHEAD_BYTES);
        }

        /** What was read stays a while for readers that are yet to come, and until those that are here have had it. */
        private void dropAged() {
            if (scheduler.monotonicMillis() - agedMillis >= KEEP_MILLIS) {
                buffer.dropThrough(
                        readers.stream().mapToLong(reader -> reader.cursor).reduce(agedThrough, Math::min));
                agedThrough = Math.min(furthestReader, buffer.through());
                agedMillis = scheduler.monotonicMillis();
            }
        }

        void close() {
            windows.remove(this);
            upstream.close();
        }
    }
}
