package dev.tercet.simulation;

import dev.tercet.api.Operations;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.engine.Engine;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production engine on every machine of a world, started and reached as an operator and clients would. */
final class Cluster {
    /**
     * What a client got back.
     *
     * @param error null with a value, and null too if nothing came back
     */
    record Reply<T>(@Nullable T value, @Nullable ErrorCode error, String detail) {
        boolean isOk() {
            return value != null;
        }

        Optional<String> failure() {
            return isOk() ? Optional.empty() : Optional.of(error + ", " + detail);
        }

        T get() {
            return Objects.requireNonNull(value, detail);
        }
    }

    static final long RETRY_MILLIS = 15_000;
    static final long OPERATOR_TIMEOUT_MILLIS = 60_000;

    private static final Logger LOG = LoggerFactory.getLogger(Cluster.class);
    private static final long CLIENT_TIMEOUT_MILLIS = 20_000;
    private static final int MAX_CLIENT_DELAY_MILLIS = 10;

    final World world;
    final Scenario scenario;
    final RandomGenerator random;
    private final UnaryOperator<Platform> plantedBug;
    private final Map<String, Engine> engines = new HashMap<>();
    private final Set<Integer> lostSites = new TreeSet<>();
    private final Set<String> goneForGood = new TreeSet<>();

    /** The configuration file of each removed node, which still lists it. */
    private final Map<String, Topology> lastTopologies = new HashMap<>();

    private final List<Counters> counters = new ArrayList<>();

    /** As the operator wants it. */
    private Topology topology;

    /** The last one that the cluster is known to have accepted. */
    private Topology accepted;

    Cluster(World world, Scenario scenario, UnaryOperator<Platform> plantedBug) {
        this.scenario = scenario;
        this.world = world;
        this.random = world.random();
        this.topology = scenario.topology();
        this.accepted = topology;
        this.plantedBug = plantedBug;
        IntStream.range(topology.regions(), sites()).forEach(this::giveUp);
        if (scenario.hasFallibleVoters()) {
            world.makeVotersFallible(new ProductVoterRule(this));
        }
    }

    Topology topology() {
        return topology;
    }

    int sites() {
        return topology.sites().size();
    }

    /** Those that have not been given up for lost. */
    List<Integer> liveSites() {
        return IntStream.range(0, sites())
                .filter(site -> !lostSites.contains(site))
                .boxed()
                .toList();
    }

    List<Machine> liveMachines() {
        return world.machines().stream()
                .filter(machine -> !lostSites.contains(machine.site()) && !goneForGood.contains(machine.name()))
                .toList();
    }

    /** All but those that have left or died for good. */
    List<Machine> machines(int site) {
        return world.machines(site).stream()
                .filter(machine -> !goneForGood.contains(machine.name()))
                .toList();
    }

    /** Whether one more site can go and leave both a quorum and two sites for copies. */
    boolean canSpareASite() {
        int voters = topology.regions();
        return 2 * (liveSites().stream().filter(site -> site < voters).count() - 1) > voters;
    }

    void giveUp(int site) {
        lostSites.add(site);
    }

    void takeBack(int site) {
        lostSites.remove(site);
    }

    void giveUp(Machine machine) {
        goneForGood.add(machine.name());
    }

    /** Only the configuration file changes. The cluster hears of it through {@link #orderChanges}. */
    Machine addNode(int site) {
        Topology.Node node = Topologies.node(site, world.machines(site).size());
        configure(site, Stream.concat(topology.sites().get(site).nodes().stream(), Stream.of(node)));
        return world.addMachine(node.name(), site);
    }

    /** Like {@link #addNode}. The node stays among the live machines until it has stopped by itself. */
    void removeNode(Machine machine) {
        lastTopologies.putIfAbsent(machine.name(), topology);
        configure(
                machine.site(),
                topology.sites().get(machine.site()).nodes().stream()
                        .filter(node -> !node.name().equals(machine.name())));
    }

    /** Like {@link #addNode}. */
    void configure(Settings settings) {
        topology = topology.with(settings);
    }

    private void configure(int site, Stream<Topology.Node> nodes) {
        List<Topology.Site> sites = new ArrayList<>(topology.sites());
        sites.set(site, sites.get(site).withNodes(nodes.toList()));
        topology = new Topology(sites, topology.links(), topology.settings());
    }

    boolean isLeaving(Machine machine) {
        return topology.node(machine.name()).isEmpty();
    }

    boolean hasLetGo(Machine machine) {
        return isLeaving(machine) && record().topology().node(machine.name()).isEmpty();
    }

    ClusterRecord record() {
        return Json.read(world.document(ClusterRecord.KEY).bytes(), ClusterRecord.class);
    }

    /** What a node knows of the cluster, if it runs and has joined. Looking takes no virtual time and draws nothing. */
    Optional<Membership> membershipOf(Machine machine) {
        try {
            return Optional.ofNullable(engines.get(machine.name()))
                    .filter(_ -> machine.isUp())
                    .map(Engine::membership);
        } catch (TercetException notJoined) {
            return Optional.empty();
        }
    }

    boolean hasUnorderedChanges() {
        return !topology.equals(accepted);
    }

    void orderChanges() {
        Topology wanted = topology;
        if (hasUnorderedChanges()) {
            order("accepts a change of nodes", operations -> operations.replan(wanted));
            accepted = wanted;
        }
    }

    /** The sum over every process that has run so far. */
    long count(Counter counter) {
        return counters.stream().mapToLong(some -> some.get(counter)).sum();
    }

    /** Of any process that has run so far. */
    long most(ToLongFunction<Counters> figure) {
        return counters.stream().mapToLong(figure).max().orElse(0);
    }

    void boot(Machine machine) {
        if (machine.haltReason().isPresent() && machine.disk().errors() == 0) {
            throw new Violation(
                    Simulation.NO_HALT,
                    machine.name() + " had no I/O error: "
                            + machine.haltReason().get());
        }
        LOG.info("Booting {}", machine.name());
        machine.setMemoryBytes(scenario.memoryBytes());
        if (scenario.seed() % 2 == 1) {
            machine.setHeapBytes(512 << 20);
        }
        Platform platform = machine.boot(scenario.tuning());
        counters.add(platform.counters());
        Engine engine = new Engine(plantedBug.apply(platform), configurationOf(machine), machine.name());
        engines.put(machine.name(), engine);
        platform.scope().spawn("main", () -> {
            try {
                engine.start();
                if (scenario.hasReviewers()) {
                    engine.watchForRings((_, _) -> CompletableFuture.completedFuture(null));
                }
                platform.scheduler().await(engine.retired());
            } catch (TercetException refused) {
                LOG.warn("Cannot join: {}", refused.getMessage());
            }
            // The real process takes a moment to end, and serves meanwhile.
            platform.scheduler().sleep(random.nextLong(1_000));
            if (isLeaving(machine)) {
                giveUp(machine);
            }
            machine.kill();
        });
    }

    /** Only a site without a region has itself in its file, so the cluster is founded without it. */
    private Topology configurationOf(Machine machine) {
        Topology own = lastTopologies.getOrDefault(machine.name(), topology);
        return machine.site() < own.regions() && own.regions() < sites() ? Topologies.withoutLastSite(own) : own;
    }

    /** Ends every fault, and starts whatever is down at the live sites. */
    void heal() {
        world.heal();
        for (Machine machine : liveMachines()) {
            machine.freeDisk();
            machine.disk().heal();
            machine.setClockOffset(0);
            machine.setSlowness(1);
            machine.losePowerAtWrite(0);
            if (machine.isUp()) {
                machine.resume();
            } else {
                boot(machine);
            }
        }
    }

    /** One request from a client beside the node, which it can reach whatever the state of the cluster's network. */
    <T> Reply<T> ask(Machine machine, Function<Engine, T> request) {
        return ask(machine, request, () -> 0);
    }

    /** @param moreMillis is added to the client's patience, and may grow meanwhile */
    <T> Reply<T> ask(Machine machine, Function<Engine, T> request, LongSupplier moreMillis) {
        sleep(random.nextLong(MAX_CLIENT_DELAY_MILLIS));
        if (!machine.isUp()) {
            return new Reply<>(null, ErrorCode.NOT_READY, "connection refused");
        }
        Engine engine = Objects.requireNonNull(engines.get(machine.name()));
        CompletableFuture<Reply<T>> reply = machine.start(() -> {
            try {
                return new Reply<>(request.apply(engine), null, "");
            } catch (TercetException e) {
                return new Reply<>(null, e.code(), e.getMessage());
            }
        });
        for (long waited = 0, patience = CLIENT_TIMEOUT_MILLIS; waited < patience; ) {
            try {
                return world.scheduler().await(reply, patience - waited);
            } catch (TercetException silence) {
                waited = patience;
                patience = CLIENT_TIMEOUT_MILLIS + moreMillis.getAsLong();
            }
        }
        return new Reply<>(null, null, "no reply");
    }

    /** Asks one live node after another until one answers. Not getting an answer breaks the promise. */
    <T> T askUntilAnswered(String promise, long timeoutMillis, Function<Engine, T> request) {
        long deadline = now() + timeoutMillis;
        while (true) {
            Machine machine = pick(liveMachines());
            Reply<T> reply = ask(machine, request);
            if (reply.isOk()) {
                return reply.get();
            }
            if (now() > deadline) {
                throw new Violation(promise, machine.name() + " still says " + reply.error() + ": " + reply.detail());
            }
            sleep(200);
        }
    }

    /** @param attempt gives the reason if it failed */
    void retryUntilAnswered(String promise, Object what, Supplier<Optional<String>> attempt) {
        long deadline = now() + RETRY_MILLIS;
        for (Optional<String> failure = attempt.get(); failure.isPresent(); failure = attempt.get()) {
            if (now() > deadline) {
                throw new Violation(promise, "no node answers " + what + ": " + failure.get());
            }
            sleep(100);
        }
    }

    void runSideBySide(List<Runnable> tasks) {
        tasks.stream()
                .map(task -> world.scope().async(() -> {
                    task.run();
                    return true;
                }))
                .toList()
                .forEach(world.scheduler()::await);
    }

    /** Gives an operator's order, which some node must accept in time. */
    void order(String promise, Consumer<Operations> order) {
        askUntilAnswered(promise, OPERATOR_TIMEOUT_MILLIS, engine -> {
            order.accept(engine.operations());
            return true;
        });
    }

    long now() {
        return world.nowMillis();
    }

    void sleep(long millis) {
        world.scheduler().sleep(millis);
    }

    <T> T pick(List<T> choices) {
        return Shapes.pick(random, choices);
    }

    boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }
}
