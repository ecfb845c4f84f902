package dev.tercet.node;

import static java.util.Objects.requireNonNull;

import dev.tercet.api.Alerts.ListName;
import dev.tercet.api.Moment;
import dev.tercet.api.Replan;
import dev.tercet.engine.Engine;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.node.Discovery.Card;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Checks who answers for the nodes of a new configuration, before it is adopted. They may have founded a cluster
 * of their own, on a mistaken {@link FoundingOrder}. If that is still empty, it is
 * disbanded, and its nodes join this one. Otherwise the change is refused.
 */
final class Newcomers {
    /**
     * @param cluster the one that is to be disbanded
     * @param successor the one that its nodes are to join
     */
    record Order(long cluster, Roster successor) {}

    /** Counts the edges, with all that have been acknowledged. Fails if anything else has been. */
    private static final Rpc<Order, Long> COUNT = new Rpc<>("node.count", Order.class, Long.class);
    /** The node refuses its clients for a while, and replies once it can acknowledge nothing more. */
    private static final Rpc<Order, Boolean> PAUSE = new Rpc<>("node.pause", Order.class, Boolean.class);

    private static final Rpc<Order, Boolean> DISBAND = new Rpc<>("node.disband", Order.class, Boolean.class);

    private static final long CALL_MILLIS = 15_000;
    /** It outlasts the three calls from a pause to the disbanding. */
    private static final long PAUSE_MILLIS = 4 * CALL_MILLIS;
    /** Time for the reply to leave before the node's network is closed. */
    private static final long REPLY_MILLIS = 1_000;

    private final Platform platform;
    private final Scheduler scheduler;
    private final Network network;
    private final Engine engine;
    private final Discovery discovery;

    /** @param network tells only itself of a topology, unlike the platform's */
    Newcomers(Platform platform, Network network, Engine engine, Discovery discovery) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.network = network;
        this.engine = engine;
        this.discovery = discovery;
    }

    /** @param disband makes this node start afresh, to join the given cluster */
    void serve(Bridge bridge, Consumer<Roster> disband) {
        serve(COUNT, _ -> {
            requireNoOrders();
            // A batch has the stamp of its epoch's end, and a lane may fill only every other epoch.
            long latestStamp = engine.membership().clock().nowMillis()
                    + 2L * engine.membership().state().record().settings().epochMs();
            return engine.answers()
                    .count(new Moment(false, latestStamp, null, CALL_MILLIS - REPLY_MILLIS))
                    .edges();
        });
        serve(PAUSE, _ -> {
            bridge.pause();
            after(PAUSE_MILLIS, bridge::resume);
            scheduler.sleep(platform.tuning().ingest().lastReplyMillis);
            return true;
        });
        serve(DISBAND, order -> {
            if (!bridge.isPaused()) {
                throw new TercetException(ErrorCode.CONFLICT, "the node has been serving clients again");
            }
            bridge.pause();
            after(REPLY_MILLIS, () -> disband.accept(order.successor));
            return true;
        });
    }

    private <R> void serve(Rpc<Order, R> rpc, Function<Order, R> handler) {
        network.serve(rpc, order -> {
            if (!Objects.equals(discovery.card().cluster(), order.cluster)) {
                throw new TercetException(ErrorCode.CONFLICT, "the nodes belong to several clusters");
            }
            return handler.apply(order);
        });
    }

    private void requireNoOrders() {
        if (!engine.privacy().erasures(0, null).erasures().isEmpty()
                || !engine.membership().state().record().revocations().isEmpty()
                || Stream.of(ListName.values())
                        .anyMatch(
                                list -> !engine.alerts().numbers(list).numbers().isEmpty())) {
            throw new TercetException(ErrorCode.CONFLICT, "it has erasures, revoked tokens or listed numbers");
        }
    }

    private void after(long millis, Runnable step) {
        platform.scope().spawn("disbanding", () -> {
            scheduler.sleep(millis);
            step.run();
        });
    }

    /** Fails with CONFLICT if one of the wanted nodes is in another cluster, and must stay there. */
    void enlist(Topology wanted) {
        Topology present = engine.membership().state().record().topology();
        // A node that has moved is left out, since whoever has its old address would answer.
        List<String> absent = wanted.nodeNames().stream()
                .filter(node -> present.node(node).isEmpty()
                        || (present.node(node).equals(wanted.node(node))
                                && !engine.membership().peers().isAlive(node)))
                .toList();
        if (absent.isEmpty()) {
            return;
        }
        // Nobody is called on the word of a configuration that will be refused.
        engine.operations().preview(new Replan(wanted, false, false, null));
        network.learn(
                wanted.withAddressesOf(engine.membership().state().record().topology()));
        awaitFounders(absent);
        Map<String, Card> strangers = cardsOf(absent, discovery::invite);
        strangers
                .values()
                .removeIf(card -> card.cluster() == null
                        || card.cluster().equals(discovery.card().cluster()));
        if (!strangers.isEmpty()) {
            try {
                disband(strangers);
            } catch (TercetException obstacle) {
                throw new TercetException(
                        ErrorCode.CONFLICT,
                        "the nodes " + strangers.keySet() + " belong to another cluster, which was left as it is: "
                                + obstacle.getMessage() + ". Check their addresses. To add them, save what that cluster"
                                + " has acknowledged, stop them, empty their data folders, run this command again, and"
                                + " only then start them");
            }
        }
    }

    /** A node that is founding can be neither invited nor disbanded. */
    private void awaitFounders(List<String> nodes) {
        long deadlineMillis = scheduler.monotonicMillis() + CALL_MILLIS;
        while (cardsOf(nodes, discovery::meet).values().stream().anyMatch(Card::isFounding)) {
            if (scheduler.monotonicMillis() >= deadlineMillis) {
                throw new TercetException(
                        ErrorCode.NOT_READY, "the nodes " + nodes + " are founding a cluster of their own; try again");
            }
            scheduler.sleep(Discovery.INVITE_MILLIS);
        }
    }

    private Map<String, Card> cardsOf(List<String> nodes, Function<String, CompletableFuture<Card>> ask) {
        Map<String, CompletableFuture<Card>> calls = new TreeMap<>();
        nodes.forEach(node -> calls.put(node, ask.apply(node)));
        Map<String, Card> cards = new TreeMap<>();
        calls.forEach((node, call) -> {
            try {
                cards.put(node, scheduler.await(call));
            } catch (TercetException down) {
                // The voters go on calling it.
            }
        });
        return cards;
    }

    private void disband(Map<String, Card> strangers) {
        Roster theirs = strangers.values().iterator().next().roster();
        if (theirs == null || !strangers.keySet().containsAll(theirs.topology().nodeNames())) {
            throw new TercetException(ErrorCode.CONFLICT, "it has other nodes too, or is still starting");
        }
        Order order =
                new Order(theirs.cluster(), requireNonNull(discovery.card().roster()));
        // The first count spares a cluster that is in use the pause.
        requireEmpty(strangers.keySet(), order);
        callAll(strangers.keySet(), PAUSE, order);
        requireEmpty(strangers.keySet(), order);
        callAll(strangers.keySet(), DISBAND, order);
    }

    private void requireEmpty(Collection<String> nodes, Order order) {
        for (long edges : callAll(nodes, COUNT, order)) {
            if (edges > 0) {
                throw new TercetException(ErrorCode.CONFLICT, "it has " + edges + " edges");
            }
        }
    }

    private <R> List<R> callAll(Collection<String> nodes, Rpc<Order, R> rpc, Order order) {
        List<CompletableFuture<R>> calls = nodes.stream()
                .map(node -> network.call(node, rpc, order, CALL_MILLIS))
                .toList();
        return calls.stream().map(scheduler::await).toList();
    }
}
