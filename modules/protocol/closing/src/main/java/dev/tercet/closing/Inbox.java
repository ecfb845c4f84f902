package dev.tercet.closing;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.ClosingTuning;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Collects a leader's messages from the leaders of the duty's other parts, over one stream from each. */
final class Inbox {
    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Network network;
    private final Part part;
    private final List<String> team;
    private final LongSupplier position;
    private final Signal roundComplete;
    private final Signal taken;
    private final List<Queue<Listen.Letter>> bySender;

    /**
     * @param team the leaders' nodes, by part
     * @param position gives the last epoch that this leader has completed
     * @param roundComplete is fired when {@link #hasRound} may have become true
     */
    Inbox(
            Platform platform,
            Network network,
            Part part,
            List<String> team,
            LongSupplier position,
            Signal roundComplete) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().closing();
        this.network = network;
        this.part = part;
        this.team = team;
        this.position = position;
        this.roundComplete = roundComplete;
        this.taken = new Signal(scheduler);
        this.bySender =
                team.stream().<Queue<Listen.Letter>>map(_ -> new ArrayDeque<>()).toList();
    }

    void start(Scope scope) {
        others().forEach(sender -> scope.spawn("listen to part " + sender, () -> keepListening(sender)));
    }

    /** Whether every other part has sent a message that was not taken yet. */
    boolean hasRound() {
        for (int sender = 0; sender < team.size(); sender++) {
            if (sender != part.index() && bySender.get(sender).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Returns the round's messages by sender, with the given one in this part's own place. */
    List<byte[]> take(Round round, byte[] own) {
        List<byte[]> bodies = new ArrayList<>(team.size());
        for (int sender = 0; sender < team.size(); sender++) {
            Listen.Letter letter = sender == part.index()
                    ? new Listen.Letter(round, own)
                    : bySender.get(sender).remove();
            if (!round.equals(letter.round())) {
                throw new TercetException(
                        ErrorCode.NOT_READY, team.get(sender) + " sent " + letter.round() + " instead of " + round);
            }
            bodies.add(letter.body());
        }
        taken.fire();
        return bodies;
    }

    private void keepListening(int sender) {
        // It grows, so that a message which takes long to arrive is not given up for ever.
        Backoff silence = new Backoff(scheduler, tuning.silenceMillis, tuning.maxSilenceMillis);
        Round heard = Round.lastOf(position.getAsLong());
        while (true) {
            // Epochs without work have no messages, and must not be asked for again.
            Round completed = Round.lastOf(position.getAsLong());
            heard = heard.isBefore(completed) ? completed : heard;
            Listen listen = new Listen(new Part(part.duty(), sender), part.index(), team.get(part.index()), heard);
            try (Network.Inbound<Listen.Letter> stream = network.open(team.get(sender), Listen.RPC, listen)) {
                while (true) {
                    Listen.Letter letter = stream.next(silence.millis());
                    Round round = letter.round();
                    if (round != null) {
                        silence.reset();
                        heard = round;
                        deliver(sender, letter);
                    }
                }
            } catch (TercetException broken) {
                if (broken.code() == ErrorCode.NO_REPLY) {
                    silence.fail();
                }
                scheduler.sleep(tuning.reconnectMillis);
            }
        }
    }

    /** A sender runs further ahead only if it has another leader of this part in its team. */
    private void deliver(int sender, Listen.Letter letter) {
        Queue<Listen.Letter> queue = bySender.get(sender);
        taken.await(() -> queue.size() < Outbox.KEPT_ROUNDS);
        queue.add(letter);
        if (hasRound()) {
            roundComplete.fire();
        }
    }

    private IntStream others() {
        return IntStream.range(0, team.size()).filter(sender -> sender != part.index());
    }
}
