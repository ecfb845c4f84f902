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
    private static final Deque<Ring> IDLE = new ConcurrentLinkedDeque<>();

    static final boolean ARE_ALLOWED = openFirst();

    private Rings() {}

    /** See {@link Disk#tryRead}. */
    static BitSet read(List<Disk.Block> blocks, ToIntFunction<Disk.File> descriptors) {
        BitSet done = new BitSet(blocks.size());
        Ring idle = IDLE.poll();
        Ring ring = idle == null && ARE_ALLOWED ? Ring.open() : idle;
        if (ring == null) {
            return done;
        }
        for (int start = 0; start < blocks.size(); start += Ring.DEPTH) {
            for (int i = start; i < Math.min(blocks.size(), start + Ring.DEPTH); i++) {
                Disk.Block block = blocks.get(i);
                int descriptor = descriptors.applyAsInt(block.file());
                if (descriptor != NO_DESCRIPTOR && block.into().isNative() && block.offset() >= 0) {
                    ring.add(descriptor, block.offset(), block.into(), i);
                }
            }
            ring.finish(done);
        }
        IDLE.push(ring);
        return done;
    }

    private static boolean openFirst() {
        Ring ring = Ring.open();
        if (ring == null) {
            LOG.warn("io_uring is not available, so a graph that is larger than memory will be much slower");
            return false;
        }
        IDLE.push(ring);
        return true;
    }
}
