package dev.tercet.benchmarks;

import dev.tercet.api.Ingest;
import dev.tercet.api.Status;
import dev.tercet.engine.Engine;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;

/**
 * Counts the messages and bytes that whole engines send one another in half a second, which is one full epoch of a large
 * cluster. The records are few, so this is the cost that grows with the machines and not with the rate.
 *
 * <p>The arguments are the nodes of all five sites together, and optionally the parts. By default there is one part for
 * each node of a site, as far as that is allowed.
 */
public final class EpochCost {
    private static final int SITES = 5;
    private static final long EPOCH_MILLIS = 500;
    private static final int EPOCHS = 6;
    private static final long STEP_MILLIS = 100;
    private static final int BATCH_RECORDS = 200;
    private static final int SUBSCRIBERS_PER_SITE = 100_000;
    private static final long FOUNDING_MILLIS = 120_000;

    private final World world;
    private final MessageCounts counts = new MessageCounts();
    private final Map<String, Engine> engines = new TreeMap<>();
    private final Random random = new Random(1);
    private long savedBatches;

    private EpochCost(World world) {
        this.world = world;
    }

    public static void main(String[] args) {
        int nodesPerSite = Integer.parseInt(args[0]) / SITES;
        int parts = args.length > 1 ? Integer.parseInt(args[1]) : Topology.partsFor(nodesPerSite);
        try (World world = new World(1, FailoverTrial.referenceNetwork(nodesPerSite, parts))) {
            new EpochCost(world).run();
        }
    }

    private void run() {
        for (Machine machine : world.machines()) {
            Platform platform = machine.boot();
            Engine engine = new Engine(
                    platform.withNetwork(counts.around(platform.network(), machine.name())),
                    world.topology(),
                    machine.name());
            engines.put(machine.name(), engine);
            platform.scope().spawn("start", engine::start);
        }
        world.runFor(8_000);
        while (status().state() != Status.State.FRESH || !status().redundant()) {
            if (world.elapsedMillis() > FOUNDING_MILLIS) {
                throw new IllegalStateException("the cluster has not become whole: " + status().heldBackBy());
            }
            world.runFor(1_000);
        }
        load(4 * EPOCH_MILLIS);
        counts.clear();
        savedBatches = 0;
        load(EPOCHS * EPOCH_MILLIS);
        System.out.printf(
                "%d nodes and %d parts, in %d ms with %d records. T is %d ms old.%n",
                engines.size(),
                world.topology().parts(),
                EPOCH_MILLIS,
                savedBatches * BATCH_RECORDS / EPOCHS,
                world.nowMillis() - status().watermark());
        counts.print(EPOCHS, engines.size());
    }

    private void load(long millis) {
        for (long elapsed = 0; elapsed < millis; elapsed += STEP_MILLIS) {
            for (int site = 0; site < SITES; site++) {
                Machine entrance = world.machines(site).getFirst();
                long[] ends = new long[2 * BATCH_RECORDS];
                for (int end = 0; end < ends.length; end++) {
                    Topology.Site home = world.topology().sites().get(random.nextInt(SITES));
                    ends[end] = Long.parseLong(home.prefix() + (10_000_000 + random.nextInt(SUBSCRIBERS_PER_SITE)));
                }
                entrance.platform().scope().spawn("save", () -> {
                    engine(entrance).ingest().save(new Ingest.Batch(null, 0, Edges.wrap(ends)));
                    savedBatches++;
                });
            }
            world.runFor(STEP_MILLIS);
        }
    }

    private Status status() {
        Machine asked = world.machines().getFirst();
        return asked.call(() -> engine(asked).operations().status());
    }

    private Engine engine(Machine machine) {
        return Objects.requireNonNull(engines.get(machine.name()));
    }
}
