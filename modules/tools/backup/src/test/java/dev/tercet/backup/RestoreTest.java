package dev.tercet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.engine.Engine;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.jvm.FileDisk;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole engines on the simulated runtime, whose disks were each filled by a restore of their own. */
class RestoreTest {
    private final Topology topology = Topologies.of(3, 2, Settings.DEFAULT.withParts(2, 3));
    private final World world = new World(1, topology);
    private final Model graph = new Model();
    private final Map<String, Engine> engines = new TreeMap<>();

    @TempDir
    Path folder;

    private Location location;
    private long watermark;
    private Moment moment = Moment.LATEST;

    @BeforeEach
    void backUp() {
        location = Location.of(folder.resolve("backups").toString());
        watermark = (world.nowMillis() - 5_000) / 100 * 100;
        graph.grow(4_000);
        graph.backUp(location, watermark - 1_000, folder);
        graph.grow(100);
        graph.backUp(location, watermark, folder);
    }

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void aRestoredClusterHasTheSameCountsAndGoesOnCounting() {
        world.machines().forEach(machine -> restore(machine, 7));
        world.machines().forEach(Machine::losePower);
        startAll();
        assertExact();
        assertThat(ask(answers -> answers.count(Moment.asOf(watermark))).triangles())
                .isEqualTo(graph.triangles());
        assertThat(ask(answers -> answers.surges(300, 10, moment)).subscribers())
                .isEmpty();
        long number = Model.number(1);
        assertThat(ask(answers -> answers.triangles(number, 1_000, null, moment))
                        .triangles())
                .hasSize((int) graph.triangles(number));

        ingest(graph.grow(2_000));
        assertExact();
        world.machines().forEach(Machine::losePower);
        startAll();
        ingest(graph.grow(2_000));
        assertExact();
    }

    @Test
    void anEmptyDiskDoesNotPassForAnEmptyGraph() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        for (String name : List.of("a-1", "a-2", "b-1")) {
            world.machine(name).wipe();
            start(world.machine(name));
            awaitWhole();
        }
        ingest(graph.grow(2_000));
        assertExact();
    }

    @Test
    void aNodeThatWasRestoredWithAnotherSeedIsRefused() {
        Machine odd = world.machine("c-2");
        world.machines().forEach(machine -> restore(machine, machine.equals(odd) ? 8 : 7));
        world.machines().stream().filter(machine -> !machine.equals(odd)).forEach(this::start);
        world.runFor(10_000);
        Engine engine = new Engine(odd.boot(), topology, odd.name());
        assertThatThrownBy(() -> odd.run(engine::start)).hasMessageContaining("the data folder belongs to");
    }

    @Test
    void aDamagedBackupLeavesTheDiskEmptyAndAUsedDiskIsRefused() throws IOException {
        restore(world.machine("a-1"), 7);
        assertThatThrownBy(() -> restore(world.machine("a-1"), 7)).hasMessageContaining("not empty");
        Files.write(folder.resolve("backups/" + watermark + "/counts-0"), new byte[1]);
        assertThatThrownBy(() -> restore(world.machine("a-2"), 7)).hasMessageContaining(watermark + "/counts-0");
        assertThat(new FileDisk(folder.resolve("a-2")).paths()).isEmpty();
    }

    /** A restore uses many threads, so it writes real files, which are then put on the simulated disk. */
    private void restore(Machine machine, long seed) {
        FileDisk disk = new FileDisk(folder.resolve(machine.name()));
        new Restore(Backup.open(location, null), topology, seed, folder)
                .onto(Map.of(machine.name(), disk), world.scheduler(), new Progress());
        disk.paths().forEach(path -> machine.disk().write(path, disk.readAll(path)));
    }

    private void startAll() {
        world.machines().forEach(this::start);
        awaitWhole();
    }

    private void start(Machine machine) {
        Platform platform = machine.boot();
        Engine engine = new Engine(platform, topology, machine.name());
        engines.put(machine.name(), engine);
        platform.scope().spawn("start", engine::start);
    }

    private void awaitWhole() {
        world.runFor(8_000);
        for (int second = 0; ; second++) {
            Status status = world.machine("c-1")
                    .call(() -> engines.get("c-1").operations().status());
            if (status.redundant() && status.state() == Status.State.FRESH) {
                return;
            }
            assertThat(second).as("still waiting at %s", status).isLessThan(60);
            world.runFor(1_000);
        }
    }

    private void ingest(Edges records) {
        moment = Moment.atLeast(world.machine("a-1")
                .call(() -> engines.get("a-1").ingest().save(new Ingest.Batch(null, 0, records)))
                .stamp());
    }

    private void assertExact() {
        Answers.Count count = ask(answers -> answers.count(moment));
        assertThat(count)
                .extracting(Answers.Count::triangles, Answers.Count::edges)
                .containsExactly(graph.triangles(), (long) graph.edges().size());
        List<List<Long>> subscribers = new ArrayList<>();
        graph.rows.forEach(
                (number, row) -> subscribers.add(List.of(number, graph.triangles(number), (long) row.size())));
        assertThat(export(ExportTable.SUBSCRIBERS)).isEqualTo(subscribers);
        assertThat(export(ExportTable.EDGES)).isEqualTo(graph.edges());
    }

    private List<List<Long>> export(ExportTable table) {
        List<List<Long>> rows = new ArrayList<>();
        String[] cursor = {null};
        do {
            Answers.ExportPage page = ask(answers -> answers.export(table, 10_000, cursor[0], moment));
            for (long[] row : page.rows()) {
                rows.add(Arrays.stream(row).boxed().toList());
            }
            cursor[0] = page.next();
        } while (cursor[0] != null);
        rows.sort(Comparator.comparing((List<Long> row) -> row.getFirst()).thenComparing(row -> row.get(1)));
        return rows;
    }

    private <T> T ask(Function<Answers, T> question) {
        return world.machine("b-2").call(() -> question.apply(engines.get("b-2").answers()));
    }
}
