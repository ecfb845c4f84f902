package dev.tercet.node;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import dev.tercet.bookkeeper.Bearings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Network;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a starting node's cluster, and decides whether there is none. Until the node has joined, it asks every node that
 * it knows of for its {@link Roster}, and goes by the newest. An empty cluster is founded only on a {@link
 * FoundingOrder}, and once every node of the file has said that it is empty too, and knows of no cluster. Thread-safe.
 */
final class Discovery implements Bearings, AutoCloseable {
    /**
     * What a node says of itself.
     *
     * @param cluster the one that the node's files belong to, if any
     * @param isBlank whether the node has no files, and has heard of no cluster
     * @param hasOrder whether it is blank, and has been told to found a cluster
     * @param isFounding whether it has set about that, and has yet to join what it founds
     * @param roster only that of its own cluster, so that no rumour outlives a cluster
     */
    record Card(
            @Nullable Long cluster,
            boolean isBlank,
            boolean hasOrder,
            boolean isFounding,
            @Nullable Roster roster) {}

    /** Names the roster that the caller has. One that is no newer is left out of the reply. */
    record Known(long cluster, int version) {
        boolean covers(@Nullable Roster roster) {
            return roster != null && roster.cluster() == cluster && roster.version() <= version;
        }
    }

    private static final Rpc<Known, Card> MEET = new Rpc<>("node.meet", Known.class, Card.class);
    private static final Rpc<Roster, Boolean> INVITE = new Rpc<>("node.invite", Roster.class, Boolean.class);

    /** How often a cluster calls the nodes that it misses. */
    static final long INVITE_MILLIS = 500;

    private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);
    private static final long CALL_MILLIS = 2_000;
    private static final long POLL_MILLIS = 200;
    /** Every 10 s. */
    private static final int LOG_ROUNDS = 50;
    /**
     * A node says for this long that it is founding before it does. So a cluster that misses it has time to call, and an
     * invitation from one that has just found it idle does not come too late.
     */
    private static final Duration LISTENING = Duration.ofMillis(3 * INVITE_MILLIS);

    private final Network network;
    private final Topology file;
    private final String self;
    private final BooleanSupplier hasOrder;
    private final Stopwatch sinceFoundingBegan = Stopwatch.createUnstarted();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("discovery").daemon().factory());
    private final CompletableFuture<Void> hasRoster = new CompletableFuture<>();
    private final List<Consumer<Topology>> listeners = new ArrayList<>();
    private final Map<String, CompletableFuture<?>> calls = new HashMap<>();
    /** Of the nodes that answered their last call. */
    private final Map<String, Card> answers = new HashMap<>();

    private @Nullable Long cluster;
    private @Nullable Roster roster;
    private boolean hasJoined;

    /** Its voter may have begun a registry, so the founding goes on even if the order ends. */
    private boolean isTooLateToCallOff;

    private int rounds;

    /** @param cluster the one that the node's files belong to, if any */
    Discovery(Network network, Topology file, String self, @Nullable Long cluster, BooleanSupplier hasOrder) {
        this.network = network;
        this.file = file;
        this.self = self;
        this.cluster = cluster;
        this.hasOrder = hasOrder;
        listeners.add(network::learn);
    }

    /** Returns once there is a roster, or every node has had its chance to give one. */
    void start() throws InterruptedException, ExecutionException {
        network.serve(MEET, known -> {
            Card own = card();
            return known.covers(own.roster)
                    ? new Card(own.cluster, own.isBlank, own.hasOrder, own.isFounding, null)
                    : own;
        });
        network.serve(INVITE, theirs -> {
            hear(theirs);
            return true;
        });
        CompletableFuture<?> firstRound = askAll();
        thread.scheduleWithFixedDelay(this::askAll, POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
        CompletableFuture.anyOf(firstRound, hasRoster).get();
    }

    /** Asks the node for its cluster. If it has none, it is told of this node's. */
    CompletableFuture<Card> invite(String node) {
        Roster own = requireNonNull(card().roster);
        return meet(node)
                .thenCompose(card -> card.cluster != null
                        ? CompletableFuture.completedFuture(card)
                        : network.call(node, INVITE, own, CALL_MILLIS).thenApply(_ -> card));
    }

    synchronized CompletableFuture<Card> meet(String node) {
        Known known = roster == null ? new Known(0, Registry.ABSENT) : new Known(roster.cluster(), roster.version());
        return network.call(node, MEET, known, CALL_MILLIS);
    }

    synchronized Card card() {
        if (cluster != null) {
            return new Card(cluster, false, false, false, roster);
        }
        boolean isFounding = sinceFoundingBegan.isRunning()
                && (roster == null || roster.topology().nodeNames().equals(file.nodeNames()));
        return new Card(
                null,
                roster == null,
                roster == null && (isTooLateToCallOff || hasOrder.getAsBoolean()),
                isFounding,
                null);
    }

    /** Goes by this roster from now on, if it is newer and not another cluster's. */
    synchronized void hear(@Nullable Roster heard) {
        if (heard == null || hasJoined || (cluster != null && cluster != heard.cluster())) {
            return;
        }
        if (roster == null || (roster.cluster() == heard.cluster() && roster.version() < heard.version())) {
            if (!heard.topology().voters().equals(topology().voters())) {
                LOG.info(
                        "The cluster's voters are {}, and the file's are {}",
                        heard.topology().voters(),
                        file.voters());
            }
            roster = heard;
            listeners.forEach(listener -> listener.accept(topology()));
            hasRoster.complete(null);
        }
    }

    /** From now on, only the registry says where the nodes are. */
    synchronized void stopAsking() {
        hasJoined = true;
        thread.shutdown();
    }

    /** For a node that has joined, and has this from the registry. */
    synchronized void vouchFor(Roster committed) {
        cluster = committed.cluster();
        roster = committed;
    }

    private synchronized CompletableFuture<?> askAll() {
        if (++rounds % LOG_ROUNDS == 0 && cluster == null) {
            explainWait();
        }
        if (!sinceFoundingBegan.isRunning() && areAllSetToFound()) {
            sinceFoundingBegan.start();
        } else if (roster == null && !isOrdered()) {
            sinceFoundingBegan.reset();
        }
        // With a roster, a node only looks out for a newer one.
        if (roster == null || rounds % 5 == 1) {
            Stream.concat(file.nodeNames().stream(), topology().nodeNames().stream())
                    .distinct()
                    .filter(node -> !node.equals(self))
                    .forEach(
                            node -> calls.compute(node, (_, last) -> last == null || last.isDone() ? ask(node) : last));
        }
        return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> ask(String node) {
        return meet(node).exceptionally(_ -> null).thenAcceptAsync(card -> note(node, card), thread);
    }

    private synchronized void note(String node, @Nullable Card card) {
        if (card == null) {
            answers.remove(node);
        } else {
            answers.put(node, card);
            hear(card.roster);
        }
    }

    private void explainWait() {
        if (roster != null) {
            LOG.info(
                    "{} is empty, and waits to join the cluster whose voters are {}. To found another in its place, stop"
                            + " all of its nodes and this one, start them on empty folders, and run `tercet found`",
                    self,
                    roster.topology().voters());
        } else if (!isOrdered()) {
            LOG.warn(
                    "Waiting to join: {} is empty, and has heard of no cluster. If it should have data, stop it, and mount or restore its"
                            + " folder. If it is new to a cluster, run `tercet replan`. To begin a new, empty cluster, run"
                            + " `tercet found --data DIR` on one node",
                    self);
        } else if (!areAllSetToFound()) {
            LOG.warn(
                    "{} is empty, and founds a cluster only once every node of the file is up and empty too. It has not"
                            + " heard from {}, and {} have data or wait for a cluster. If this node should have data,"
                            + " stop it, and mount or restore its folder",
                    self,
                    others().filter(node -> !answers.containsKey(node)).toList(),
                    others().filter(node -> answers.containsKey(node) && !isBlank(node))
                            .toList());
        }
    }

    private Stream<String> others() {
        return file.nodeNames().stream().filter(node -> !node.equals(self));
    }

    private boolean isBlank(String node) {
        Card card = answers.get(node);
        return card != null && card.isBlank;
    }

    /** The file's addresses count, since after a move of all machines the cluster has the old ones. */
    @Override
    public synchronized Topology topology() {
        return roster == null ? file : roster.topology().withAddressesOf(file);
    }

    @Override
    public synchronized void follow(Consumer<Topology> listener) {
        listeners.add(listener);
        listener.accept(topology());
    }

    /** A node with files can found only the cluster that a restore has made them for. */
    @Override
    public synchronized boolean mayFound() {
        boolean isDue = areAllSetToFound() && sinceFoundingBegan.elapsed().compareTo(LISTENING) >= 0;
        isTooLateToCallOff |= isDue;
        return cluster != null || isDue;
    }

    private boolean areAllSetToFound() {
        return card().isBlank && others().allMatch(this::isBlank) && isOrdered();
    }

    private boolean isOrdered() {
        return card().hasOrder || answers.values().stream().anyMatch(Card::hasOrder);
    }

    /** Returns once the registry has a cluster's record, or this node may write the first. */
    void awaitCluster(Registry registry) throws InterruptedException {
        while (!mayFound() && !hasRecord(registry)) {
            Thread.sleep(POLL_MILLIS);
        }
    }

    private static boolean hasRecord(Registry registry) throws InterruptedException {
        try {
            return registry.read(Registry.CLUSTER_RECORD).get().version() != Registry.ABSENT;
        } catch (ExecutionException noQuorum) {
            return false;
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
