package dev.tercet.jvm;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One io_uring, which gives the device a whole batch of reads with one system call. For one thread at a time. The
 * constants are those of {@code linux/io_uring.h}.
 */
final class Ring {
    static final int DEPTH = 256;

    private static final int PARAMETER_BYTES = 120;
    private static final int FEATURES_AT = 20;
    /** IORING_FEAT_SINGLE_MMAP, and IORING_FEAT_RW_CUR_POS, which came with Linux 5.6. */
    private static final int NEEDED_FEATURES = 1 | 8;

    private static final long IORING_OFF_SQES = 0x1000_0000L;
    private static final byte IORING_OP_READV = 1;
    private static final long REQUEST_BYTES = 64;
    private static final long COMPLETION_BYTES = 16;
    private static final int COMPLETIONS = 2 * DEPTH;
    private static final VarHandle COUNTER = JAVA_INT.varHandle();

    private final int descriptor;
    private final MemorySegment queues;
    private final MemorySegment requests;
    private final long submittedAt;
    private final long indexesAt;
    private final long reapedAt;
    private final long completedAt;
    private final long completionsAt;
    /** Both queues count the requests of all earlier batches. */
    private int earlier;

    private int added;

    private Ring(int descriptor, MemorySegment parameters) {
        this.descriptor = descriptor;
        // From io_uring_params: sq_off.tail, sq_off.array, cq_off.head, cq_off.tail and cq_off.cqes.
        submittedAt = parameters.get(JAVA_INT, 44);
        indexesAt = parameters.get(JAVA_INT, 64);
        reapedAt = parameters.get(JAVA_INT, 80);
        completedAt = parameters.get(JAVA_INT, 84);
        completionsAt = parameters.get(JAVA_INT, 100);
        queues = map(
                0, Math.max(indexesAt + (long) Integer.BYTES * DEPTH, completionsAt + COMPLETION_BYTES * COMPLETIONS));
        requests = map(IORING_OFF_SQES, REQUEST_BYTES * DEPTH);
    }

    /** Null if the system has no io_uring, or does not allow it. A ring lasts as long as the process. */
    static @Nullable Ring open() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment parameters = arena.allocate(PARAMETER_BYTES, Long.BYTES);
            int descriptor = Linux.IS_KNOWN ? Linux.setUpRing(DEPTH, parameters.address()) : -1;
            if (descriptor < 0) {
                return null;
            }
            if ((parameters.get(JAVA_INT, FEATURES_AT) & NEEDED_FEATURES) == NEEDED_FEATURES) {
                Ring ring = new Ring(descriptor, parameters);
                if (ring.queues.address() != -1 && ring.requests.address() != -1) {
                    return ring;
                }
            }
            Linux.close(descriptor);
            return null;
        }
    }

    /** Takes the same as {@link Linux#read}, at most {@link #DEPTH} times before each {@link #finish}. */
    void add(int file, long offset, long pieces, int count) {
        // From io_uring_sqe: opcode, fd, off, addr, len and user_data.
        long request = REQUEST_BYTES * added;
        requests.set(JAVA_BYTE, request, IORING_OP_READV);
        requests.set(JAVA_INT, request + 4, file);
        requests.set(JAVA_LONG, request + 8, offset);
        requests.set(JAVA_LONG, request + 16, pieces);
        requests.set(JAVA_INT, request + 24, count);
        requests.set(JAVA_LONG, request + 32, added);
        queues.set(JAVA_INT, indexesAt + (long) Integer.BYTES * (earlier + added & DEPTH - 1), added);
        added++;
    }

    /** Returns once no read is in flight. Sets how many bytes each got, in their order. It is negative for a failure. */
    void finish(int[] results) {
        Arrays.fill(results, 0, added, -1);
        COUNTER.setRelease(queues, submittedAt, earlier + added);
        for (int unsubmitted = added; (int) COUNTER.getAcquire(queues, completedAt) != earlier + added; ) {
            int taken = Linux.enterRing(descriptor, unsubmitted, added);
            if (taken < 0) {
                // The kernel looks at the queue only during the call, so what it has not taken can be withdrawn.
                added -= unsubmitted;
                COUNTER.setRelease(queues, submittedAt, earlier + added);
            }
            unsubmitted = taken < 0 ? 0 : unsubmitted - taken;
        }
        for (; added > 0; added--) {
            // From io_uring_cqe: user_data and res.
            long completion = completionsAt + COMPLETION_BYTES * (earlier++ & COMPLETIONS - 1);
            results[(int) queues.get(JAVA_LONG, completion)] = queues.get(JAVA_INT, completion + 8);
        }
        COUNTER.setRelease(queues, reapedAt, earlier);
    }

    @SuppressWarnings("restricted")
    private MemorySegment map(long offset, long bytes) {
        return MemorySegment.ofAddress(Linux.map(descriptor, offset, bytes)).reinterpret(bytes);
    }
}
