package dev.tercet.closing;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Holding;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Signal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A leader's messages to the other parts, for as long as they can need them. A team mate that has started again and needs
 * older ones makes the leader rewind, so the heap holds the same few rounds however many an epoch takes.
 */
final class Outbox implements AutoCloseable {
    /** A round is sent only after every part has sent the one before it, which shows that it has taken all earlier ones. */
    static final int KEPT_ROUNDS = 2;

    private final Signal changed;
    private final Counters counters;
    private final long heartbeatMillis;
    private final TreeMap<Round, List<byte[]>> rounds = new TreeMap<>();

    /** Every round after this one that has been sent is still here. */
    private Round floor;

    private boolean isClosed;

    Outbox(Platform platform, long start) {
        this.changed = new Signal(platform.scheduler());
        this.counters = platform.counters();
        this.heartbeatMillis = platform.tuning().feed().heartbeatMillis;
        this.floor = Round.lastOf(start);
    }

    /** @param bodies by receiver */
    void send(Round round, List<byte[]> bodies) {
        if (rounds.size() == KEPT_ROUNDS) {
            floor = rounds.pollFirstEntry().getKey();
        }
        rounds.put(round, bodies);
        counters.hold(
                Holding.ROUNDS,
                rounds.values().stream().mapToLong(Outbox::bytesOf).sum(),
                bytesOf(bodies));
        changed.fire();
    }

    boolean hasAllAfter(Round round) {
        return !isClosed && !round.isBefore(floor);
    }

    /** Streams one receiver's messages, and fails with NOT_READY once it cannot go on. */
    void stream(int receiver, Round after, Consumer<Listen.Letter> out) {
        for (Round sent = after; hasAllAfter(sent); ) {
            Map.Entry<Round, List<byte[]>> next = rounds.higherEntry(sent);
            if (next != null) {
                sent = next.getKey();
                out.accept(new Listen.Letter(sent, next.getValue().get(receiver)));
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

    private static long bytesOf(List<byte[]> bodies) {
        return bodies.stream().mapToLong(body -> body.length).sum();
    }

    private boolean awaitRoundAfter(Round round) {
        return changed.await(() -> isClosed || rounds.higherKey(round) != null, heartbeatMillis);
    }
}
