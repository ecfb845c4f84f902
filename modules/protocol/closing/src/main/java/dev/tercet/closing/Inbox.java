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
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Collects a leader's messages from the duty's other parts, over one stream from each of their leaders. The first copy
 * of a message is used, and the {@link Referee} gets the second. A part that is overdue has its spare <i>called</i>.
 */
final class Inbox {
    /** One of the other parts. */
    private final class Sender {
        final int index;
        final Queue<Referee.Copy> queue = new ArrayDeque<>();
        final Map<String, Scope> streams = new TreeMap<>();
        Round heard = Round.lastOf(owner.position().getAsLong());
        long calledUntilMillis = Long.MIN_VALUE;

        Sender(int index) {
            this.index = index;
        }
    }

    private final Scheduler scheduler;
    private final ClosingTuning tuning;
    private final Network network;
    private final Scope scope;
    private final Exchange.Owner owner;
    private final Signal roundComplete;
    private final Signal taken;
    private final Referee referee;
    private final List<Sender> senders;

    /** The senders whose queues are empty. */
    private int lacking;

    private Team team = Team.NOBODY;

    /** @param roundComplete is fired when {@link #hasRound} has become true */
    Inbox(
            Platform platform,
            Network network,
            Scope scope,
            Exchange.Owner owner,
            int parts,
            KeptLetters kept,
            Signal roundComplete) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().closing();
        this.network = network;
        this.scope = scope;
        this.owner = owner;
        this.roundComplete = roundComplete;
        this.taken = new Signal(scheduler);
        this.referee = new Referee(platform, kept, taken, owner.dispute());
        this.senders = IntStream.range(0, parts)
                .filter(index -> index != owner.part().index())
                .mapToObj(Sender::new)
                .toList();
        this.lacking = senders.size();
    }

    void listenTo(Team members) {
        team = members;
        for (Sender sender : senders) {
            List<String> nodes = isCalled(sender)
                    ? Stream.concat(team.of(sender.index).stream(), team.spares().get(sender.index).stream())
                            .toList()
                    : team.of(sender.index);
            sender.streams.forEach((node, stream) -> {
                if (!nodes.contains(node)) {
                    stream.close();
                }
            });
            sender.streams.keySet().retainAll(nodes);
            for (String node : nodes) {
                if (!sender.streams.containsKey(node)) {
                    Scope stream = scope.child();
                    sender.streams.put(node, stream);
                    stream.spawn("listen to part " + sender.index, () -> keepListening(sender, node));
                }
            }
        }
    }

    /** Listens to the spares of the parts that it lacks, which asks them to join. If it lacks many, no one machine is the cause. */
    void callSpares() {
        if (lacking <= Math.max(tuning.leastCalledParts, senders.size() / tuning.partsPerCall)) {
            long untilMillis = scheduler.monotonicMillis() + tuning.callMillis;
            senders.stream()
                    .filter(sender -> sender.queue.isEmpty())
                    .forEach(sender -> sender.calledUntilMillis = untilMillis);
            listenTo(team);
        }
    }

    private boolean isCalled(Sender sender) {
        return scheduler.monotonicMillis() < sender.calledUntilMillis;
    }

    /** Whether every other part has sent a message that was not taken yet. */
    boolean hasRound() {
        return lacking == 0;
    }

    /** Returns the round's messages by sender, with the given one in this part's own place. */
    List<byte[]> take(Round round, byte[] own, BiPredicate<byte[], byte[]> haveSameEffect) {
        List<byte[]> bodies = new ArrayList<>(senders.size() + 1);
        for (Sender sender : senders) {
            Referee.Copy copy = sender.queue.remove();
            lacking += sender.queue.isEmpty() ? 1 : 0;
            if (!round.equals(copy.round)) {
                throw new TercetException(
                        ErrorCode.NOT_READY, copy.node + " sent " + copy.round + " instead of " + round);
            }
            bodies.add(copy.use(haveSameEffect));
        }
        bodies.add(owner.part().index(), own);
        taken.fire();
        return bodies;
    }

    private void keepListening(Sender sender, String node) {
        // It grows, so that a message which takes long to arrive is not given up for ever.
        Backoff silence = new Backoff(scheduler, tuning.silenceMillis, tuning.maxSilenceMillis);
        while (true) {
            // Epochs without work have no messages, and must not be asked for again.
            Round completed = Round.lastOf(owner.position().getAsLong());
            Listen listen = new Listen(
                    new Part(owner.part().duty(), sender.index),
                    owner.part().index(),
                    owner.node(),
                    sender.heard.isBefore(completed) ? completed : sender.heard,
                    isCalled(sender)
                            && sender.queue.isEmpty()
                            && team.spares().get(sender.index).contains(node));
            try (Network.Inbound<Listen.Letter> stream = network.open(node, Listen.RPC, listen)) {
                while (true) {
                    Listen.Letter letter = stream.next(silence.millis());
                    Round round = letter.round();
                    if (round != null) {
                        silence.reset();
                        deliver(sender, new Referee.Copy(sender.index, round, node, letter.body()));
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

    /** Each stream begins at or before the newest message that has come, and has no gaps. So neither has the queue. */
    private void deliver(Sender sender, Referee.Copy copy) {
        // A sender runs further ahead only if this part has a faster leader.
        taken.await(() -> sender.queue.size() < Outbox.LEAST_KEPT_ROUNDS || !sender.heard.isBefore(copy.round));
        if (!sender.heard.isBefore(copy.round)) {
            referee.compare(copy);
            return;
        }
        sender.heard = copy.round;
        lacking -= sender.queue.isEmpty() ? 1 : 0;
        sender.queue.add(copy);
        if (sender.streams.size() > 1) {
            referee.keep(copy);
        }
        if (hasRound()) {
            roundComplete.fire();
        }
    }
}
