package dev.tercet.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Operations;
import dev.tercet.model.Dates;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    private final Model graph = new Model();

    @TempDir
    Path scratch;

    @TempDir
    Path folder;

    private Location location;

    @BeforeEach
    void open() {
        location = Location.of(folder.toString());
    }

    @Test
    void aLaterBackupStoresOnlyTheDifferenceAndEachCanBeRead() {
        graph.grow(10_000);
        List<List<Long>> atFirst = graph.edges();
        Manifest first = graph.backUp(location, 100, scratch);
        graph.grow(20);
        graph.erase(Model.number(7));
        Manifest second = graph.backUp(location, 200, scratch);

        assertThat(second.previous()).isEqualTo(100);
        assertThat(second.bytes()).isLessThan(first.bytes() / 10);
        assertThat(second.triangles()).isEqualTo(graph.triangles());
        assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
        assertThat(Model.edgesOf(Backup.open(location, 100L))).isEqualTo(atFirst);
        assertThat(scratch).isEmptyDirectory();
    }

    @Test
    void aFullBackupStaysWholeAndFullWhateverAnotherAtItsWatermarkIsDoing() throws IOException {
        graph.grow(1_000);
        long watermark = 0;
        for (String overtakenAt : List.of("edges", "counts", "manifest")) {
            for (boolean fullIsFirst : List.of(true, false)) {
                long earlier = watermark + 100;
                long both = watermark += 200;
                graph.backUp(location, earlier, scratch);
                graph.grow(10);
                Runnable other = () -> graph.backUp(location, both, scratch, fullIsFirst);
                graph.alerts.add(watching(both));
                graph.backUp(new Intercepted(location, overtakenAt, other), both, scratch, !fullIsFirst);

                Files.delete(folder.resolve(earlier + "/manifest.json"));
                assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
                graph.grow(10);
            }
        }
    }

    @Test
    void aSecondReadingWithOtherAgesDoesNotBreakABackupThatIsBuildingOnTheFirst() {
        graph.grow(1_000);
        graph.retentionS = 86_400;
        graph.backUp(location, 1_000_000_000, scratch);
        graph.backUp(location, 1_000_001_000, scratch);
        Runnable secondReading = () -> {
            graph.lastSeen = 1_000_000_000 - 40_000_000;
            graph.backUp(location, 1_000_001_000, scratch, true);
        };
        assertThat(graph.backUp(new Intercepted(location, "manifest", secondReading), 1_000_002_000, scratch)
                        .previous())
                .isEqualTo(1_000_001_000);
        Backup.open(location, null).verify(new Progress());
    }

    @Test
    void aChainEndsOnceItsDifferencesOutgrowItsFullBackup() {
        graph.grow(100);
        graph.backUp(location, 100, scratch);
        graph.grow(1_000);
        assertThat(graph.backUp(location, 200, scratch).previous()).isEqualTo(100);
        assertThat(graph.backUp(location, 300, scratch).previous()).isNull();
    }

    @Test
    void anyDamageToAnyFileIsRefusedWithItsName() throws IOException {
        graph.grow(200);
        graph.backUp(location, 100, scratch);
        graph.grow(10);
        graph.backUp(location, 200, scratch);
        List<Path> files;
        try (Stream<Path> all = Files.walk(folder)) {
            files = all.filter(Files::isRegularFile).toList();
        }
        assertThat(files).hasSize(6);
        for (Path file : files) {
            byte[] intact = Files.readAllBytes(file);
            for (int at = 0; at < intact.length; at++) {
                byte[] damaged = intact.clone();
                damaged[at] ^= (byte) (1 << at % 8);
                Files.write(file, damaged);
                assertRefused(file);
            }
            Files.write(file, Arrays.copyOf(intact, intact.length - 1));
            assertRefused(file);
            Files.delete(file);
            assertRefused(file);
            Files.write(file, intact);
        }
        Backup.open(location, null).verify(new Progress());
    }

    @Test
    void anInterruptedBackupIsRefusedAndTheNextBuildsOnTheOneBefore() throws IOException {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        graph.grow(10);
        graph.backUp(location, 200, scratch);
        Files.delete(folder.resolve("200/manifest.json"));
        assertRefused(folder.resolve("200/manifest.json"));
        assertThat(graph.backUp(location, 300, scratch).previous()).isEqualTo(100);
        assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
    }

    @Test
    void aBackupNeverBuildsOnADamagedOne() throws IOException {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        Files.write(folder.resolve("100/counts-0"), new byte[1]);
        assertThat(graph.backUp(location, 200, scratch).previous()).isNull();
        assertThat(graph.warnings).singleElement().asString().contains("100/counts-0");
        assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
    }

    @Test
    void aDifferenceIsNotAppliedToAnotherBackupWithTheSameWatermark(@TempDir Path elsewhere) throws IOException {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        graph.grow(10);
        graph.backUp(location, 200, scratch);
        assertThatThrownBy(() -> graph.backUp(location, 100, scratch)).hasMessageContaining("another cluster's");
        graph.backUp(Location.of(elsewhere.toString()), 100, scratch);
        for (String name : List.of("100/edges-0", "100/counts-0", "100/manifest.json")) {
            Files.write(folder.resolve(name), Files.readAllBytes(elsewhere.resolve(name)));
        }
        assertRefused(folder.resolve("200/manifest.json"));
    }

    @Test
    void moreEdgesThanOneRunOrOneFileHolds() {
        long count = Sorter.RUN_PAIRS + 1_000;
        OnePart part = new OnePart(100, 0, scratch);
        for (long i = 0; i < count; i++) {
            long smaller = 1 + i * 1_000_003 % count;
            part.addEdge(smaller, farFrom(smaller), 0, 0);
            part.addSubscriber(smaller, 0, 1);
            part.addSubscriber(farFrom(smaller), 0, 1);
        }
        assertThat(part.finish(location, graph.cluster, false, _ -> {})
                        .edgeTable()
                        .files())
                .hasSizeGreaterThan(1);
        long[] expected = {1};
        EdgeCode code = Backup.open(location, null).manifest().edgeCode();
        Model.readEdges(
                Backup.open(location, null),
                (first, second) -> expected[0] +=
                        code.smaller(first) == expected[0] && code.larger(first, second) == farFrom(expected[0])
                                ? 1
                                : 0);
        assertThat(expected[0]).isEqualTo(count + 1);
    }

    @Test
    void numbersOfAnyLengthAreKeptWithTheirAges() {
        graph.retentionS = 86_400;
        for (long number = 1; number < Numbers.MAX / 2; number *= 2) {
            graph.link(number, 2 * number + 1);
            graph.link(number, Numbers.MAX - number);
        }
        graph.backUp(location, 1_000_000_000, scratch);
        assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
    }

    @Test
    void scratchFilesHoldMoreThanOneRunOfTheLongestPairs() {
        long count = Sorter.RUN_PAIRS + 1_000;
        long[] expected = {0};
        try (Sorter sorter = new Sorter(scratch)) {
            for (long first = count - 1; first >= 0; first--) {
                sorter.add(first, first % 2 * Long.MAX_VALUE);
            }
            sorter.sorted()
                    .forEach((first, second) ->
                            expected[0] += first == expected[0] && second == first % 2 * Long.MAX_VALUE ? 1 : 0);
        }
        assertThat(expected[0]).isEqualTo(count);
    }

    @Test
    void edgesThatDoNotMatchTheTalliesAreNotStored() {
        OnePart part = new OnePart(100, 0, scratch);
        part.addEdge(5, 301, 0, 0);
        part.addSubscriber(5, 0, 1);
        part.addSubscriber(300, 0, 1);
        assertThatThrownBy(() -> part.finish(location, graph.cluster, false, _ -> {}))
                .hasMessageContaining("do not match");
        assertThat(folder).isEmptyDirectory();
    }

    /** A change here makes existing backups unreadable. */
    @Test
    void goldenBytes() throws IOException {
        OnePart part = new OnePart(100, 0, scratch);
        part.addEdge(5, 300, 0, 0);
        part.addSubscriber(5, 0, 1);
        part.addSubscriber(300, 0, 1);
        part.finish(location, graph.cluster, false, _ -> {});
        assertThat(HexFormat.of().formatHex(Files.readAllBytes(folder.resolve("100/edges-0"))))
                .isEqualTo("8014d80400");
        assertThat(HexFormat.of().formatHex(Files.readAllBytes(folder.resolve("100/counts-0"))))
                .isEqualTo("140202019a09020201");
        Manifest stored = Manifest.read(location, 100);
        assertThat(new String(stored.encode(), UTF_8))
                .endsWith(",\"cluster\":\"first\",\"taken\":" + stored.taken() + ",\"first_stamp\":0}}");

        byte[] undated = HexFormat.of().parseHex("0ad804");
        location.write("100/edges-0", undated);
        Manifest.Table edges = new Manifest.Table(
                Numbers.hash(300, Numbers.hash(5, 1)),
                List.of(new Manifest.File("edges-0", undated.length, Manifest.sha256(undated))),
                0,
                false);
        byte[] firstFormat = new Manifest(
                        1,
                        100,
                        0,
                        1,
                        null,
                        0,
                        edges,
                        stored.countTable(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        null,
                        null,
                        null)
                .encode();
        assertThat(Manifest.sha256(firstFormat))
                .isEqualTo("f06b9bca1b407aeab5c98b7c6ecb9e2e8974e54e7b6f36ca91435758830f0145");
        location.write(Manifest.name(100), firstFormat);
        assertThat(Model.edgesOf(Backup.open(location, null))).containsExactly(List.of(5L, 300L));

        graph.link(5, 300);
        assertThat(graph.backUp(location, 100, scratch).edgeTable()).isEqualTo(edges);
        assertThat(graph.backUp(location, 200, scratch).previous())
                .as("it has another code")
                .isNull();
    }

    /** Edges are listed before a midnight, and again after it as they leave or come back. */
    @Test
    void anExportThatMovesOnWhileDatesFadeLeavesEachEdgeOnceWithItsDate() {
        long day = 86_400_000;
        long midnight = 21_000 * day;
        long yesterday = midnight - day - 420_000;
        long longAgo = midnight - 91 * day;
        OnePart part = new OnePart(midnight + 90_000, 0, scratch);
        for (long other = 2; other <= 4; other++) {
            part.addEdge(1, other, 0, yesterday);
            part.addEdge(1, Numbers.MAX - other, 0, longAgo);
        }
        for (long other = 3; other <= 4; other++) {
            part.addEdge(1, other, ExportTable.NONE, midnight - 2 * day);
            part.addEdge(1, Numbers.MAX - other, ExportTable.NONE, 0);
        }
        part.addEdge(1, 4, 0, midnight + 60_000);
        part.addEdge(1, Numbers.MAX - 4, 0, midnight - 90 * day);
        part.addSubscriber(1, 0, 4);
        Stream.of(2L, 4L, Numbers.MAX - 4, Numbers.MAX - 2).forEach(other -> part.addSubscriber(other, 0, 1));
        part.finish(location, graph.cluster, false, _ -> {});
        Backup backup = Backup.open(location, null);
        EdgeCode code = backup.manifest().edgeCode();
        List<List<Long>> dates = new ArrayList<>();
        Model.readEdges(
                backup,
                (first, second) -> dates.add(List.of(code.larger(first, second), Dates.stampOf(code.date(second)))));

        assertThat(dates)
                .containsExactly(
                        List.of(2L, midnight - 2 * day),
                        List.of(4L, midnight + 60_000),
                        List.of(Numbers.MAX - 4, midnight - 90 * day),
                        List.of(Numbers.MAX - 2, 0L));
    }

    @Test
    void whileTStandsStillABackupHasTheLatestNotesAndAFullOneNeedsNoOther() throws IOException {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        graph.grow(10);
        graph.backUp(location, 200, scratch);

        graph.alerts.add(watching(7));
        assertThat(graph.backUp(location, 200, scratch).previous()).isEqualTo(100);
        assertThat(storedAlerts()).containsExactly(watching(7));

        graph.alerts.set(0, watching(8));
        assertThat(graph.backUp(location, 200, scratch, true).previous()).isNull();
        Files.delete(folder.resolve("100/edges-0"));
        assertThat(graph.backUp(location, 200, scratch).previous()).isNull();
        assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
        assertThat(storedAlerts()).containsExactly(watching(8));
    }

    @Test
    void whileTStandsStillABackupDropsTheLastEntryThatWasRemoved() {
        graph.grow(100);
        graph.alerts.add(watching(7));
        graph.backUp(location, 100, scratch);
        graph.alerts.clear();
        graph.backUp(location, 100, scratch);
        assertThat(storedAlerts()).isEmpty();
    }

    @Test
    void whileTStandsStillADamagedFullBackupIsReplacedByAWholeAndFullOne() throws IOException {
        graph.grow(1_000);
        long watermark = 0;
        for (String damaged : List.of("edges-0", "edges-0 manifest.json", "manifest.json full.json")) {
            graph.backUp(location, watermark += 100, scratch);
            graph.grow(10);
            graph.backUp(location, watermark += 100, scratch, true);
            for (String file : damaged.split(" ", -1)) {
                Files.write(folder.resolve(watermark + "/" + file), new byte[1]);
            }

            graph.backUp(location, watermark, scratch);
            assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
            assertThat(Backup.open(location, null).chain()).hasSize(1);
        }
    }

    @Test
    void anAddressIsNotTakenForAFolderInTheWorkingDirectory() {
        for (String place :
                List.of("gs://bucket/a", "file:///a", "S3://bucket", "s3:/bucket", "me@host:a", "~/a", "")) {
            assertThatThrownBy(() -> Location.of(place)).hasMessageContaining("s3://BUCKET/PREFIX");
        }
        assertThat(Location.of("./10:30").describe("a")).isEqualTo("./10:30/a");
    }

    @Test
    void repeatsAtAFrozenTAddNoFiles() {
        graph.grow(100);
        graph.alerts.add(new AlertArchive(List.of(), List.of(), List.of()));
        graph.backUp(location, 100, scratch);
        List<String> files = location.files("100");

        graph.backUp(location, 100, scratch);
        assertThat(location.files("100")).containsExactlyInAnyOrderElementsOf(files);
        Backup.open(location, null).verify(new Progress());
    }

    @Test
    void abandonedDraftsGoWithTheNextBackupToAnyPlace() throws IOException {
        try (DraftFolder running = DraftFolder.open(scratch, "running", DiskRoom::of)) {
            Path abandoned = leaveDraft("abandoned");
            Path recent = leaveDraft("recent");
            for (Path drafts : List.of(abandoned, running.files().root())) {
                try (Stream<Path> all = Files.walk(drafts)) {
                    assertThat(all).allMatch(file -> file.toFile().setLastModified(1_000));
                }
            }
            graph.grow(10);
            graph.backUp(location, 100, scratch);

            assertThat(abandoned).doesNotExist();
            assertThat(List.of(recent, running.files().root())).allMatch(Files::exists);
        }
    }

    private Path leaveDraft(String purpose) {
        try (DraftFolder drafts = DraftFolder.open(scratch, purpose, DiskRoom::of)) {
            drafts.files().write("part-0/edges-0", new byte[1]);
            return drafts.files().root();
        }
    }

    @Test
    void aBackupThatDoesNotReadBackIsNotReported() {
        graph.grow(100);
        graph.alerts.add(watching(7));
        Location losing = new Intercepted(location, "manifest", () -> location.delete("100", List.of("alerts-0")));
        assertThatThrownBy(() -> graph.backUp(losing, 100, scratch)).hasMessageContaining("alerts-0 is missing");
    }

    @Test
    void aReplacementThatIsInterruptedLeavesTheBackupAsItWas() throws IOException {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        graph.grow(10);
        graph.backUp(location, 200, scratch);
        Location failing = new Intercepted(location, "manifest", () -> {
            throw new UncheckedIOException(new IOException("the disk is full"));
        });

        assertThatThrownBy(() -> graph.backUp(failing, 200, scratch, true)).isInstanceOf(UncheckedIOException.class);
        assertThat(Model.edgesOf(Backup.open(location, null))).isEqualTo(graph.edges());
    }

    @Test
    void onlyAClusterThatWasRestoredFromAPlaceMayShareIt() {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        Operations.Identity first = graph.cluster;

        graph.cluster = new Operations.Identity("stranger", 0);
        assertThatThrownBy(() -> graph.backUp(location, 200, scratch)).hasMessageContaining("another cluster's");
        graph.cluster = new Operations.Identity("restored", 100);
        assertThat(graph.backUp(location, 200, scratch).previous()).isNull();
        graph.cluster = first;
        assertThat(graph.backUp(location, 300, scratch).previous()).isEqualTo(100);
    }

    @Test
    void aDrillMayNotGoOnHidingTheBackupsOfAClusterThatIsAlive() {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        Operations.Identity production = graph.cluster;
        Operations.Identity drill = new Operations.Identity("drill", 100);
        graph.cluster = drill;
        graph.backUp(location, 2_000, scratch);
        graph.backUp(location, 2_500, scratch);
        assertThat(Backup.open(location, null).lastOfAnotherCluster().map(Manifest::watermark))
                .hasValue(100L);

        graph.cluster = production;
        graph.backUp(location, 3_000, scratch);
        graph.cluster = drill;
        assertThatThrownBy(() -> graph.backUp(location, 4_000, scratch)).hasMessageContaining("a place of its own");
        assertThat(Backup.open(location, null).manifest().cluster()).isEqualTo(production.name());
    }

    @Test
    void aClusterThatWasRestoredFromAnOlderBackupMayNotHideALaterOne() {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        graph.backUp(location, 2_000, scratch);
        graph.cluster = new Operations.Identity("drill", 100);
        assertThatThrownBy(() -> graph.backUp(location, 3_000, scratch)).hasMessageContaining("a place of its own");
    }

    @Test
    void aDrillMayNotHideTheBackupsOfAClusterThatWasRestoredFromTheSameOne() {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        graph.cluster = new Operations.Identity("successor", 100);
        graph.backUp(location, 2_000, scratch);
        graph.cluster = new Operations.Identity("drill", 100);
        assertThatThrownBy(() -> graph.backUp(location, 3_000, scratch)).hasMessageContaining("a place of its own");
    }

    @Test
    void aDrillsFirstBackupIsNotTakenForTheNewest() {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        Operations.Identity production = graph.cluster;
        graph.cluster = new Operations.Identity("drill", 100);
        graph.backUp(location, 2_000, scratch);
        assertThatThrownBy(() -> Backup.toRestore(location, null))
                .hasMessageContaining("--watermark 2000 for cluster drill, or --watermark 100 for cluster first");
        assertThat(Backup.toRestore(location, 100L).manifest().cluster()).isEqualTo("first");
        assertThat(Backup.toRestore(location, 2_000L).manifest().cluster()).isEqualTo("drill");

        graph.cluster = production;
        graph.backUp(location, 3_000, scratch);
        assertThat(Backup.toRestore(location, null).manifest().watermark()).isEqualTo(3_000);
    }

    @Test
    void aDrillStaysOutOnceTheBackupThatItCameFromIsDeleted() throws IOException {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        Operations.Identity production = graph.cluster;
        Operations.Identity drill = new Operations.Identity("drill", 100);
        graph.cluster = drill;
        graph.backUp(location, 2_000, scratch);
        graph.cluster = production;
        graph.backUp(location, 3_000, scratch, true);
        Files.move(folder.resolve("100"), scratch.resolve("100"));

        graph.cluster = drill;
        assertThatThrownBy(() -> graph.backUp(location, 4_000, scratch)).hasMessageContaining("a place of its own");
        assertThat(Backup.toRestore(location, null).manifest().watermark()).isEqualTo(3_000);
        graph.cluster = production;
        graph.backUp(location, 5_000, scratch);
    }

    @Test
    void aSuccessorIsRestoredUnaskedOnceItsPredecessorsBackupsAreGone() throws IOException {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        graph.cluster = new Operations.Identity("successor", 100);
        graph.backUp(location, 2_000, scratch);
        Files.move(folder.resolve("100"), scratch.resolve("100"));
        assertThat(Backup.toRestore(location, null).manifest().watermark()).isEqualTo(2_000);
    }

    @Test
    void aDrillDoesNotLockOutAClusterThatWasItselfRestored() {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        Operations.Identity successor = new Operations.Identity("successor", 100);
        graph.cluster = successor;
        graph.backUp(location, 2_000, scratch);
        Operations.Identity drill = new Operations.Identity("drill", 2_000);
        graph.cluster = drill;
        graph.backUp(location, 4_000, scratch);

        graph.cluster = successor;
        graph.backUp(location, 5_000, scratch);
        graph.cluster = drill;
        assertThatThrownBy(() -> graph.backUp(location, 6_000, scratch)).hasMessageContaining("a place of its own");
        assertThat(Backup.open(location, null).manifest().cluster()).isEqualTo(successor.name());
    }

    @Test
    void aBackupFromTheFutureHidesNoOtherAlsoOnceItsTimeHasCome() {
        long tomorrow = System.currentTimeMillis() + 86_400_000;
        graph.grow(100);
        graph.backUp(location, tomorrow, scratch);
        assertThat(Backup.open(location, null).manifest().watermark()).isEqualTo(tomorrow);

        graph.backUp(location, 100, scratch);
        assertThat(Backup.open(location, null).manifest().watermark()).isEqualTo(100);
        assertThat(Manifest.read(location, tomorrow).isFromTheFuture(tomorrow + 1))
                .isTrue();
    }

    @Test
    void aBackupThatWasReportedAsStoredIsNeverPassedOverOnTheWordOfAClock() {
        long tomorrow = System.currentTimeMillis() + 86_400_000;
        graph.grow(100);
        graph.backUp(location, 100, scratch);
        Manifest newer = graph.backUp(location, tomorrow, scratch);
        assertThat(newer.wasReportedAsFromTheFuture()).isTrue();

        // As if this machine's clock were slow, or the one that took the backup with an earlier release.
        for (Manifest reported : List.of(retaken(newer, Manifest.FORMAT, tomorrow), retaken(newer, 3, 200))) {
            location.write(Manifest.name(tomorrow), reported.encode());
            assertThatThrownBy(() -> Backup.open(location, null)).hasMessageContaining("--watermark");
            Backup.open(location, tomorrow).verify(new Progress());
        }
    }

    private static Manifest retaken(Manifest backup, int format, long taken) {
        return new Manifest(
                format,
                backup.watermark(),
                backup.triangles(),
                backup.edges(),
                backup.previous(),
                0,
                backup.edgeTable(),
                backup.countTable(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                backup.cluster(),
                taken,
                null,
                null);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aManifestThatWasEditedAndSealedAgainMustStillMakeSense() throws IOException {
        graph.grow(1_000);
        graph.backUp(location, 100, scratch);
        Path file = folder.resolve("100/manifest.json");
        String json =
                Json.MAPPER.readTree(Files.readAllBytes(file)).get("backup").toString();

        for (String edited : List.of(
                json.replace("\"triangles\":", "\"triangles\":1"),
                json.replace("\"edge_table\"", "\"previous\":100,\"edge_table\""),
                json.replace("edges-0", "../100/edges-0"))) {
            Files.write(file, Json.read(edited.getBytes(UTF_8), Manifest.class).encode());
            assertRefused(file);
        }
    }

    private static AlertArchive watching(long number) {
        return new AlertArchive(List.of(), List.of(), List.of(new Alerts.Listed(number, "kari", 5, "")));
    }

    private List<AlertArchive> storedAlerts() {
        List<AlertArchive> pieces = new ArrayList<>();
        Backup.open(location, null).readAlerts(pieces::add);
        return pieces;
    }

    private static long farFrom(long number) {
        return (1 + number * number * 7 % 90_000) * 10_000_000 + number;
    }

    private void assertRefused(Path file) {
        assertThatThrownBy(() -> Backup.open(location, null).verify(new Progress()))
                .hasMessageContaining(file.toString());
    }
}
