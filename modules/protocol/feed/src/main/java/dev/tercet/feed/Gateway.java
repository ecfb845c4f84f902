package dev.tercet.feed;

import dev.tercet.cluster.ClusterState;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.FeedTuning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches feeds from other sites once, for however many readers. It is only a cache: any node can stand in, and a
 * reader that is far from the others gets a window of its own.
 *
 * <p>A reader keeps its place for as long as its stream is open. During a catch-up, the buffers on the way to a reader
 * can hold minutes of epochs, so a healthy reader may ask for nothing for a long time.
 */
final class Gateway {
    private final Feeds feeds;
    private final Platform platform;
    private final ClusterState state;
    private final Scheduler scheduler;
    private final FeedTuning tuning;
    private final List<Window> windows = new ArrayList<>();

    Gateway(Platform platform, ClusterState state, Feeds feeds) {
        this.platform = platform;
        this.state = state;
        this.feeds = feeds;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().feed();
        platform.scope().spawn("gateway", this::closeIdleWindows);
    }

    /** One stream's place in the windows. */
    final class Reader {
        private final Want want;
        private @Nullable Window window;
        private long cursor;

        Reader(Pull pull) {
            this.want = Want.toServe(pull);
        }

        Chunk read(long after) {
            leave();
            cursor = after;
            window = windowFor(want, after);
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

    void forget(FeedId feed) {
        List.copyOf(windows).stream()
                .filter(window -> window.want.feed().equals(feed))
                .forEach(Window::close);
    }

    /** Of those that cover the epoch, the one that has got furthest. */
    private Window windowFor(Want want, long after) {
        Window best = null;
        for (Window candidate : windows) {
            if (candidate.covers(want, after) && (best == null || candidate.buffer.through() > best.buffer.through())) {
                best = candidate;
            }
        }
        return best == null ? new Window(want, after) : best;
    }

    private void closeIdleWindows() {
        while (true) {
            scheduler.sleep(tuning.idleFetchMillis / 5);
            for (Window window : List.copyOf(windows)) {
                if (window.readers.isEmpty()
                        && scheduler.monotonicMillis() - window.readMillis > tuning.idleFetchMillis) {
                    window.close();
                }
            }
        }
    }

    private final class Window {
        private final Want want;
        private final EpochBuffer buffer;
        private final Scope upstream = platform.scope().child();
        private final Signal wasRead = new Signal(scheduler);
        private final List<Reader> readers = new ArrayList<>();
        private long furthestReader;
        private long agedMillis = scheduler.monotonicMillis();
        private long agedThrough;
        private long readMillis;
        private @Nullable TercetException trimmed;

        Window(Want want, long after) {
            this.want = want;
            this.buffer = new EpochBuffer(platform, after);
            windows.add(this);
            upstream.spawn("fetch " + want.feed(), () -> {
                trimmed = feeds.subscribe(want, after, this::accept).run();
                close();
            });
        }

        boolean covers(Want other, long after) {
            return want.equals(other)
                    && after >= buffer.start()
                    && after <= buffer.through() + state.record().epochs(tuning.joinAheadMillis);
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
            buffer.shrink(tuning.cacheBytes, furthestReader);
            wasRead.await(() -> buffer.bytesAfter(furthestReader) < 2 * tuning.readAheadBytes);
        }

        /** Epochs stay cached for a while, for readers that connect later, and until all present readers have them. */
        private void dropAged() {
            if (scheduler.monotonicMillis() - agedMillis >= tuning.cacheMillis) {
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
