package dev.tercet.http;

/**
 * What clients together may hold of a node.
 *
 * @param batchBytes memory for the batches that are being read or saved
 * @param questions in progress, and as many again that wait for a stamp in the future
 * @param patienceMs how long a request's head may take, and how long a body or a reply may stall
 * @param frozenMs how long a watch stays silent before it says that T stands still
 */
public record Limits(int connections, long batchBytes, int questions, int watchers, long patienceMs, long frozenMs) {
    private static final long MIB = 1 << 20;

    /** The least memory still lets one token send the largest batch. */
    public static Limits forHeap(long heapBytes) {
        return new Limits(8_192, Math.clamp(heapBytes / 4, 64 * MIB, 1024 * MIB), 2_048, 1_024, 10_000, 2_000);
    }
}
