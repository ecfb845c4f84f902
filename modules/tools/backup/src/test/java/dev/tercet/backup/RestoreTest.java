package dev.tercet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.FeedPosition;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
import dev.tercet.api.Role;
import dev.tercet.api.SavedBatches;
import dev.tercet.api.Status;
import dev.tercet.api.Token;
import dev.tercet.engine.Engine;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.jvm.FileDisk;
import dev.tercet.model.Build;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole engines on the simulated runtime, whose disks were each filled by a restore of their own. */
@Tag("slow")
class RestoreTest {
    private static final int HISTORY_S = 60;

    private Topology topology = Topologies.of(3, 2, new Settings(null, null, null, HISTORY_S, null).withParts(2, 3));
    private World world = new World(1, topology);
    private final Model graph = new Model();
    private final Map<String, Engine> engines = new TreeMap<>();

    @TempDir
    Path folder;

    private Location location;
    private Location exchange;
    private long watermark;
    private Moment moment = Moment.LATEST;
    private int pagesToFail;
    private int clusterFormat = Build.FORMAT;
    private Runnable beforeAlerts = () -> {};
    private Runnable beforeErasures = () -> {};
    private long chainMillis = Long.MAX_VALUE;
    private Function<Path, DiskRoom> disks = DiskRoom::of;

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
        assertThatThrownBy(() -> ask(answers -> answers.count(Moment.asOf(watermark - 1))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE);
        assertThat(ask(answers -> answers.surges(HISTORY_S, 10, moment)).subscribers())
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

    /** The second backup is an increment, and is restored into other parts. */
    @Test
    void surgesOverDaysGoOnAfterARestore() {
        restoreAnew(7);
        ingest(graph.grow(300));
        backUpWithAges(_ -> {});
        world.machines().forEach(Machine::losePower);
        world.runFor(2 * 86_400_000);
        startAll();
        ingest(graph.grow(300));
        Function<Integer, Answers.Surges> ofDays = days -> ask(answers -> answers.surges(days * 86_400, 1_000, moment));
        List<Answers.Surges> before = List.of(ofDays.apply(1), ofDays.apply(7));
        assertThat(before.getFirst().subscribers())
                .isNotEmpty()
                .isNotEqualTo(before.getLast().subscribers());
        assertThat(backUpWithAges(_ -> {}).previous()).isNotNull();

        topology = topology.with(topology.settings().withParts(3, 1));
        restoreAnew(8);
        assertThat(List.of(ofDays.apply(1), ofDays.apply(7)))
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("watermark")
                .isEqualTo(before);

        long number = before.getLast().subscribers().getFirst().subscriber();
        long trianglesBefore = graph.triangles(number);
        ingest(graph.grow(300));
        world.runFor(3_000 * HISTORY_S);
        assertThat(ofDays.apply(7).subscribers())
                .contains(new Answers.Surge(
                        number,
                        before.getLast().subscribers().getFirst().closed()
                                + graph.triangles(number)
                                - trianglesBefore));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 86_400})
    void theOldClustersWatermarksAndCursorsAreGoneAfterARestore(int retentionS) {
        topology = topology.with(topology.settings().withForgetting(retentionS, 86_400));
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        ingest(graph.grow(2_000));
        long number = Model.number(1);
        Answers.ExportPage old = ask(answers -> answers.export(ExportTable.SUBSCRIBERS, 1, null, moment));
        String contact =
                ask(answers -> answers.contacts(number, 1, null, moment)).next();
        String triangle =
                ask(answers -> answers.triangles(number, 1, null, moment)).next();
        FeedPosition round = positionAfter(null);
        List<Function<Answers, Object>> sequels = List.of(
                answers -> answers.changes(round, 10, null, moment),
                answers -> answers.export(ExportTable.SUBSCRIBERS, 1, old.next(), moment),
                answers -> answers.contacts(number, 1, contact, moment),
                answers -> answers.triangles(number, 1, triangle, moment));
        sequels.forEach(this::ask);

        long lostAt = world.nowMillis();
        world.close();
        world = new World(2, topology);
        world.runFor(lostAt + 5_000 - world.nowMillis());
        world.machines().forEach(machine -> restore(machine, 8));
        startAll();
        FeedPosition own = positionAfter(null);
        ingest(graph.grow(10));

        assertThat(sequels)
                .allSatisfy(sequel -> assertThatThrownBy(() -> ask(sequel))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE));
        assertThat(ask(answers -> answers.changes(own, 10, null, moment)).watermark())
                .isGreaterThan(own.watermark());
    }

    /** The two worlds cover the same time, as two clusters do that run side by side. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void thePositionOfAClusterThatStillRunsIsRefused(boolean isFirstRestored, boolean isSecondRestored) {
        if (isFirstRestored) {
            world.machines().forEach(machine -> restore(machine, 7));
        }
        startAll();
        world.runFor(20_000);
        FeedPosition foreign = positionAfter(null);

        world.close();
        world = new World(2, topology);
        if (isSecondRestored) {
            world.machines().forEach(machine -> restore(machine, 8));
        }
        startAll();
        FeedPosition own = positionAfter(null);
        assertThat(own.watermark()).isLessThan(foreign.watermark());
        world.runFor(foreign.watermark() + 2_000 - world.nowMillis());

        assertThatThrownBy(() -> positionAfter(foreign))
                .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE)
                .hasMessageContaining("did not give");
        assertThat(positionAfter(own).watermark()).isGreaterThan(foreign.watermark());
    }

    @Test
    void aRestoredClustersFeedHasWhatWasCountedAndGoesOnWhileTStandsStill() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        ingest(graph.grow(100));
        long counted = ask(answers -> answers.count(moment)).watermark();
        FeedPosition round = positionAfter(null);
        assertThat(round.watermark()).isGreaterThanOrEqualTo(counted);

        List.of("c-1", "c-2").forEach(name -> world.machine(name).losePower());
        world.runFor(10_000);
        long frozen = ask(answers -> answers.count(Moment.LATEST)).watermark();
        assertThat(positionAfter(positionAfter(round)).watermark()).isEqualTo(frozen);
    }

    @Test
    void theOriginalRefusesAPositionAmongARestoredClustersAlerts() {
        startAll();
        long foreign = world.nowMillis();
        assertThatThrownBy(() -> askAlerts("b-1", alerts -> alerts.feed(foreign, 10)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE);
        assertThatThrownBy(() -> askAlerts("b-1", alerts -> alerts.events(foreign, 10)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE);
    }

    private FeedPosition positionAfter(FeedPosition since) {
        return ask(answers -> answers.changes(since, 1, null, Moment.LATEST)).position();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 86_400})
    void datesSurviveARestoreAnEmptyDiskAndTheNextBackup(long retentionS) {
        long day = 86_400_000;
        long today = watermark / day * day;
        long[] stamps = {0, today - 90 * day, today - 2 * day, today - day + 60_000, watermark / 60_000 * 60_000};
        Map<List<Long>, Long> dates = new HashMap<>();
        graph.edges().forEach(edge -> dates.put(edge, stamps[dates.size() % stamps.length]));
        graph.firstSeen = dates::get;
        graph.retentionS = retentionS;
        graph.backUp(location, watermark + 100, folder);
        topology = topology.with(topology.settings().withForgetting((int) retentionS, 86_400));
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        Edges calls = graph.grow(2_000);
        for (int i = 0; i < calls.size(); i++) {
            List<Long> edge =
                    List.of(Math.min(calls.first(i), calls.second(i)), Math.max(calls.first(i), calls.second(i)));
            dates.computeIfPresent(edge, (_, date) -> Math.min(date, today - 7 * day));
        }
        Ingest.Batch late = new Ingest.Batch(null, 0, calls).withCalledAt(today - 7 * day + 5_000_000);
        moment = Moment.atLeast(world.machine("a-1")
                .call(() -> engines.get("a-1").ingest().save(late))
                .stamp());
        graph.edges().forEach(edge -> dates.putIfAbsent(edge, today - 7 * day));
        world.machine("a-2").wipe();
        start(world.machine("a-2"));
        awaitWhole();

        long number = Model.number(150);
        assertThat(ask(answers -> answers.contacts(number, 1_000, null, moment)).contacts())
                .isEqualTo(graph.rows.get(number).stream()
                        .map(other -> new Answers.Contact(
                                other,
                                Dates.UNFADED.stampOfFaded(Dates.of(
                                        dates.get(List.of(Math.min(number, other), Math.max(number, other)))))))
                        .toList());
        EdgeCode code = backUpWithAges(_ -> {}).edgeCode();
        Map<List<Long>, Long> stored = new HashMap<>();
        Model.readEdges(
                Backup.open(location, null),
                (first, second) -> stored.put(
                        List.of(code.smaller(first), code.larger(first, second)), Dates.stampOf(code.date(second))));
        assertThat(stored).isEqualTo(dates);
    }

    /** Earlier releases took these backups, as bin/record-old-backup does, and listed the ages and any dates. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5, 8, 9, 10, 11})
    void theBackupOfAnEarlierReleaseHasItsCountsAndAges(int format) throws IOException {
        Path old = Path.of("src/test/resources/old-backups/format-" + format);
        Map<List<Long>, Long> dates = new HashMap<>();
        Map<List<Long>, Long> ages = new HashMap<>();
        graph.rows.clear();
        for (String line : Files.readAllLines(old.resolve("ages.csv"))) {
            List<Long> row = Stream.of(line.split(",", -1)).map(Long::valueOf).toList();
            graph.link(row.get(0), row.get(1));
            ages.put(row.subList(0, 2), row.get(2));
            dates.put(row.subList(0, 2), row.size() > 3 ? row.get(3) : 0);
        }
        location = Location.of(old.toString());
        Backup backup = Backup.toRestore(location, null);
        EdgeCode code = backup.manifest().edgeCode();
        long grainMillis = 2_000 * backup.manifest().retentionS() / 256;

        Timetable.Periods latest = code.latest();
        Model.readEdges(backup, (first, second) -> {
            long smaller = code.smaller(first);
            long larger = code.larger(first, second);
            // With a timetable, an age names a period.
            assertThat(latest.endOf(smaller, larger, code.lastSeen(second))
                            - latest.endOf(smaller, larger, ages.get(List.of(smaller, larger))))
                    .isBetween(0L, code.timetable() == null ? grainMillis : 0);
        });
        Model.readEdges(
                backup,
                (first, second) -> assertThat(Dates.stampOf(code.date(second)))
                        .isEqualTo(dates.get(List.of(code.smaller(first), code.larger(first, second)))));
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        assertExact();
        Dates shown = Dates.shownAt(world.nowMillis());
        assertThat(export(ExportTable.AGES))
                .allMatch(row -> row.getLast() == Dates.stampOf(shown.fade(Dates.of(dates.get(row.subList(0, 2))))));
        ingest(graph.grow(500));
        assertExact();
    }

    /** That release's own answers are stored beside its backup. */
    @ParameterizedTest
    @ValueSource(ints = {10, 11})
    void theBackupOfAnEarlierReleaseHasItsAlertAndWatchList(int format) throws IOException {
        Path old = Path.of("src/test/resources/old-backups/format-" + format);
        Alerts.Details saved = Json.read(Files.readAllBytes(old.resolve("alert.json")), Alerts.Details.class);
        location = Location.of(old.toString());
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();

        Alerts.Details restored = askAlerts(
                "a-1", alerts -> alerts.get(Long.parseLong(saved.alert().id())));
        assertThat(restored.alert().state()).isEqualTo(Alerts.State.FRAUD);
        assertThat(restored)
                .usingRecursiveComparison()
                .ignoringExpectedNullFields()
                .ignoringFields("watermark", "edges.firstSeen")
                .isEqualTo(saved);
        long firstSeen = saved.edges().getFirst().firstSeen();
        assertThat(restored.edges())
                .extracting(Alerts.Edge::firstSeen)
                .containsOnly(Dates.stampOf(Dates.shownAt(world.nowMillis()).fade(Dates.of(firstSeen))));
        Alerts.Numbers watched = askAlerts("a-1", alerts -> alerts.numbers(Alerts.ListName.WATCH));
        assertThat(watched).isEqualTo(Json.read(Files.readAllBytes(old.resolve("watch.json")), Alerts.Numbers.class));
    }

    /** A node would have to hold the whole row on its heap to slice it. */
    @Test
    void aLargeHubIsRestoredInSlices() {
        long hub = Model.number(1);
        LongStream.range(0, 270_000).forEach(i -> graph.link(hub, 1_500_000_000L + 3_701 * i));
        graph.backUp(location, watermark + 100, folder);
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();

        for (int i = 0; i < 3; i++) {
            ingest(graph.grow(2_000));
            Answers.Count count = ask(answers -> answers.count(moment));
            assertThat(List.of(count.triangles(), count.edges()))
                    .containsExactly(graph.triangles(), (long) graph.edges().size());
        }
        assertThat(ask(answers -> answers.triangles(Model.number(2), 1_000, null, moment))
                        .triangles())
                .hasSize((int) graph.triangles(Model.number(2)));
        assertThat(world.machines())
                .allMatch(machine -> machine.platform().counters().get(Counter.HUB_CHANGES) == 0);
    }

    /** The machines come one after another, so the first reads every part from the backup, and the last only its own. */
    @Test
    void throughAnExchangeEachMachineGetsTheSameFilesWithoutReadingTheWholeBackup() {
        LongStream.range(0, 270_000).forEach(i -> graph.link(Model.number(1), 1_500_000_000L + 3_701 * i));
        graph.backUp(location, watermark + 100, folder);
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        Intercepted watched =
                new Intercepted(Location.of(folder.resolve("in parts").toString()), "", () -> {});
        location = watched;
        try (BackupWorker worker = worker(cluster(_ -> {}), null, 50_000, _ -> true)) {
            finish(worker);
        }
        Machine last = world.machines().getLast();

        for (Machine machine : world.machines()) {
            exchange = null;
            Map<String, String> alone = restoredFiles(machine, "alone");
            exchange = Location.of(folder.resolve("exchange").toString());
            if (machine.equals(last)) {
                assertThatDamagedPilesAreRefused(machine);
            }
            watched.read.clear();
            assertThat(restoredFiles(machine, "together")).isNotEmpty().isEqualTo(alone);
        }

        assertThat(watched.read).filteredOn(name -> name.contains("edges")).hasSize(1);
        assertThat(folder.resolve("exchange")).isEmptyDirectory();
    }

    private void assertThatDamagedPilesAreRefused(Machine machine) {
        String shared = exchange.folders().getFirst();
        Map<String, byte[]> piles = new HashMap<>();
        exchange.files(shared).stream()
                .filter(name -> name.startsWith("pile"))
                .map(name -> shared + "/" + name)
                .forEach(name -> piles.put(name, exchange.read(name).orElseThrow()));
        piles.keySet().forEach(name -> exchange.write(name, new byte[3]));
        assertThatThrownBy(() -> restoredFiles(machine, "together")).hasMessageContaining("missing or damaged");
        piles.forEach(exchange::write);
    }

    private Map<String, String> restoredFiles(Machine machine, String attempt) {
        FileDisk disk = restore(machine, 8, attempt);
        return disk.paths().stream()
                .collect(Collectors.toMap(path -> path, path -> Manifest.sha256(disk.readAll(path))));
    }

    @Test
    void aBackupThatOutlastsTheHistoryIsExactAtItsWatermark() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        long beganMillis = world.nowMillis();
        TreeMap<Long, List<List<Long>>> edgesByStamp = new TreeMap<>(Map.of(0L, graph.edges()));
        int[] calls = {0};
        Answers growing = (Answers) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Answers.class}, (_, method, arguments) -> {
                    if (++calls[0] == 300) {
                        world.machine("c-2").kill();
                    } else if (calls[0] % 10 == 0) {
                        ingest(graph.grow(20));
                        edgesByStamp.put(moment.minWatermark(), graph.edges());
                    }
                    world.runFor(80);
                    return ask(answers -> invoke(method, answers, arguments));
                });
        try (BackupWorker worker = worker(growing, null, 4, _ -> true)) {
            long taken = finish(worker);
            assertThat(taken - beganMillis).isGreaterThan(1_000L * HISTORY_S);
            assertThat(Model.edgesOf(Backup.open(location, taken)))
                    .isEqualTo(edgesByStamp.floorEntry(taken).getValue());
            EdgeCode code = Backup.open(location, taken).manifest().edgeCode();
            Map<List<Long>, Integer> dates = new HashMap<>();
            edgesByStamp.forEach(
                    (stamp, edges) -> edges.forEach(edge -> dates.putIfAbsent(edge, Dates.live(Dates.of(stamp)))));
            Model.readEdges(
                    Backup.open(location, taken),
                    (first, second) -> assertThat(code.date(second))
                            .isEqualTo(dates.get(List.of(code.smaller(first), code.larger(first, second)))));
        }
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
    void restoredEdgesCanBeErasedAndStayForOneWindowAfterTheBackup() {
        topology = topology.with(topology.settings().withForgetting(60, 86_400));
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        long erased = Model.number(3);
        moment = Moment.atLeast(world.machine("a-1")
                .call(() -> engines.get("a-1").privacy().erase(List.of(erased)))
                .stamp());
        graph.erase(erased);
        world.runFor(watermark + 55_000 - world.nowMillis());
        moment = Moment.asOf(watermark + 50_000);
        assertExact();
        world.runFor(30_000);
        Answers.Count later = ask(answers -> answers.count(Moment.LATEST));
        assertThat(List.of(later.triangles(), later.edges())).containsOnly(0L);
    }

    /** An edge's age is known to within the slack of 20 s in each of the two clusters, and within a grain between them. */
    @Test
    void edgesKeepTheirAgesThroughABackupAndARestore() {
        topology = topology.with(topology.settings().withForgetting(200, 86_400));
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        world.runFor(60_000);
        backUpWithAges(_ -> {});
        Model later = new Model();
        Edges repeats = later.grow(1_000);
        ingest(repeats);
        long seenAgain = moment.minWatermark();
        world.runFor(80_000);

        Manifest second = backUpWithAges(_ -> {});
        long nowMillis = world.nowMillis();
        world.close();
        world = new World(2, topology);
        world.runFor(nowMillis - world.nowMillis());
        topology = topology.with(topology.settings().withParts(1, 2));
        world.machines().forEach(machine -> restore(machine, 8));
        startAll();

        assertThat(second.previous()).isNotNull();
        assertExactAt(watermark + 200_000);
        graph.rows.clear();
        graph.rows.putAll(later.rows);
        assertExactAt(watermark + 242_000);
        assertExactAt(seenAgain + 200_000);
        graph.rows.clear();
        assertExactAt(seenAgain + 242_000);
    }

    @Test
    void edgesThatExpireDuringABackupDoNotGetAnotherWindow() {
        startJustBeforeAllEdgesExpire();
        backUpWhileAllEdgesExpire(() -> {});
        long nowMillis = world.nowMillis();
        world.close();
        world = new World(2, topology);
        world.runFor(nowMillis - world.nowMillis());
        world.machines().forEach(machine -> restore(machine, 8));
        startAll();

        assertExactAt(watermark + 200_000);
        graph.rows.clear();
        assertExactAt(nowMillis + 22_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"20", "199", "2000", "0", "0 200"})
    void aBackupDatesItsEdgesWhateverTheWindowBecomesMeanwhile(String windows) {
        startJustBeforeAllEdgesExpire();
        backUpWhileAllEdgesExpire(() -> {
            for (String seconds : windows.split(" ", -1)) {
                setRetention(Long.parseLong(seconds));
                world.runFor(12_000);
                ingest(someRepeats());
            }
        });
    }

    /** The graphs run ahead of a frozen T, and have dropped the ages of edges that are still there at T. */
    @Test
    void aBackupAtAFrozenTDatesItsEdges() {
        startJustBeforeAllEdgesExpire();
        List.of(world.machine("c-1"), world.machine("c-2")).forEach(Machine::kill);
        world.runFor(50_000);
        long frozen = backUpWhileAllEdgesExpire(() -> {});

        setRetention(0);
        world.runFor(15_000);
        location = Location.of(folder.resolve("other backups").toString());
        assertThat(backUpWhileAllEdgesExpire(() -> {})).isEqualTo(frozen);
    }

    @Test
    void soDoesOneDuringWhichANodeDies() {
        startJustBeforeAllEdgesExpire();
        backUpWhileAllEdgesExpire(world.machine("a-1")::kill);
    }

    /** The reads fall into all stages of the later epochs, in which edges are seen again, leave and come back. */
    @Test
    void theAgesAtAWatermarkStayTheSameWhileTheGraphChanges() {
        topology = topology.with(topology.settings().withForgetting(20, 86_400));
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        Model traffic = new Model();
        List<Edges> batches = Stream.generate(() -> traffic.grow(100)).limit(30).toList();
        Random random = new Random(1);
        Machine producer = world.machine("a-2");
        producer.platform().scope().spawn("produce", () -> {
            while (true) {
                engines.get("a-2")
                        .ingest()
                        .save(new Ingest.Batch(null, 0, batches.get(random.nextInt(batches.size()))));
                producer.platform().scheduler().sleep(random.nextInt(1_500));
            }
        });
        world.runFor(30_000);
        moment = Moment.asOf(ask(answers -> answers.count(Moment.LATEST)).watermark());
        List<List<Long>> first = export(ExportTable.AGES);
        assertThat(first.stream().map(row -> row.subList(0, 2))).isEqualTo(export(ExportTable.EDGES));
        assertThat(first.stream().map(row -> row.get(2)).distinct()).hasSizeGreaterThan(10);

        for (long end = world.nowMillis() + 2_000L * HISTORY_S; world.nowMillis() < end; ) {
            world.runFor(random.nextInt(400));
            assertThat(export(ExportTable.AGES)).isEqualTo(first);
        }
    }

    private void startJustBeforeAllEdgesExpire() {
        topology = topology.with(topology.settings().withForgetting(200, 86_400));
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        world.runFor(watermark + 190_000 - world.nowMillis());
    }

    private Privacy.Retention retention() {
        return world.machine("b-2").call(engines.get("b-2").privacy()::retention);
    }

    private void setRetention(long seconds) {
        world.machine("b-2").call(() -> engines.get("b-2").privacy().setRetention(seconds, true));
    }

    private Edges someRepeats() {
        Edges repeats = new Edges(0);
        graph.edges().stream().limit(500).forEach(edge -> repeats.add(edge.getFirst(), edge.getLast()));
        return repeats;
    }

    /**
     * All edges are there at the backup's watermark, which it returns, and their window has ended by the time that they
     * are read. Each must be due at the visit that it was restored with.
     */
    private long backUpWhileAllEdgesExpire(Runnable beforeTheEdges) {
        boolean[] hasBegun = {false};
        Manifest taken = backUpWithAges(arguments -> {
            if (arguments[0] == ExportTable.AGES && !hasBegun[0]) {
                hasBegun[0] = true;
                beforeTheEdges.run();
                world.runFor(Math.max(0, watermark + 225_000 - world.nowMillis()));
            }
        });
        EdgeCode code = taken.edgeCode();
        Timetable.Periods periods =
                new Timetable(Long.parseLong(retention().seed()), 2, retention().epochMs()).periods(200);
        List<Long> periodsLate = new ArrayList<>();
        Model.readEdges(Backup.toRestore(location, null), (first, second) -> {
            long smaller = code.smaller(first);
            long larger = code.larger(first, second);
            periodsLate.add(
                    periods.endOf(smaller, larger, code.lastSeen(second)) - periods.endOf(smaller, larger, watermark));
        });
        assertThat(periodsLate)
                .as("when the edges were last seen")
                .hasSameSizeAs(graph.edges())
                .containsOnly(0L);
        return taken.watermark();
    }

    /** One worker is slow, and fails once. Meanwhile edges are seen again, expire and come back, and a number is erased. */
    @Test
    void workersSaveTheirPartsWithAgesForLongerThanOneTCanBeHeld() {
        topology = topology.with(topology.settings().withForgetting(200, 600));
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        long beganMillis = world.nowMillis();
        Model traffic = new Model();
        List<Object> slowCursors = new ArrayList<>();
        Answers slow = cluster(arguments -> {
            if (arguments[0] == ExportTable.AGES) {
                slowCursors.add(arguments[2]);
                if (slowCursors.size() == 100) {
                    throw new TercetException(ErrorCode.NO_REPLY, "the link is down");
                } else if (slowCursors.size() == 110) {
                    world.machine("a-1").call(() -> engines.get("a-1").privacy().erase(List.of(Model.number(5))));
                } else if (slowCursors.size() % 4 == 0) {
                    ingest(traffic.grow(40));
                }
                world.runFor(600);
            }
        });
        try (BackupWorker quick = worker(cluster(_ -> {}), "quick", 1_000, part -> part > 0)) {
            try (BackupWorker failing = worker(slow, "slow", 3, part -> part == 0)) {
                assertThatThrownBy(() -> finish(failing, quick)).hasMessageContaining("the link is down");
            }
            try (BackupWorker resumed = worker(slow, "slow", 3, part -> part == 0)) {
                moment = Moment.asOf(finish(resumed, quick));
            }
        }

        assertThat(slowCursors).as("its part is begun only once").containsOnlyOnce("0/6" + ExportTable.MARK_LIVE);
        assertThat(graph.warnings).isEmpty();
        assertThat(folder).isDirectoryNotContaining("glob:**/tercet-backup-*");
        Backup backup = Backup.open(location, null);
        assertThat(backup.manifest().watermark() - beganMillis).isGreaterThan(600_000 / 4);
        Map<List<Long>, List<Long>> truth = new HashMap<>();
        export(ExportTable.AGES).forEach(row -> truth.put(row.subList(0, 2), row));
        assertThat(truth).hasSizeGreaterThan(1_000);
        EdgeCode code = backup.manifest().edgeCode();
        Timetable.Periods periods = code.latest();
        Model.readEdges(backup, (first, second) -> {
            List<Long> row = truth.remove(List.of(code.smaller(first), code.larger(first, second)));
            assertThat(periods.endOf(row.get(0), row.get(1), code.lastSeen(second)))
                    .as("the end of its period")
                    .isEqualTo(periods.endOf(row.get(0), row.get(1), row.get(2)));
            assertThat(Dates.stampOf(code.date(second))).isEqualTo(row.get(3));
        });
        assertThat(truth).isEmpty();
    }

    @Test
    void noAgeIsTooEarlyIfRetentionIsFirstTurnedOnDuringABackup() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        try (BackupWorker early = worker(cluster(_ -> {}), "early", 1_000, part -> part > 0)) {
            assertWaits(early);
            world.runFor(45_000);
            ingest(someRepeats());
            setRetention(200);
            world.runFor(12_000);
            try (BackupWorker late = worker(cluster(_ -> {}), "late", 1_000, part -> part == 0)) {
                finish(late, early);
            }
        }

        Backup backup = Backup.open(location, null);
        EdgeCode code = backup.manifest().edgeCode();
        assertThat(code.retentionS()).isEqualTo(200);
        Model.readEdges(
                backup,
                (first, second) -> assertThat(code.latest()
                                .endOf(code.smaller(first), code.larger(first, second), code.lastSeen(second)))
                        .isGreaterThanOrEqualTo(moment.minWatermark()));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void atAFrozenTNoWorkerTrustsTheNotesOfTheLastBackup(boolean isFirstPartEarly, boolean isDeleted) {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        backUpWithAges(_ -> {});
        ingest(graph.grow(500));
        world.runFor(3_000);
        List.of(world.machine("c-1"), world.machine("c-2")).forEach(Machine::kill);
        world.runFor(10_000);
        moment = Moment.LATEST;
        IntPredicate isEarly = part -> part < 3 == isFirstPartEarly;
        try (BackupWorker early = worker(cluster(_ -> {}), "early", 1_000, isEarly);
                BackupWorker late = worker(cluster(_ -> {}), "late", 1_000, isEarly.negate())) {
            String taken = Long.toString(finish(early, late));
            if (isDeleted) {
                location.delete(taken, location.files(taken));
            } else {
                chainMillis = 0;
            }
        }

        try (BackupWorker early = worker(cluster(_ -> {}), "early", 1_000, isEarly)) {
            assertWaits(early);
            try (BackupWorker late = worker(cluster(_ -> {}), "late", 1_000, isEarly.negate())) {
                finish(late, early);
            }
        }
        assertThat(Backup.open(location, null).chain()).hasSize(isDeleted ? 2 : 1);
        assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
    }

    @Test
    void aBackupWhoseFileIsLostMeanwhileFailsAndCanBeRepeated() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        Location place = location;
        location = new Intercepted(
                place,
                "counts-5",
                () -> place.delete(Backup.watermarks(place).getLast().toString(), List.of("edges-2-0")));

        assertThatThrownBy(() -> backUpWithAges(_ -> {})).hasMessageContaining("edges-2-0 is missing");
        long taken = backUpWithAges(_ -> {}).watermark();
        assertThat(Model.edgesOf(Backup.open(location, taken))).isEqualTo(graph.edges());
    }

    /** The first worker has read all parts back by the time it copies the alerts, and has yet to write the manifest. */
    @ParameterizedTest
    @ValueSource(strings = {"alerts", "manifest", "end"})
    void nobodyWaitsForEverIfAWorkerThatHasStoredItsPartsIsRunAgainAt(String when) {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        List<BackupWorker> others = new ArrayList<>();
        Runnable rerun = () -> {
            beforeAlerts = () -> {};
            others.removeLast().close();
            world.runFor(2_000);
            others.add(worker(cluster(_ -> {}), "rerun", 1_000, part -> part == 1));
            others.getLast().step(() -> 0);
        };
        beforeAlerts = when.equals("alerts") ? rerun : () -> {};
        location = when.equals("manifest") ? new Intercepted(location, "manifest", rerun) : location;
        others.add(worker(cluster(_ -> {}), "untouched", 1_000, part -> part > 1));
        others.add(worker(cluster(_ -> {}), "rerun", 1_000, part -> part == 1));
        OptionalLong taken;
        try (BackupWorker first = worker(cluster(_ -> {}), "first", 1_000, part -> part == 0)) {
            for (int steps = 0; (taken = first.step(() -> 0)).isEmpty(); steps++) {
                assertThat(steps).isLessThan(100);
                others.forEach(other -> other.step(() -> 0));
            }
        }
        if (when.equals("end")) {
            rerun.run();
        }
        for (BackupWorker other : others) {
            try (other) {
                assertThat(resultAfterMinutes(other)).isEqualTo(taken);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateRerunWithoutDraftsEndsButTheFirstCommandOfTheNextBackupWaits(boolean hasParts) throws IOException {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        IntPredicate isOwn = part -> hasParts && part == 1;
        OptionalLong taken = backUpUntilOneIsKilled(isOwn);
        world.runFor(2_000);
        for (OptionalLong expected : List.of(taken, OptionalLong.empty())) {
            try (BackupWorker next = worker(cluster(_ -> {}), "other", 1_000, isOwn)) {
                assertThat(resultAfterMinutes(next)).isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMachineThatMissedTheEndOfOneBackupTakesPartInTheNext(boolean isFirstToBegin) throws IOException {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        long last = backUpUntilOneIsKilled(part -> part == 1).orElseThrow();
        if (isFirstToBegin) {
            world.machines().forEach(Machine::kill);
            world.runFor(3_600_000);
            startAll();
        }
        world.runFor(20_000);

        try (BackupWorker early = worker(cluster(_ -> {}), "other", 1_000, part -> part == 1)) {
            if (isFirstToBegin) {
                assertThat(resultAfterMinutes(early)).isEmpty();
            }
            try (BackupWorker third = worker(cluster(_ -> {}), "third", 1_000, part -> part > 1)) {
                assertThat(resultAfterMinutes(early)).isEmpty();
                try (BackupWorker late = worker(cluster(_ -> {}), "first", 1_000, part -> part == 0)) {
                    assertThat(finish(late, early, third)).isGreaterThan(last);
                }
            }
        }
    }

    private static OptionalLong resultAfterMinutes(BackupWorker worker) {
        return LongStream.range(0, 10)
                .flatMap(_ -> worker.step(() -> 20_000).stream())
                .findFirst();
    }

    /** The worker "other" stores its parts, but neither sees the end nor keeps its drafts. */
    private OptionalLong backUpUntilOneIsKilled(IntPredicate isOwn) throws IOException {
        OptionalLong taken;
        try (BackupWorker first = worker(cluster(_ -> {}), "first", 1_000, isOwn.negate());
                BackupWorker killed = worker(cluster(_ -> {}), "other", 1_000, isOwn)) {
            for (int steps = 0; (taken = first.step(() -> 0)).isEmpty(); steps++) {
                assertThat(steps).isLessThan(100);
                killed.step(() -> 0);
            }
            Files.move(Path.of(killed.draftFolder()), folder.resolve("lost"));
        }
        return taken;
    }

    @Test
    void aWorkerWithoutPartsSeesALongBackupEnd() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        try (BackupWorker idle = worker(cluster(_ -> {}), "idle", 1_000, _ -> false);
                BackupWorker slow = worker(cluster(_ -> {}), "slow", 1_000, _ -> true)) {
            world.runFor(40_000);
            assertWaits(idle);
            finish(slow, idle);
        }
    }

    private static void assertWaits(BackupWorker worker) {
        for (int step = 0; step < 10; step++) {
            assertThat(worker.step(() -> 0)).isEmpty();
        }
    }

    @Test
    void onlyThePartWhoseEarlierFileIsDamagedIsStoredInFull() throws IOException {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        Manifest first = backUpWithAges(_ -> {});
        Files.write(folder.resolve("backups/" + first.watermark() + "/edges-2-0"), new byte[1]);
        ingest(graph.grow(5));

        Manifest second = backUpWithAges(_ -> {});
        assertThat(second.previous()).isEqualTo(first.watermark());
        assertThat(second.bytes()).isLessThan(first.bytes() / 2);
        assertThat(graph.warnings).singleElement().asString().contains("edges-2-0");
        assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
    }

    @Test
    void aPartWhoseChangesAreGoneIsReadAgain() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        try (BackupWorker interrupted = worker(cluster(_ -> {}), null, 3, _ -> true)) {
            assertThat(interrupted.step(() -> 0)).isEmpty();
        }
        for (int minute = 0; minute < 8; minute++) {
            ingest(graph.grow(500));
            world.runFor(60_000);
        }
        backUpWithAges(_ -> {});
        assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
    }

    /** With 15 bytes an edge there is room for the drafts, but not for a first backup on the same disk. */
    @ParameterizedTest
    @ValueSource(ints = {5, 15})
    void aBackupThatWillNotFitIsRefusedBeforeItReadsAPage(int bytesAnEdge) {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        long roomBytes = (long) bytesAnEdge * graph.edges().size();
        disks = _ -> diskWith(roomBytes);
        location = new FolderLocation(folder.resolve("first"), disks);

        assertThatThrownBy(() ->
                        backUpWithAges(arguments -> assertThat(arguments[0]).isNotInstanceOf(ExportTable.class)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.DISK_FULL)
                .hasMessageContainingAll(folder.toString(), "--scratch");
        assertThat(folder).isDirectoryNotContaining("glob:**/tercet-backup-*");
    }

    @Test
    void draftsGiveTheirRoomBackWhenTheirDiskRunsShort() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        int[] calls = {0};
        disks = _ -> diskWith(calls[0] < 10 ? 1L << 30 : 0);

        assertThatThrownBy(() -> backUpWithAges(_ -> calls[0]++))
                .hasFieldOrPropertyWithValue("code", ErrorCode.DISK_FULL);
        assertThat(calls[0]).isEqualTo(10);
        assertThat(folder).isDirectoryNotContaining("glob:**/tercet-backup-*");
    }

    @Test
    void aBackupLeavesTheReserveOfItsPlaceAndGoesOnOnceThereIsRoom() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        long[] roomBytes = {1L << 30};
        location = new FolderLocation(folder.resolve("backups"), _ -> diskWith(roomBytes[0]));
        List<Object> asked = new ArrayList<>();
        Consumer<Object[]> noting = arguments -> asked.add(arguments[0] == ExportTable.AGES ? arguments[2] : "");
        Consumer<Object[]> filling = arguments -> roomBytes[0] = arguments[0] == ExportTable.AGES ? 0 : roomBytes[0];

        assertThatThrownBy(() -> backUpWithAges(noting.andThen(filling)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.DISK_FULL);
        roomBytes[0] = 1L << 30;
        long taken = backUpWithAges(noting).watermark();

        assertThat(asked).as("a part is begun only once").containsOnlyOnce("0/6" + ExportTable.MARK_LIVE);
        assertThat(Model.edgesOf(Backup.open(location, taken))).isEqualTo(graph.edges());
    }

    private static DiskRoom diskWith(long bytesAboveTheReserve) {
        return new DiskRoom("disk", (2L << 30) + bytesAboveTheReserve, 100L << 30);
    }

    private Manifest backUpWithAges(Consumer<Object[]> beforeEachCall) {
        try (BackupWorker worker = worker(cluster(beforeEachCall), null, 300, _ -> true)) {
            return Backup.open(location, finish(worker)).manifest();
        }
    }

    private Answers cluster(Consumer<Object[]> beforeEachCall) {
        return (Answers) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Answers.class}, (_, method, arguments) -> {
                    beforeEachCall.accept(arguments);
                    return ask(answers -> invoke(method, answers, arguments));
                });
    }

    /** They take turns, and must all end at the same watermark. */
    private long finish(BackupWorker... workers) {
        Map<BackupWorker, Long> ended = new HashMap<>();
        for (int steps = 0; ended.size() < workers.length; steps++) {
            assertThat(steps).isLessThan(1_000);
            BackupWorker next = workers[steps % workers.length];
            if (!ended.containsKey(next)) {
                next.step(() -> 0).ifPresent(at -> ended.put(next, at));
            }
        }
        assertThat(ended.values()).containsOnly(ended.get(workers[0]));
        return ended.get(workers[0]);
    }

    private BackupWorker worker(Answers cluster, String name, int pageRows, IntPredicate isOwn) {
        BackupWorker.Source source = new BackupWorker.Source() {
            @Override
            public Operations.Identity identity() {
                return graph.cluster;
            }

            @Override
            public List<Answers> clients() {
                return List.of(cluster, cluster);
            }

            @Override
            public int parts() {
                return topology.sites().size() * topology.settings().parts();
            }

            @Override
            public List<Integer> ownParts() {
                return IntStream.range(0, parts()).filter(isOwn).boxed().toList();
            }

            @Override
            public Privacy.Retention retention() {
                return world.machine("b-2").call(engines.get("b-2").privacy()::retention);
            }

            @Override
            public void addAlertsTo(BackupWriter writer, long at) {
                beforeAlerts.run();
            }

            @Override
            public SavedBatches savedThrough(long at, int page) {
                return world.machine("b-2")
                        .call(() -> engines.get("b-2").ingest().savedThrough(at, page));
            }

            @Override
            public Privacy.OrderPage erasures(String cursor) {
                beforeErasures.run();
                return askPrivacy(privacy -> privacy.erasures(0, cursor));
            }

            @Override
            public String keepDraftKey(String drafts, String key) {
                return keepKey(drafts, key);
            }

            @Override
            public int format() {
                return clusterFormat;
            }

            @Override
            public void giveWay() {}

            @Override
            public void warn(String text) {
                graph.warnings.add(text);
            }
        };
        return new BackupWorker(
                source,
                new BackupWorker.Job(location, name, moment, 0, chainMillis, folder, pageRows),
                Runnable::run,
                new Progress(),
                disks);
    }

    private void assertExactAt(long stamp) {
        world.runFor(Math.max(0, stamp + 2_000 - world.nowMillis()));
        moment = Moment.asOf(stamp);
        assertExact();
    }

    @Test
    void alertsAndListsAreRestoredAndLaterChangesSurviveALateNode() throws IOException {
        List<Alerts.Listed> watch = List.of(new Alerts.Listed(7, "kari", 5, "a note"));
        List<Alerts.Details> saved =
                LongStream.rangeClosed(20, 70).mapToObj(RestoreTest::alert).toList();
        graph.alerts.add(new AlertArchive(List.of(), List.of(), watch));
        graph.alerts.add(new AlertArchive(saved.subList(0, 20), List.of(), List.of()));
        graph.alerts.add(new AlertArchive(saved.subList(20, 51), List.of(), List.of()));
        graph.backUp(location, watermark + 100, folder);
        world.machines().forEach(machine -> restore(machine, 7));
        world.machines().stream()
                .filter(machine -> !machine.name().equals("c-2"))
                .forEach(this::start);
        world.runFor(10_000);

        for (Alerts.Details alert : saved) {
            Alerts.Details restored = askAlerts(
                    "a-1", alerts -> alerts.get(Long.parseLong(alert.alert().id())));
            assertThat(restored)
                    .usingRecursiveComparison()
                    .ignoringFields("watermark")
                    .isEqualTo(alert);
        }
        askAlerts("a-1", alerts -> alerts.edit(40, new Alerts.Edit(Alerts.State.BENIGN, null, null, null), "ola"));
        start(world.machine("c-2"));
        world.runFor(8_000);

        assertThat(askAlerts("c-2", alerts -> alerts.get(40)).alert().state()).isEqualTo(Alerts.State.BENIGN);
        assertThat(askAlerts("c-2", alerts -> alerts.feed(0, 100)).alerts()).hasSameSizeAs(saved);
        assertThat(askAlerts("c-2", alerts -> alerts.numbers(Alerts.ListName.WATCH))
                        .numbers())
                .isEqualTo(watch);
        Files.write(folder.resolve("backups/" + (watermark + 100) + "/alerts-2"), new byte[1]);
        assertThatThrownBy(() -> restore(world.machine("a-1"), 8)).hasMessageContaining("/alerts-2 is cut short");
    }

    @Test
    void aRestoredClusterDoesNotDenyABatchOfItsBackup() {
        startAll();
        Ingest.Batch batch = new Ingest.Batch("p", 1, graph.grow(10));
        moment = Moment.atLeast(world.machine("a-1")
                .call(() -> engines.get("a-1").ingest().save(batch))
                .stamp());
        backUpWithAges(_ -> {});
        restoreAnew();

        assertThat(catchThrowable(() -> world.machine("a-1")
                        .call(() -> engines.get("a-1").ingest().stampOf("a", "p", 1))))
                .as("the look-up of a batch that is counted")
                .satisfiesAnyOf(
                        failure -> assertThat(failure).isNull(),
                        failure -> assertThat(failure).hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE));
    }

    @Test
    void itKnowsIfItsBackupListedNoBatchesAlsoAfterASecondRestore() {
        clusterFormat = 9;
        startAll();
        long stamp = saveNamed(1);
        moment = Moment.atLeast(stamp);
        assertThat(unlistedThrough()).isEmpty();

        for (int restores = 1; restores <= 2; restores++) {
            backUpWithAges(_ -> {});
            assertThat(notesOfARestore()).anyMatch(note -> note.contains("410"));
            restoreAnew(10 + restores);
            clusterFormat = Build.FORMAT;

            assertThat(unlistedThrough().orElseThrow()).isBetween(stamp, saveNamed(1 + restores) - 1);
        }
    }

    @Test
    void aReplayFindsTheErasuresOfEveryEarlierClusterButTheOwnListHasNone() {
        startAll();
        ingest(graph.grow(100));
        backUpWithAges(_ -> {});
        List<Long> erased = new ArrayList<>();

        for (int restores = 1; restores <= 2; restores++) {
            erased.add(erase(Model.number(restores)));
            assertThat(backUpWithAges(_ -> {}).previous()).isNotNull();
            assertThat(notesOfARestore()).noneMatch(note -> note.contains("--since 0"));
            String salt = askPrivacy(privacy -> privacy.erasures(0, null)).salt();
            // Two worlds with one seed would draw the same salt.
            restoreAnew(10 + restores, 1 + restores);

            assertThat(erasedAsAReplayFinds()).isEqualTo(erased);
            Privacy.OrderPage own = askPrivacy(privacy -> privacy.erasures(0, null));
            assertThat(own.erasures()).isEmpty();
            assertThat(own.salt()).as("keeps a drill out of the exported list").isNotEqualTo(salt);
        }
        erased.add(erase(Model.number(3)));
        world.machines().forEach(Machine::losePower);
        startAll();
        assertThat(erasedAsAReplayFinds()).isEqualTo(erased);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreSaysIfErasuresAreMissingAlsoAfterASecondRestore(boolean isUnreadable) {
        if (isUnreadable) {
            beforeErasures = () -> {
                throw new TercetException(ErrorCode.NOT_READY, "no quorum");
            };
        } else {
            clusterFormat = 10;
        }
        startAll();
        erase(Model.number(1));
        Manifest first = backUpWithAges(_ -> {});
        assertThat(first.erasureFiles()).isEmpty();
        assertThat(first.format())
                .as("the newest, if it has days")
                .isEqualTo(isUnreadable ? Manifest.FORMAT : Manifest.BATCHES_FORMAT);
        assertThat(graph.warnings).filteredOn(text -> text.contains("erasures")).hasSize(isUnreadable ? 1 : 0);
        assertThat(notesOfARestore()).anyMatch(note -> note.contains("--since 0"));

        restoreAnew();
        clusterFormat = Build.FORMAT;
        beforeErasures = () -> {};
        erase(Model.number(2));
        assertThat(backUpWithAges(_ -> {}).format()).isEqualTo(Manifest.FORMAT);
        assertThat(notesOfARestore()).anyMatch(note -> note.contains("--since 0"));
    }

    /** One of the two nodes also leads the lane. */
    @ParameterizedTest
    @ValueSource(strings = {"a-1", "a-2"})
    void anErasureWhoseNodeDiedBeforeListingItIsInTheBackupsList(String node) {
        startAll();
        ingest(Edges.wrap(new long[] {Model.number(1), Model.number(2)}));
        world.machines()
                .forEach(each -> each.run(() ->
                        engines.get(each.name()).watchForRings((_, _) -> CompletableFuture.completedFuture(null))));
        world.machine("b-2")
                .run(() -> engines.get("b-2").alerts().add(Alerts.ListName.WATCH, Model.number(1), "", "kari"));
        world.runFor(2_000);
        Machine machine = world.machine(node);
        AtomicBoolean isSaved = new AtomicBoolean();
        world.onOpen(
                (opener, path) -> isSaved.compareAndSet(false, opener.equals(machine) && path.startsWith("alerts/")));
        var _ = machine.start(() -> engines.get(node).privacy().erase(List.of(Model.number(1))));
        assertThat(world.runUntil(isSaved::get, 3_000)).isTrue();
        machine.losePower();
        world.runFor(1_000);
        moment = Moment.atLeast(world.nowMillis());

        backUpWithAges(_ -> {});
        assertThat(notesOfARestore()).noneMatch(note -> note.contains("--since 0"));
        restoreAnew();

        assertThat(ask(answers -> answers.subscribers(List.of(Model.number(1)), Moment.LATEST))
                        .subscribers())
                .allMatch(row -> row.contacts() == 0);
        assertThat(erasedAsAReplayFinds()).containsExactly(Model.number(1));
    }

    @Test
    void aBackupWhoseErasuresAreDamagedIsRefused() {
        startAll();
        erase(Model.number(1));
        Manifest backup = backUpWithAges(_ -> {});
        location.write(
                backup.watermark() + "/" + backup.erasureFiles().getFirst().name(), new byte[] {'[', ']'});

        assertThatThrownBy(() -> Backup.open(location, null).verify(new Progress()))
                .hasMessageContaining("erasures-0");
        assertThatThrownBy(() -> restore(world.machine("a-1"), 7)).hasMessageContaining("erasures-0");
    }

    private long erase(long number) {
        moment = Moment.atLeast(
                askPrivacy(privacy -> privacy.erase(List.of(number))).end());
        return number;
    }

    private List<Long> erasedAsAReplayFinds() {
        List<Long> numbers = IntStream.range(1, 5).mapToObj(Model::number).toList();
        List<Long> erased = new ArrayList<>();
        for (String next = Privacy.inheritedCursor(0); next != null; ) {
            String cursor = next;
            Privacy.Matches page = Privacy.Matches.of(askPrivacy(privacy -> privacy.erasures(0, cursor)), numbers);
            erased.addAll(page.erased().keySet());
            next = page.next();
        }
        return erased;
    }

    private <T> T askPrivacy(Function<Privacy, T> request) {
        return world.machine("b-2").call(() -> request.apply(engines.get("b-2").privacy()));
    }

    private OptionalLong unlistedThrough() {
        return world.machine("b-1").call(engines.get("b-1").ingest()::unlistedThrough);
    }

    private List<String> notesOfARestore() {
        return new Restore(Backup.open(location, null), topology, 1, folder, null).notes();
    }

    @Test
    void itDeniesJustTheOthersAlsoWithOtherLanesAndAfterASecondRestore() {
        startAll();
        List<Long> saved = List.of(0L, 1L, 2L, 4L, 7L);
        saved.forEach(sequence -> moment = Moment.atLeast(saveNamed(sequence)));
        try (BackupWorker worker = worker(cluster(_ -> {}), null, 300, _ -> true)) {
            worker.step(() -> 0);
            assertThat(saveNamed(3)).isGreaterThan(finish(worker));
        }
        topology =
                topology.with(topology.settings().withEpochs(topology.settings().epochMs(), 3));
        for (int restores = 1; restores <= 2; restores++) {
            restoreAnew(10 + restores);
            for (long sequence : LongStream.range(0, 10).toArray()) {
                assertThat(catchThrowable(() -> stampOf("a", sequence)))
                        .hasFieldOrPropertyWithValue(
                                "code", saved.contains(sequence) ? ErrorCode.HISTORY_GONE : ErrorCode.NOT_FOUND);
            }
            assertThat(catchThrowable(() -> stampOf("b", 0))).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
            backUpWithAges(_ -> {});
        }
        assertThat(saveNamed(4)).isEqualTo(stampOf("a", 4));
        assertThat(unlistedThrough()).isEmpty();
        assertThat(graph.warnings).isEmpty();
    }

    @Test
    void theBatchesOfALostSiteAreListedToo() {
        startAll();
        moment = Moment.atLeast(saveNamed(5));
        world.runFor(5_000);
        List.of("a-1", "a-2").forEach(name -> world.machine(name).losePower());
        world.runFor(20_000);
        backUpWithAges(_ -> {});
        restoreAnew();
        assertThat(catchThrowable(() -> stampOf("a", 5))).hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE);
    }

    @Test
    void aClusterThatIsRestoredWithoutASiteDoesNotDenyItsBatches() {
        startAll();
        moment = Moment.atLeast(saveNamed(5));
        backUpWithAges(_ -> {});
        String renamed = Json.MAPPER.valueToTree(topology).toString().replace("\"a\"", "\"elsewhere\"");
        topology = Json.read(renamed.getBytes(StandardCharsets.UTF_8), Topology.class);
        restoreAnew();

        assertThat(catchThrowable(() -> stampOf("a", 5))).hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE);
        assertThatThrownBy(() -> stampOf("a", 6)).hasMessageContaining("no site named a");
    }

    private long saveNamed(long sequence) {
        Ingest.Batch batch = new Ingest.Batch("p", sequence, graph.grow(10));
        return world.machine("a-1")
                .call(() -> engines.get("a-1").ingest().save(batch))
                .stamp();
    }

    private long stampOf(String site, long sequence) {
        return world.machine("b-1").call(() -> engines.get("b-1").ingest().stampOf(site, "p", sequence));
    }

    /** The edges are last seen at all points of a period, also in the one in which the backup is taken. */
    @ParameterizedTest
    @ValueSource(ints = {60, 3_600})
    void everyEdgeLeavesJustWhenItWouldHaveAlsoAfterASecondRestore(int retentionS) {
        topology = topology.with(topology.settings().withForgetting(retentionS, 86_400));
        startAll();
        for (int batch = 0; batch < 10; batch++) {
            world.runFor(2_300);
            ingest(graph.grow(300));
        }
        Privacy.Retention original = retention();
        String name = world.machine("b-2")
                .call(engines.get("b-2").operations()::identity)
                .name();
        Timetable.Periods periods =
                new Windows(original, 0).codeAt(world.nowMillis(), true).latest();
        Supplier<List<List<Long>>> departures = () -> export(ExportTable.AGES).stream()
                .map(row -> List.of(row.get(0), row.get(1), periods.endOf(row.get(0), row.get(1), row.get(2))))
                .toList();
        List<List<Long>> due = departures.get();

        for (int restores = 1; restores <= 2; restores++) {
            backUpWithAges(_ -> {});
            assertThat(notesOfARestore()).anyMatch(note -> note.contains("just when it would have"));
            restoreAnew(10 + restores);

            assertThat(departures.get()).isEqualTo(due);
            assertThat(retention().seed()).isEqualTo(original.seed());
            Operations.Identity restored =
                    world.machine("b-2").call(engines.get("b-2").operations()::identity);
            assertThat(restored.name()).isNotEqualTo(name);
            graph.cluster = new Operations.Identity(graph.cluster.name(), restored.firstStamp());
        }
        for (int step = 0; retentionS == 60 && step < 12; step++) {
            long stamp = due.stream().mapToLong(List::getLast).min().orElseThrow() + 60_000 + 3_700L * step;
            world.runFor(Math.max(0, stamp + 2_000 - world.nowMillis()));
            assertThat(ask(answers -> answers.count(Moment.asOf(stamp))).edges())
                    .isEqualTo(due.stream()
                            .filter(row -> row.getLast() + 60_000 + original.epochMs() > stamp)
                            .count());
        }
    }

    @Test
    void aRestoreSaysThatEdgesMayBeLateWhileSomeAreLeftFromAnotherTimetable() {
        topology = topology.with(topology.settings().withForgetting(90, 86_400));
        startAll();
        ingest(graph.grow(300));
        setRetention(60);
        topology = topology.with(topology.settings().withForgetting(60, 86_400));
        for (boolean haveLeft : new boolean[] {false, true}) {
            world.runFor(haveLeft ? 90_000 : 10_000);
            ingest(graph.grow(300));
            backUpWithAges(_ -> {});
            assertThat(String.join(" ", notesOfARestore()))
                    .contains(haveLeft ? "just when it would have" : "later than they would have");
        }
    }

    @Test
    void soItDoesForAWindowAfterTheUpgradeToStaggeredLaps() {
        long upgraded = 10_000_000;
        List<RetentionPolicy.Era> eras = List.of(
                new RetentionPolicy.Era(3_600, 0, 0, null),
                new RetentionPolicy.Era(3_600, upgraded / 1_000, 1, null, true, 0));
        Windows windows = new Windows(new Privacy.Retention(3_600, 0, eras, 1_000, 2, "1"), 0);

        assertThat(List.of(0L, 3_600_000L, 3_800_000L))
                .map(after -> windows.areAllOnTimetableAt(upgraded + after))
                .containsExactly(false, false, true);
    }

    @Test
    void aFileThatLeavesThePartsOutGetsTheBackupsUnderTheSameRetention() {
        topology = topology.with(topology.settings().withForgetting(60, 86_400));
        startAll();
        backUpWithAges(_ -> {});
        Backup backup = Backup.open(location, null);
        Settings unstated = topology.settings().withParts(0, 3);

        // A local cluster chooses the length of its epochs afterwards.
        assertThat(List.of(unstated.withEpochs(500, 1), unstated.withParts(3, 3), unstated.withForgetting(0, 86_400)))
                .map(settings -> Restore.shaped(topology.with(settings), backup)
                        .settings()
                        .parts())
                .containsExactly(2, 3, 0);
        topology = topology.with(unstated.withParts(3, 3));
        assertThat(notesOfARestore()).anyMatch(note -> note.contains("later than they would have"));
    }

    @Test
    void restoredEdgesLeaveWithinOneSlackOfTheirWindow() {
        topology = topology.with(topology.settings().withForgetting(60, 86_400));
        startAll();
        ingest(graph.grow(2_000));
        long due = moment.minWatermark()
                + 60_000
                + new Windows(world.machine("b-2").call(engines.get("b-2").privacy()::retention), 0).slackMillisAt(0);
        world.runFor(30_000);
        backUpWithAges(_ -> {});
        restoreAnew();
        world.runFor(due + 3_000 - world.nowMillis());

        assertThat(ask(answers -> answers.count(Moment.asOf(due + 1_000))).edges())
                .as("edges beyond their window")
                .isZero();
    }

    @Test
    void aRestoreThatIsGivenUpLeavesPilesThatOnlyItsSeedOpens() {
        exchange = Location.of(folder.resolve("exchange").toString());
        restore(world.machine("a-1"), 7);
        String shared = exchange.folders().getFirst();
        List<Exchange.Pile> piles =
                new Exchange(exchange, shared, new PileCipher(7)).pilesOf(0).orElseThrow();

        assertThat(piles).isNotEmpty().allSatisfy(pile -> {
            byte[] stored = exchange.read(shared + "/" + pile.name()).orElseThrow();
            assertThat(List.of(
                            stored,
                            new PileCipher(8).apply(stored, pile.tag()),
                            new PileCipher(7).apply(stored, pile.tag())))
                    .map(this::beginsWithASubscriber)
                    .containsExactly(false, false, true);
        });
    }

    @Test
    void theDraftsOfAFailedBackupAreWorthlessOnceItCannotGoOn() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        try (BackupWorker failed = worker(cluster(_ -> {}), null, 1_000, _ -> true)) {
            failed.step(() -> 0);
            Path drafts = Path.of(failed.draftFolder());
            assertThat(canBeRead(drafts, DraftCipher.WELL_KNOWN))
                    .as("without the cluster")
                    .isFalse();
            assertThat(canBeRead(drafts, cipherFor(drafts)))
                    .as("while the backup can go on")
                    .isTrue();
            world.runFor(1_000L * HISTORY_S + 5_000);

            assertThat(canBeRead(drafts, cipherFor(drafts)))
                    .as("the drafts can be read")
                    .isFalse();
        }
    }

    private DraftCipher cipherFor(Path drafts) {
        return new DraftCipher(keepKey(
                drafts.getFileName().toString(), DraftCipher.withNewKey().key()));
    }

    private String keepKey(String drafts, String key) {
        return world.machine("b-2").call(() -> engines.get("b-2").operations().keepDraftKey(drafts, key));
    }

    private boolean canBeRead(Path drafts, DraftCipher cipher) {
        EdgeCode code = Backup.open(location, null).manifest().edgeCode();
        try {
            return DraftPage.edits(drafts.resolve("part-0/edges-0"), code, cipher)
                    .next();
        } catch (TercetException unreadable) {
            return false;
        }
    }

    private boolean beginsWithASubscriber(byte[] bytes) {
        EdgeCode code = Backup.open(location, null).manifest().edgeCode();
        try {
            Pairs pile = PairCodec.read(List.of(bytes).iterator(), EdgeCode.DATE_BITS);
            return pile.next() && graph.rows.containsKey(code.smaller(pile.first));
        } catch (RuntimeException noPairs) {
            return false;
        }
    }

    private void restoreAnew() {
        restoreAnew(8);
    }

    private void restoreAnew(long seed) {
        restoreAnew(seed, 2);
    }

    private void restoreAnew(long seed, long worldSeed) {
        long nowMillis = world.nowMillis();
        world.close();
        world = new World(worldSeed, topology);
        world.runFor(nowMillis - world.nowMillis());
        world.machines().forEach(machine -> restore(machine, seed));
        startAll();
    }

    @Test
    void aRingThatGainsMembersAfterARestoreOutgrowsItsVerdict() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        long id = Long.parseLong(alertOfRing(8).id());
        Alerts.Details judged = askAlerts(
                "a-1", alerts -> alerts.edit(id, new Alerts.Edit(Alerts.State.BENIGN, null, null, null), "ola"));
        judged.edges()
                .forEach(edge ->
                        graph.link(edge.members().getFirst(), edge.members().getLast()));
        graph.alerts.add(new AlertArchive(List.of(judged), List.of(), List.of()));
        graph.backUp(location, judged.watermark(), folder);
        restoreAnew();

        Alerts.Alert grown = alertOfRing(12);
        assertThat(grown.members()).hasSize(12);
        assertThat(grown.state()).isEqualTo(Alerts.State.NEW);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRingThatSpansARestoreRaisesAnAlertUnlessItBeganInABackfill(boolean isBackfill) {
        startAll();
        Edges before = new Edges(0);
        LongStream.rangeClosed(3, 10).forEach(one -> LongStream.range(1, one).forEach(other -> before.add(one, other)));
        Ingest.Batch batch = new Ingest.Batch(null, 0, before);
        moment = Moment.atLeast(world.machine("a-1")
                .call(() -> engines.get("a-1").ingest().save(isBackfill ? batch.asBackfill() : batch))
                .stamp());
        backUpWithAges(_ -> {});
        restoreAnew();
        world.machine("a-1")
                .run(() -> engines.get("a-1").watchForRings((_, _) -> CompletableFuture.completedFuture(null)));
        world.runFor(10_000);
        ingest(Edges.wrap(1, 2));
        world.runFor(15_000);

        assertThat(askAlerts("b-1", alerts -> alerts.feed(0, 10)).alerts())
                .as("the alerts after the restore")
                .hasSize(isBackfill ? 0 : 1);
        assertThat(export(ExportTable.AGES)).allMatch(row -> row.getLast() % 60_000 == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void aRestoreSaysWhichRingsItMayMiss(int format) {
        clusterFormat = format;
        startAll();
        backUpWithAges(_ -> {});

        assertThat(notesOfARestore())
                .filteredOn(note -> note.contains("may raise no alert"))
                .hasSize(format < 10 ? 1 : 0);
    }

    @Test
    void aRestoredClusterScansWhatItTookBeforeItsLastSiteStarted() {
        startAll();
        Edges contacts = new Edges(0);
        LongStream.rangeClosed(2, 21).forEach(contact -> contacts.add(1, contact));
        ingest(contacts);
        backUpWithAges(_ -> {});
        long nowMillis = world.nowMillis();
        world.close();
        world = new World(2, topology);
        world.runFor(nowMillis - world.nowMillis() + 30 * 86_400_000L);
        world.machines().forEach(machine -> restore(machine, 8));
        world.cutSite(2);
        world.machines().forEach(this::start);
        world.runFor(30_000);
        Machine scanner = world.machine("a-1");
        scanner.run(() -> engines.get("a-1").watchForRings((_, _) -> CompletableFuture.completedFuture(null)));
        askAlerts("a-1", alerts -> alerts.add(Alerts.ListName.WATCH, 1, "", "nils"));
        ingest(Edges.wrap(LongStream.rangeClosed(2, 21).toArray()));
        world.runFor(60_000);

        world.heal();
        world.runFor(60_000);

        assertThat(askAlerts("b-1", alerts -> alerts.feed(0, 10)).alerts())
                .anyMatch(alert -> alert.members().size() == 21);
        assertThat(scanner.platform().counters().get(Counter.ALERT_SCAN_GAPS)).isZero();
    }

    private Alerts.Alert alertOfRing(int members) {
        world.machine("a-1")
                .run(() -> engines.get("a-1").watchForRings((_, _) -> CompletableFuture.completedFuture(null)));
        world.runFor(10_000);
        Edges ring = new Edges(0);
        LongStream.rangeClosed(1, members)
                .forEach(one -> LongStream.range(1, one).forEach(other -> ring.add(one, other)));
        ingest(ring);
        world.runFor(15_000);
        return askAlerts("b-1", alerts -> alerts.feed(0, 10)).alerts().getFirst();
    }

    @Test
    void aRestoredClustersHistoryBeginsWithItsBackup() {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        long first = world.machine("b-2")
                .call(engines.get("b-2").operations()::identity)
                .firstStamp();
        for (long number : List.of(0L, Model.number(1))) {
            for (Moment at : List.of(Moment.LATEST, Moment.asOf(watermark))) {
                assertThat(ask(answers -> answers.history(number, 50, 11, at)).points())
                        .isNotEmpty()
                        .allMatch(point -> point.stamp() >= first);
            }
        }
    }

    @Test
    void aReaderOfEventsThatWasBehindMissesNoneAfterARestore() {
        List<AlertArchive.Mark> events = List.of(
                new AlertArchive.Mark(1, 1, Alerts.Happening.RAISED),
                new AlertArchive.Mark(2, 7, Alerts.Happening.RAISED),
                new AlertArchive.Mark(1, 8, Alerts.Happening.FRAUD));
        graph.alerts.add(new AlertArchive(List.of(alert(1), alert(2)), List.of(), List.of(), events));
        // As an earlier release stored it.
        graph.alerts.add(new AlertArchive(List.of(alert(3)), List.of(), List.of()));
        long taken = graph.backUp(location, watermark + 100, folder).taken();
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();

        assertThat(askAlerts("b-1", alerts -> alerts.events(6, 10)).events())
                .map(event ->
                        new AlertArchive.Mark(Long.parseLong(event.alert().id()), event.position(), event.event()))
                .containsExactly(
                        events.get(1), events.get(2), new AlertArchive.Mark(3, taken + 1, Alerts.Happening.RAISED));
    }

    @Test
    void aSecondRestoreWithTheSameSeedAcceptsNoTokenOfTheFirst() throws IOException {
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        Token ofTheDrill = new Token("1", "nils", Role.OPERATOR, 0, null, null)
                .withIssues(List.of(engines.get("b-1").operations().issue()));
        Files.move(folder.resolve("7"), folder.resolve("drill"));

        restoreAnew(7);

        assertThat(engines.get("b-1").operations().isRevoked(ofTheDrill)).isTrue();
    }

    @Test
    void aRestoredClusterAcceptsNoOlderTokenAndGivesNoAlertAnIdThatMayHaveBeenUsed() {
        Token older = new Token("1", "nils", Role.OPERATOR, world.nowMillis() + 1_000, null, null);
        long restoredMillis = world.nowMillis();
        world.machines().forEach(machine -> restore(machine, 7));
        startAll();
        Token newer = new Token("2", "nils", Role.OPERATOR, 0, null, null)
                .withIssues(List.of(engines.get("b-1").operations().issue()));
        assertThat(List.of(older, newer))
                .map(engines.get("b-1").operations()::isRevoked)
                .containsExactly(true, false);

        world.machine("a-1")
                .run(() -> engines.get("a-1").watchForRings((_, _) -> CompletableFuture.completedFuture(null)));
        world.runFor(10_000);
        Edges ring = new Edges(0);
        LongStream.rangeClosed(1, 12).forEach(one -> LongStream.range(1, one).forEach(other -> ring.add(one, other)));
        ingest(ring);
        world.runFor(15_000);
        assertThat(askAlerts("b-1", alerts -> alerts.feed(restoredMillis, 10)).alerts())
                .hasSize(1);
    }

    private static Alerts.Details alert(long id) {
        List<Long> members = List.of(1_000 + id, 2_000 + id);
        Alerts.Edge later = new Alerts.Edge(List.of(1_000 + id, 3_000 + id), 2, null);
        return new Alerts.Details(
                0,
                new Alerts.Alert(
                        Long.toString(id), members, 1, 2, 3.5, 4, "why", Alerts.State.FRAUD, "kari", List.of()),
                List.of(new Alerts.Edge(members, 1, null), later),
                List.of(new Alerts.Note("kari", 2, "a note")),
                List.of(new Alerts.Note("kari", 2, "Marked as fraud")),
                id % 2 == 0
                        ? List.of()
                        : List.of(new Alerts.Verdict(Alerts.State.BENIGN, "ola", 2, later.members(), List.of(later))));
    }

    private <T> T askAlerts(String node, Function<Alerts, T> request) {
        return world.machine(node).call(() -> request.apply(engines.get(node).alerts()));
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
    void aNodeThatWasRestoredWithAnotherConfigurationIsRefusedUntilAllAreRestoredAlike() {
        Topology right = topology;
        Machine odd = world.machine("c-2");
        world.machines().stream().filter(machine -> !machine.equals(odd)).forEach(machine -> restore(machine, 7));
        topology = right.with(right.settings().withLocality(0));
        restore(odd, 7);
        topology = right;
        assertRefusedByTheOthers(odd);

        world.close();
        world = new World(2, topology);
        world.machines().forEach(machine -> restore(machine, 9));
        startAll();
        ingest(graph.grow(100));
        assertExact();
    }

    @Test
    void aNodeThatWasRestoredFromAnotherBackupOfTheSameWatermarkIsRefused() {
        Machine odd = world.machine("c-2");
        world.machines().stream().filter(machine -> !machine.equals(odd)).forEach(machine -> restore(machine, 7));
        location = Location.of(folder.resolve("other backups").toString());
        graph.grow(100);
        graph.backUp(location, watermark, folder);
        restore(odd, 7);
        assertRefusedByTheOthers(odd);
    }

    @Test
    void theMachinesOfARestoreMayDisagreeAboutAddresses() {
        Topology right = topology;
        Topology.Site first = right.sites().getFirst();
        for (Machine machine : world.machines()) {
            List<Topology.Site> sites = new ArrayList<>(right.sites());
            sites.set(
                    0,
                    first.withNodes(first.nodes().stream()
                            .map(node ->
                                    new Topology.Node(node.name(), node.host(), 8_000 + 10 * machine.site(), 9_000))
                            .toList()));
            topology = new Topology(sites, right.links(), right.settings());
            restore(machine, 7);
        }
        topology = right;
        startAll();
        assertExact();
    }

    private void assertRefusedByTheOthers(Machine odd) {
        world.machines().stream().filter(machine -> !machine.equals(odd)).forEach(this::start);
        world.runFor(10_000);
        Engine engine = new Engine(odd.boot(), topology, odd.name());
        assertThatThrownBy(() -> odd.run(engine::start))
                .hasMessageContainingAll("the data folder belongs to", "restore all of them");
    }

    @Test
    void aDamagedBackupLeavesTheDiskEmptyAndAUsedDiskIsRefused() throws IOException {
        restore(world.machine("a-1"), 7);
        assertThatThrownBy(() -> restore(world.machine("a-1"), 7)).hasMessageContaining("not empty");
        Files.write(folder.resolve("backups/" + watermark + "/counts-0"), new byte[1]);
        assertThatThrownBy(() -> restore(world.machine("a-2"), 7)).hasMessageContaining(watermark + "/counts-0");
        assertThat(new FileDisk(folder.resolve("7/a-2")).paths()).isEmpty();
    }

    /** A restore uses many threads, so it writes real files, which are then put on the simulated disk. */
    private void restore(Machine machine, long seed) {
        FileDisk disk = restore(machine, seed, Long.toString(seed));
        disk.paths().forEach(path -> machine.disk().write(path, disk.readAll(path)));
    }

    private FileDisk restore(Machine machine, long seed, String attempt) {
        FileDisk disk = new FileDisk(folder.resolve(attempt + "/" + machine.name()));
        new Restore(Backup.open(location, null), topology, seed, folder, exchange)
                .onto(Map.of(machine.name(), disk), world.scheduler(), new Progress());
        return disk;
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

    private static Object invoke(Method method, Answers answers, Object[] arguments) {
        try {
            return method.invoke(answers, arguments);
        } catch (ReflectiveOperationException e) {
            if (e.getCause() instanceof TercetException failure) {
                throw failure;
            }
            throw new LinkageError(method.getName(), e);
        }
    }

    private <T> T ask(Function<Answers, T> question) {
        return world.machine("b-2").call(() -> question.apply(engines.get("b-2").answers()));
    }
}
