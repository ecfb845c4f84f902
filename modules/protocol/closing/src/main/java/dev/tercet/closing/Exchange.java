package dev.tercet.closing;

import dev.tercet.model.Part;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import java.util.List;
import java.util.function.LongSupplier;

/** The messages between one leader and the rest of its team, from one start until it stops or rewinds. */
final class Exchange implements AutoCloseable {
    /** Thrown where a leader waits for messages that it no longer wants. */
    static final class Abandoned extends RuntimeException {
        private static final long serialVersionUID = 1;

        Abandoned() {
            super(null, null, false, false);
        }
    }

    private final int index;
    private final Outbox outbox;
    private final Inbox inbox;
    private final Signal changed;
    private final Scope scope;

    Exchange(Platform platform, Network network, Scope parent, Part part, List<String> team, LongSupplier position) {
        this.index = part.index();
        this.changed = new Signal(platform.scheduler());
        this.outbox = new Outbox(platform, position.getAsLong());
        this.inbox = new Inbox(platform, network, part, team, position, changed);
        this.scope = parent.child();
        inbox.start(scope);
    }

    Outbox outbox() {
        return outbox;
    }

    /** Sends one message to each part, and returns one from each. */
    List<byte[]> swap(Round round, List<byte[]> bodies) {
        outbox.send(round, bodies);
        changed.await(() -> scope.isClosed() || inbox.hasRound());
        if (scope.isClosed()) {
            throw new Abandoned();
        }
        return inbox.take(round, bodies.get(index));
    }

    boolean isOpen() {
        return !scope.isClosed();
    }

    /** Any task may call this. The leader stops at its next wait, and never in the middle of a change. */
    @Override
    public void close() {
        scope.close();
        outbox.close();
        changed.fire();
    }
}
