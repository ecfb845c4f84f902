package dev.tercet.closing;

import dev.tercet.model.Part;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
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

    /**
     * The leader that an exchange works for.
     *
     * @param position gives the last epoch that it has completed
     * @param dispute is told if two leaders of another part have sent messages with different effects
     */
    record Owner(Part part, String node, LongSupplier position, Consumer<String> dispute) {}

    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final int index;
    private final Outbox outbox;
    private final Inbox inbox;
    private final Signal changed;
    private final Scope scope;
    private double usualWaitMillis;

    Exchange(Platform platform, Network network, Scope parent, Owner owner, Team team) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().closing();
        this.index = owner.part.index();
        this.changed = new Signal(platform.scheduler());
        KeptLetters kept = new KeptLetters(platform);
        this.outbox = new Outbox(platform, kept, owner.position.getAsLong());
        this.scope = parent.child();
        this.inbox = new Inbox(platform, network, scope, owner, team.parts(), kept, changed);
        inbox.listenTo(team);
    }

    Outbox outbox() {
        return outbox;
    }

    /** Any task may call this, in the middle of an epoch too. */
    void listenTo(Team team) {
        inbox.listenTo(team);
    }

    /**
     * Sends one message to each part, and returns one from each, from whichever of its leaders was first.
     *
     * @param haveSameEffect is asked, offloaded, about two messages of this round from one part whose bytes differ
     */
    List<byte[]> swap(Round round, List<byte[]> bodies, BiPredicate<byte[], byte[]> haveSameEffect) {
        outbox.send(round, bodies);
        awaitRound();
        if (scope.isClosed()) {
            throw new Abandoned();
        }
        return inbox.take(round, bodies.get(index), haveSameEffect);
    }

    /** Its patience grows where rounds are long or parts uneven, since a spare would then only add to the load. */
    private void awaitRound() {
        long beganMillis = scheduler.monotonicMillis();
        long patienceMillis = tuning.overdueMillis + (long) (tuning.overdueFactor * usualWaitMillis);
        while (!changed.await(() -> scope.isClosed() || inbox.hasRound(), patienceMillis)) {
            inbox.callSpares();
        }
        long waitedMillis = Math.min(scheduler.monotonicMillis() - beganMillis, patienceMillis);
        usualWaitMillis += (waitedMillis - usualWaitMillis) / tuning.usualRounds;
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
