package dev.tercet.fakes;

import dev.tercet.model.Topology;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster on one thread, in virtual time. All randomness comes from the seed, so a run repeats exactly.
 *
 * <p>Time passes only inside {@link #runFor}, {@link #runUntil} and {@link #await}. They throw an AssertionError if an
 * exception escapes a task or a handler. Machines start switched on, with no process.
 */
public final class World implements AutoCloseable {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long AWAIT_TIMEOUT_MILLIS = 600_000;

    final Loop loop;
    final Links links;
    final Ensemble ensemble;
    final long seed;
    private final Topology topology;
    private final Map<String, Machine> machines = new LinkedHashMap<>();
    private final FakeScheduler outside;
    final Map<Long, Ledgers.Author> ledgerAuthors = new TreeMap<>();
    BiConsumer<Machine, String> deletionListener = (_, _) -> {};
    BiConsumer<Machine, String> openListener = (_, _) -> {};
    long nextLedgerId;

    public World(long seed, Topology topology) {
        this.seed = seed;
        this.topology = topology;
        loop = new Loop(seed);
        Watchdog.SHARED.watch(loop);
        links = new Links(loop, topology);
        outside = new FakeScheduler(loop, "outside", this::nowMillis, reason -> loop.fail(reason, null));
        List<Machine> voters = new ArrayList<>();
        for (int site = 0; site < topology.sites().size(); site++) {
            for (String name : topology.nodeNames(site)) {
                addMachine(name, site);
            }
            if (site < topology.regions()) {
                voters.add(machine(topology.nodeNames(site).getFirst()));
            }
        }
        ensemble = new Ensemble(loop, links, voters);
    }

    /**
     * Gives each voter a copy of the registry that shares the fate of its machine's disk. Without this, the registry
     * cannot be harmed. Must come before the first boot.
     */
    public void makeVotersFallible(VoterRule rule) {
        ensemble.makeFallible(seed, rule);
    }

    /** There is one voter at each site, without the third that a real cluster of two sites has. It draws nothing. */
    public boolean areMostVotersInTouch() {
        return ensemble.areMostInTouch();
    }

    /** The topology that the world began with. */
    public Topology topology() {
        return topology;
    }

    public Machine addMachine(String name, int site) {
        return machines.computeIfAbsent(name, _ -> new Machine(this, name, site));
    }

    public Machine machine(String name) {
        return Objects.requireNonNull(find(name), () -> "there is no machine named " + name);
    }

    @Nullable
    Machine find(String name) {
        return machines.get(name);
    }

    public List<Machine> machines() {
        return List.copyOf(machines.values());
    }

    public List<Machine> machines(int site) {
        return machines.values().stream()
                .filter(machine -> machine.site() == site)
                .toList();
    }

    public World bootAll() {
        machines().forEach(Machine::boot);
        return this;
    }

    /** For clients and faults: its tasks belong to no node, never fail, and read true time. */
    public Scheduler scheduler() {
        return outside;
    }

    public Scope scope() {
        return outside.root;
    }

    public RandomGenerator random() {
        return outside.random();
    }

    /** The true time of day. */
    public long nowMillis() {
        return START_MILLIS + elapsedMillis();
    }

    public long elapsedMillis() {
        return loop.nowMicros() / 1000;
    }

    public void runFor(long millis) {
        runUntil(() -> false, millis);
    }

    /** Returns whether the condition came true in time. It is tried after every event, so it should be cheap. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
        long deadlineMicros = loop.nowMicros() + 1000 * timeoutMillis;
        while (!condition.getAsBoolean()) {
            if (!loop.step(deadlineMicros)) {
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    /** Runs until the future is done, and returns its value or throws its exception unwrapped. */
    public <T> T await(CompletableFuture<T> future) {
        if (!runUntil(future::isDone, AWAIT_TIMEOUT_MILLIS)) {
            throw new AssertionError("still waiting after " + AWAIT_TIMEOUT_MILLIS + " ms");
        }
        return Futures.valueOf(future);
    }

    /** Nothing gets from one site to the other; the way back stays as it is. */
    public void cutOneWay(int from, int to) {
        links.cut(from, to);
    }

    public void cutLink(int a, int b) {
        links.cut(a, b);
        links.cut(b, a);
    }

    public void cutSite(int site) {
        IntStream.range(0, topology.sites().size())
                .filter(other -> other != site)
                .forEach(other -> cutLink(site, other));
    }

    public void starveLink(int a, int b, double mbitS) {
        links.cap(a, b, mbitS);
        links.cap(b, a, mbitS);
    }

    /** The site's links still carry calls, but no ledger's entries and no streams, until they are healed. */
    public void stallBulk(int site) {
        links.stallBulk(site);
    }

    /** That many messages in a hundred are lost or come seconds late, everywhere, the registry's included. */
    public void makeFlaky(int percent) {
        links.flakyPercent = percent;
    }

    public void healLink(int a, int b) {
        links.heal(a, b);
        links.heal(b, a);
    }

    /** Restores every link to what the topology says, and reconnects every machine. */
    public void heal() {
        for (int a = 0; a < topology.sites().size(); a++) {
            for (int b = 0; b < a; b++) {
                healLink(a, b);
            }
        }
        machines.values().forEach(Machine::reconnect);
        makeFlaky(0);
    }

    /** The listener hears at once of each file, folder or ledger that a node has deleted. It may cut the power. */
    public void onDeletion(BiConsumer<Machine, String> listener) {
        deletionListener = listener;
    }

    /** The listener hears of each file that a node is about to open, and may prepare a fault for what follows. */
    public void onOpen(BiConsumer<Machine, String> listener) {
        openListener = listener;
    }

    /** Each has a node of its own in the real registry. */
    public int ledgers() {
        return ledgerAuthors.size();
    }

    /** What the registry holds, whether or not any node could read it now. */
    public Registry.Document document(String key) {
        return ensemble.document(key);
    }

    public Map<String, Registry.Document> documents() {
        return ensemble.documents();
    }

    /** As if it had been written, as many times as its version says. */
    public void putDocument(String key, Registry.Document document) {
        ensemble.put(key, document);
    }

    /** A hash of every event so far. Two runs of one seed have the same. */
    public long trace() {
        return loop.trace();
    }

    /** The node and the task that are running, for logs. */
    public String whoRuns() {
        return loop.running == null ? "world" : loop.running.scheduler.name + " " + loop.running.name;
    }

    long nextLedgerId() {
        return nextLedgerId++;
    }

    /** Unwinds every task, so that their memory is freed. */
    @Override
    public void close() {
        machines.values().forEach(Machine::kill);
        outside.kill();
    }
}
