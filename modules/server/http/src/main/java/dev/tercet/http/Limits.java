package dev.tercet.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * What clients may hold of a node.
 *
 * @param batchBytes memory for the batches that are being read or saved
 * @param questions in progress; there is room for as many again that wait for a stamp in the future
 * @param searches rings, surges and listings of triangles that are running or waiting for their turn
 * @param auditBytesPerDay see {@link AuditQuota}
 * @param timeoutMs how long a request's head may take, and how long a body or a reply may stall
 * @param frozenMs how long a watch stays silent before it says that T stands still
 */
public record Limits(
        int connections,
        long batchBytes,
        int questions,
        int searches,
        int watchers,
        long auditBytesPerDay,
        long timeoutMs,
        long frozenMs) {
    private static final long MIB = 1 << 20;
    /** A connection may hold a 32 kB head as text and a 64 kB network buffer. This keeps them within half the heap. */
    private static final long HEAP_BYTES_PER_CONNECTION = 256 << 10;

    /** Memory for the answers that clients have yet to read. */
    long replyBytes() {
        return batchBytes / 2;
    }

    /** The limits for this process, given the heap that it may use. */
    public static Limits forHeap(long heapBytes) {
        return of(
                heapBytes,
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        ? unix.getMaxFileDescriptorCount()
                        : Long.MAX_VALUE);
    }

    /**
     * Clients get a quarter of the file descriptors, so that they cannot starve the node's own files and links. The
     * least memory for batches still lets one token send the largest batch.
     */
    static Limits of(long heapBytes, long descriptors) {
        int connections =
                (int) Math.min(descriptors / 4, Math.clamp(heapBytes / HEAP_BYTES_PER_CONNECTION, 2_048, 8_192));
        long batchBytes = Math.clamp(heapBytes / 4, 64 * MIB, 1024 * MIB);
        return new Limits(connections, batchBytes, 2_048, 512, 1_024, 64 * MIB, 10_000, 2_000);
    }
}
