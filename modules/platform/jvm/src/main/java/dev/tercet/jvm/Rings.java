package dev.tercet.jvm;

import dev.tercet.platform.Disk;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process's rings: as many as have ever been in use at once. Thread-safe. */
final class Rings {
    static final int NO_DESCRIPTOR = -1;

    private static final Logger LOG = LoggerFactory.getLogger(Rings.class);
    private static final Deque<Spans> IDLE = new ConcurrentLinkedDeque<>();

    static final boolean ARE_ALLOWED = openFirst();

    private Rings() {}

    /** See {@link Disk#tryRead}. */
    static BitSet read(List<Disk.Block> blocks, ToIntFunction<Disk.File> descriptors, boolean hasDevice) {
        Spans spans = IDLE.poll();
        if (spans == null) {
            Ring ring = ARE_ALLOWED ? Ring.open() : null;
            if (ring == null) {
                return new BitSet();
            }
            spans = new Spans(ring);
        }
        BitSet done = spans.read(blocks, descriptors, hasDevice);
        IDLE.push(spans);
        return done;
    }

    private static boolean openFirst() {
        Ring ring = Ring.open();
        if (ring == null) {
            LOG.warn("io_uring is not available, so a graph that is larger than memory will be much slower");
            return false;
        }
        IDLE.push(new Spans(ring));
        return true;
    }
}
