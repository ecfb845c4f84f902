package dev.tercet.closing;

import dev.tercet.platform.Counters;
import dev.tercet.platform.Holding;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.ClosingTuning;

/** The heap that one leader's messages take: those in its {@link Outbox} and those that its {@link Referee} keeps, together. */
final class KeptLetters {
    /** What the heap needs for a message, besides its content. */
    private static final int OVERHEAD_BYTES = 32;

    /** Each of the two may keep this much. */
    final long mostBytes;

    private final Counters counters;
    private long sentBytes;
    private long receivedBytes;

    KeptLetters(Platform platform) {
        this.counters = platform.counters();
        ClosingTuning tuning = platform.tuning().closing();
        this.mostBytes = Math.clamp(
                platform.heapBytes() / tuning.keptLetterDivisor, tuning.keptLetterBytes, tuning.mostKeptLetterBytes);
    }

    static long heapBytes(byte[] body) {
        return (long) OVERHEAD_BYTES + body.length;
    }

    void noteSent(long allBytes, long newestBytes) {
        sentBytes = allBytes;
        counters.hold(Holding.ROUNDS, sentBytes + receivedBytes, newestBytes);
    }

    void noteReceived(long allBytes, long newestBytes) {
        receivedBytes = allBytes;
        counters.hold(Holding.ROUNDS, sentBytes + receivedBytes, newestBytes);
    }
}
