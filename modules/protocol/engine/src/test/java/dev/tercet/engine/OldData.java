package dev.tercet.engine;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.StoppedWorld;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;

/**
 * A simulated cluster that is killed in the middle of its work, and what it answers once it has been started again.
 * bin/record-old-data compiles this class with the last release, so it may use only what that has.
 */
final class OldData implements AutoCloseable {
    /** @param kept see {@link #kept}. It is null in the recordings of format 9 and older. */
    record Recording(StoppedWorld stopped, Future future, Map<String, List<String>> kept) {}

    /**
     * @param stamp of the last batch, when it is sent again
     * @param counts the edges and triangles at each second from the stop on, until the last edge has expired
     */
    record Future(long stamp, List<String> edges, List<String> subscribers, List<String> alerts, List<Long> counts) {}

    static final int RETENTION_S = 40;
    static final long HUB = 2_000_001;

    private static final int BATCHES = 100;
    private static final Topology TOPOLOGY =
            Topologies.of(3, 2, Settings.DEFAULT.withParts(2, 2).withForgetting(RETENTION_S, 86_400));

    private static final Tuning TUNING = withCramped("store");

    final World world;
    private final Map<String, Engine> engines = new TreeMap<>();

    OldData(long seed) {
        world = new World(seed, TOPOLOGY);
    }

    public static void main(String[] arguments) throws IOException {
        try (OldData cluster = new OldData(1);
                OutputStream out = new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
            cluster.work();
            StoppedWorld stopped = StoppedWorld.of(cluster.world);
            cluster.startAll();
            Map<String, List<String>> kept = cluster.kept(stopped.nowMillis());
            out.write(Json.write(new Recording(stopped, cluster.future(stopped.nowMillis()), kept)));
        }
    }

    void startAll() {
        startAll(TUNING);
    }

    private void startAll(Tuning tuning) {
        for (Machine machine : world.machines()) {
            Engine engine = new Engine(machine.boot(tuning), TOPOLOGY, machine.name());
            engines.put(machine.name(), engine);
            machine.platform().scope().spawn("start", () -> {
                engine.start();
                engine.watchForRings((_, _) -> CompletableFuture.completedFuture(null));
            });
        }
        world.runFor(15_000);
    }

    <T> T call(Function<Engine, T> request) {
        return world.machine("a-2").call(() -> request.apply(engines.get("a-2")));
    }

    /** What was stored beside the counts. Each field is named, so that a later release may add others. */
    Map<String, List<String>> kept(long stopMillis) {
        return Map.of(
                "dates",
                export(ExportTable.AGES, secondAfter(stopMillis), row -> row[0] + " " + row[1] + " " + row[3]),
                "erasures",
                lines(
                        engine -> engine.privacy().erasures(0, null).erasures(),
                        order -> order.stamp() + " " + order.done() + " " + order.fingerprints()),
                "tokens",
                lines(
                        engine -> engine.operations().tokens(),
                        listed -> listed.token().id() + " " + listed.token().name() + " "
                                + listed.token().role() + " " + listed.token().recordsPerDay() + " "
                                + listed.revoked()),
                "watch list",
                lines(
                        engine -> engine.alerts().numbers(Alerts.ListName.WATCH).numbers(),
                        listed -> listed.subscriber() + " " + listed.author() + " " + listed.note()),
                "alert events",
                lines(
                        engine -> engine.alerts().events(0, 100).events(),
                        event -> event.position() + " " + event.event() + " "
                                + event.alert().id()));
    }

    private <T> List<String> lines(Function<Engine, List<T>> request, Function<T, String> line) {
        return call(request).stream().map(line).sorted().toList();
    }

    private static long secondAfter(long millis) {
        return millis / 1_000 * 1_000 + 1_000;
    }

    Future future(long stopMillis) {
        long first = secondAfter(stopMillis);
        long stamp = save(BATCHES - 1);
        List<String> edges = export(ExportTable.EDGES, first, Arrays::toString);
        List<String> subscribers = export(ExportTable.SUBSCRIBERS, first, Arrays::toString);
        Alerts.Filter all = new Alerts.Filter(0, Set.of(Alerts.State.FRAUD), null);
        List<String> alerts = call(engine -> engine.alerts().list(all, 10, null)).alerts().stream()
                .map(alert -> call(engine -> engine.alerts().get(Long.parseLong(alert.id()))))
                .map(alert -> alert.alert().members() + " " + alert.notes()
                        + alert.edges().stream()
                                .map(edge -> edge.members() + " " + edge.stamp())
                                .toList())
                .toList();
        world.runFor(1_000L * (RETENTION_S + 20));
        List<Long> counts = LongStream.rangeClosed(0, RETENTION_S + 21)
                .mapToObj(second -> call(engine -> engine.answers().count(Moment.asOf(first + 1_000 * second))))
                .flatMap(count -> List.of(count.edges(), count.triangles()).stream())
                .toList();
        return new Future(stamp, edges, subscribers, alerts, counts);
    }

    @Override
    public void close() {
        world.close();
    }

    /** At the stop, edges are expiring, one node is behind, and the last batches and an erasure are only in the lanes. */
    private void work() {
        // Cramped tallies write snapshots too.
        startAll(withCramped("store", "tally"));
        for (String name : List.of("kari", "nils")) {
            Token token = new Token("id-of-" + name, name, Role.INGEST, world.nowMillis(), null, 1_000L);
            call(engine -> {
                engine.operations().register(token);
                return true;
            });
        }
        call(engine -> engine.operations().revoke("nils", false));
        call(engine -> engine.alerts().add(Alerts.ListName.WATCH, 3_800_000, "a reason", "kari"));
        Edges ring = new Edges(0);
        LongStream.range(0, 144).forEach(pair -> ring.add(3_900_000 + pair / 12, 3_900_000 + pair % 12));
        call(engine -> engine.ingest().save(new Ingest.Batch(null, 0, ring)));
        world.runFor(20_000);
        call(engine -> engine.alerts().edit(1, new Alerts.Edit(Alerts.State.FRAUD, "kari", "a note", null), "kari"));
        for (int batch = 0; batch < BATCHES; batch++) {
            world.runFor(batch < BATCHES - 20 ? 250 : 0);
            if (batch == BATCHES - 6) {
                world.machine("c-2").setSlowness(2_000);
            } else if (batch == BATCHES / 2 || batch == BATCHES - 2) {
                long number = batch == BATCHES / 2 ? 1_000_006L : 1_000_003L;
                call(engine -> engine.privacy().erase(List.of(number)));
            }
            save(batch);
        }
        world.machines().forEach(Machine::kill);
    }

    private long save(int batch) {
        Random random = new Random(batch);
        Edges records = new Edges(0);
        for (int i = 0; i < 8; i++) {
            records.add(i == 0 ? HUB : number(random), number(random));
        }
        // A fifth of the calls were made minutes, days or months ago. The last batch, which is sent again, has no date.
        long calledAt = batch % 5 == 1 ? world.nowMillis() - (600_000L << batch / 5 % 15) : Ingest.ANY_TIME;
        return call(engine -> engine.ingest().save(new Ingest.Batch("p", batch, records).withCalledAt(calledAt)))
                .stamp();
    }

    private static long number(Random random) {
        int person = random.nextInt(60);
        return (1 + person % 3) * 1_000_000L + person;
    }

    private List<String> export(ExportTable table, long stamp, Function<long[], String> line) {
        List<String> rows = new ArrayList<>();
        String cursor = null;
        do {
            String from = cursor;
            Answers.ExportPage page = call(engine -> engine.answers().export(table, 10_000, from, Moment.asOf(stamp)));
            Arrays.stream(page.rows()).map(line).forEach(rows::add);
            cursor = page.next();
        } while (cursor != null);
        return rows.stream().sorted().toList();
    }

    /** In a cramped store, short rows become hubs, and small files are rewritten. Each release has its own list of tunings. */
    static Tuning withCramped(String... sections) {
        Tuning cramped = Tuning.from(new Draw() {
            @Override
            public long within(long shipped, long least, long most) {
                return shipped;
            }

            @Override
            public boolean cramped() {
                return true;
            }
        });
        try {
            List<Object> parts = new ArrayList<>();
            for (RecordComponent part : Tuning.class.getRecordComponents()) {
                parts.add(part.getAccessor()
                        .invoke(List.of(sections).contains(part.getName()) ? cramped : Tuning.SHIPPED));
            }
            return (Tuning) Tuning.class.getConstructors()[0].newInstance(parts.toArray());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the tuning is no longer a record", e);
        }
    }
}
