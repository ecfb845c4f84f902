package dev.tercet.closing;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A leader's latest messages to the other parts. The faster leader of each needs only the last two rounds, and a slower
 * or a new one those of the last moments. If a part has no leader that can do with these, this one rewinds. So the heap
 * holds the same however many rounds an epoch takes.
 */
final class Outbox implements AutoCloseable {
    /** A round is sent only after every part has sent the one before it, which shows that it has taken all earlier ones. */
    static final int LEAST_KEPT_ROUNDS = 2;

    private record Sent(List<byte[]> bodies, long bytes, long atMillis) {}

    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Signal changed;
    private final KeptLetters kept;
    private final long heartbeatMillis;
    private final TreeMap<Round, Sent> rounds = new TreeMap<>();

    /** Every round after this one that has been sent is still here. */
    private Round floor;

    private long bytes;
    private boolean isClosed;

    Outbox(Platform platform, KeptLetters kept, long start) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().closing();
        this.changed = new Signal(platform.scheduler());
        this.kept = kept;
        this.heartbeatMillis = platform.tuning().feed().heartbeatMillis;
        this.floor = Round.lastOf(start);
    }

    /** @param bodies by receiver */
    void send(Round round, List<byte[]> bodies) {
        long now = scheduler.monotonicMillis();
        Sent sent = new Sent(
                bodies, bodies.stream().mapToLong(KeptLetters::heapBytes).sum(), now);
        rounds.put(round, sent);
        bytes += sent.bytes;
        while (rounds.size() > LEAST_KEPT_ROUNDS
                && (bytes > kept.mostBytes
                        || now - rounds.firstEntry().getValue().atMillis > tuning.keptLetterMillis)) {
            floor = rounds.firstKey();
            bytes -= rounds.pollFirstEntry().getValue().bytes;
        }
        kept.noteSent(bytes, sent.bytes);
        changed.fire();
    }

    boolean hasAllAfter(Round round) {
        return !isClosed && !round.isBefore(floor);
    }

    /** Streams one receiver's messages, and fails with NOT_READY once it cannot go on. */
    void stream(int receiver, Round after, Consumer<Listen.Letter> out) {
        for (Round sent = after; hasAllAfter(sent); ) {
            Map.Entry<Round, Sent> next = rounds.higherEntry(sent);
            if (next != null) {
                sent = next.getKey();
                out.accept(new Listen.Letter(sent, next.getValue().bodies.get(receiver)));
            } else if (!awaitRoundAfter(sent)) {
                out.accept(Listen.Letter.HEARTBEAT);
            }
        }
        throw new TercetException(ErrorCode.NOT_READY, "the leader has stopped, or no longer has those messages");
    }

    @Override
    public void close() {
        isClosed = true;
        rounds.clear();
        changed.fire();
    }

    private boolean awaitRoundAfter(Round round) {
        return changed.await(() -> isClosed || rounds.higherKey(round) != null, heartbeatMillis);
    }
}
