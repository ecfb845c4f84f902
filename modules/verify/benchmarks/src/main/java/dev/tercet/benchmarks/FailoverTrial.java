package dev.tercet.benchmarks;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.engine.Engine;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Shows what a machine's death costs in timeouts and round trips alone, with no processor time. Each machine of the
 * reference network loses power in a cluster of its own. The arguments are {@code power}, {@code kill} or {@code stop}, the nodes of a
 * site, and the machines to try, such as d-3. Each has a default.
 */
public final class FailoverTrial {
    private static final int NODES_PER_SITE = 4;
    private static final int PRODUCERS = 16;
    private static final long STEP_MILLIS = 100;

    private final World world;
    private final Map<String, Engine> engines = new TreeMap<>();
    private long sequence;
    private long stalestMillis;
    private long slowestAckMillis;

    private FailoverTrial(World world) {
        this.world = world;
    }

    public static void main(String[] args) {
        String death = args.length > 0 ? args[0] : "power";
        int nodes = args.length > 1 ? Integer.parseInt(args[1]) : NODES_PER_SITE;
        Topology topology = referenceNetwork(nodes, nodes);
        for (String victim : args.length > 2 ? List.of(args).subList(2, args.length) : topology.nodeNames()) {
            try (World world = new World(victim.hashCode(), topology)) {
                new FailoverTrial(world).run(world.machine(victim), death);
            }
        }
    }

    static Topology referenceNetwork(int nodesPerSite, int parts) {
        Topology halvard = Topology.halvard();
        List<Topology.Site> sites = IntStream.range(0, halvard.sites().size())
                .mapToObj(site -> halvard.sites()
                        .get(site)
                        .withNodes(IntStream.range(0, nodesPerSite)
                                .mapToObj(index -> Topologies.node(site, index))
                                .toList()))
                .toList();
        return new Topology(sites, halvard.links(), halvard.settings().withParts(parts, 2));
    }

    private void run(Machine victim, String death) {
        for (Machine machine : world.machines()) {
            Platform platform = machine.boot();
            engines.put(machine.name(), new Engine(platform, world.topology(), machine.name()));
            platform.scope().spawn("start", engine(machine)::start);
        }
        world.runFor(12_000);
        List<Machine> entrances = IntStream.range(0, world.topology().sites().size())
                .mapToObj(site -> world.machines(site).stream()
                        .filter(machine -> !machine.equals(victim))
                        .findFirst()
                        .orElseThrow())
                .toList();
        load(entrances, 3_000);
        long usualMillis = stalestMillis;
        switch (death) {
            case "kill" -> victim.kill();
            case "stop" -> victim.platform().scope().spawn("stop", engine(victim)::handOver);
            default -> victim.losePower();
        }
        load(entrances, 10_000);
        System.out.printf(
                "%s: T at most %d ms old (%d before), slowest acknowledgement %d ms%n",
                victim.name(), stalestMillis, usualMillis, slowestAckMillis);
    }

    private void load(List<Machine> entrances, long millis) {
        for (long elapsed = 0; elapsed < millis; elapsed += STEP_MILLIS) {
            for (Machine entrance : entrances) {
                sequence++;
                Edges edge = Edges.wrap(new long[] {1, 1 + sequence});
                Ingest.Batch batch = new Ingest.Batch("p" + sequence % PRODUCERS, sequence, edge);
                entrance.platform().scope().spawn("save", () -> save(entrance, batch));
            }
            Machine asked = entrances.getFirst();
            asked.platform().scope().spawn("ask", () -> ask(asked));
            world.runFor(STEP_MILLIS);
        }
    }

    private void save(Machine entrance, Ingest.Batch batch) {
        long sentMillis = world.nowMillis();
        while (true) {
            try {
                engine(entrance).ingest().save(batch);
                slowestAckMillis = Math.max(slowestAckMillis, world.nowMillis() - sentMillis);
                return;
            } catch (TercetException failed) {
                entrance.platform().scheduler().sleep(STEP_MILLIS);
            }
        }
    }

    private void ask(Machine asked) {
        try {
            long watermark = engine(asked).answers().count(Moment.LATEST).watermark();
            stalestMillis = Math.max(stalestMillis, world.nowMillis() - watermark);
        } catch (TercetException noQuorum) {
            // The next answer shows how old T has become meanwhile.
        }
    }

    private Engine engine(Machine machine) {
        return Objects.requireNonNull(engines.get(machine.name()));
    }
}
