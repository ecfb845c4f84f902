package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Machine;
import dev.tercet.model.Build;
import dev.tercet.model.Edges;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts this build on the bytes that earlier releases have stored. bin/record-old-data makes such a recording. */
@Tag("slow")
class OldDataTest {
    /** Each edge leaves at a second that follows from its age, so the counts check all ages.  */
    @ParameterizedTest
    @ValueSource(ints = {5, 8, 9, 10, 11})
    void itAnswersAsTheOldReleaseWouldHaveUntilTheLastEdgeHasExpired(int format) throws IOException {
        OldData.Recording old = read(format);
        assertThat(old.future().edges()).hasSizeGreaterThan(400);
        assertThat(old.future().alerts()).hasSize(1);
        assertThat(old.future().counts()).endsWith(0L, 0L);
        try (OldData cluster = new OldData(2)) {
            old.stopped().putInto(cluster.world);
            cluster.startAll();

            assertThat(cluster.future(old.stopped().nowMillis())).isEqualTo(old.future());
            assertWhole(cluster);
            assertThat(cluster.world.machines())
                    .flatMap(machine -> machine.disk().files())
                    .noneMatch(path -> path.startsWith("set-aside/"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 11})
    void datesErasuresTokensAndListsAreKeptBeforeAndAfterTheUpgradeIsFinalized(int format) throws IOException {
        OldData.Recording old = read(format);
        assertThat(old.kept()).allSatisfy((_, lines) -> assertThat(lines).isNotEmpty());
        try (OldData cluster = new OldData(5)) {
            old.stopped().putInto(cluster.world);
            cluster.startAll();
            assertThat(cluster.kept(old.stopped().nowMillis())).isEqualTo(old.kept());

            raiseFormat(cluster);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.startAll();
            assertThat(cluster.kept(old.stopped().nowMillis())).isEqualTo(old.kept());
        }
    }

    /** A newer format may give an edge another second to leave in, so only the first and the last counts are compared. */
    @ParameterizedTest
    @ValueSource(ints = {5, 8, 9, 10, 11})
    void oldEdgesStillExpireOnceTheUpgradeIsFinalized(int format) throws IOException {
        OldData.Recording old = read(format);
        try (OldData cluster = new OldData(6)) {
            old.stopped().putInto(cluster.world);
            cluster.startAll();
            raiseFormat(cluster);

            OldData.Future future = cluster.future(old.stopped().nowMillis());
            assertThat(future)
                    .usingRecursiveComparison()
                    .ignoringFields("counts")
                    .isEqualTo(old.future());
            assertThat(future.counts())
                    .startsWith(old.future().counts().subList(0, 2).toArray(Long[]::new))
                    .endsWith(0L, 0L);
            assertWhole(cluster);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 8})
    void oldEdgesHaveNoDateAndNewOnesBesideThemDo(int format) throws IOException {
        try (OldData cluster = new OldData(3)) {
            read(format).stopped().putInto(cluster.world);
            cluster.startAll();
            Edges calls = new Edges(0);
            Answers.ContactPage before =
                    cluster.call(engine -> engine.answers().contacts(OldData.HUB, 1_000, null, Moment.LATEST));
            before.contacts().forEach(contact -> calls.add(OldData.HUB, contact.subscriber()));
            calls.add(OldData.HUB, 3_999_999);
            long stamp = cluster.call(engine -> engine.ingest().save(new Ingest.Batch(null, 0, calls)))
                    .stamp();
            cluster.world.runFor(5_000);
            cluster.world.machines().forEach(Machine::losePower);
            cluster.startAll();

            assertThat(before.contacts()).hasSizeGreaterThan(25).allMatch(contact -> contact.firstSeen() == null);
            assertThat(cluster.call(engine -> engine.answers().contacts(OldData.HUB, 1_000, null, Moment.LATEST))
                            .contacts())
                    .hasSize(before.contacts().size() + 1)
                    .endsWith(new Answers.Contact(3_999_999, stamp / 60_000 * 60_000))
                    .filteredOn(contact -> contact.firstSeen() == null)
                    .hasSizeGreaterThan(25);
            cluster.world.runFor(30_000);
            assertWhole(cluster);
        }
    }

    @Test
    void anEarlierCallLowersADateOfFormat9OnceTheUpgradeIsFinalized() throws IOException {
        try (OldData cluster = new OldData(4)) {
            read(9).stopped().putInto(cluster.world);
            cluster.startAll();
            long earlier = (cluster.world.nowMillis() / 60_000 - 30) * 60_000;
            Edges calls = new Edges(0);
            contactsOfTheHub(cluster, Moment.LATEST).forEach(contact -> calls.add(OldData.HUB, contact.subscriber()));
            Ingest.Batch batch = new Ingest.Batch(null, 0, calls);
            cluster.call(engine -> engine.ingest().save(batch));
            cluster.world.runFor(1_000);
            Supplier<List<Answers.Contact>> afterEarlierCalls = () -> contactsOfTheHub(
                    cluster,
                    Moment.atLeast(cluster.call(engine -> engine.ingest().save(batch.withCalledAt(earlier)))
                            .stamp()));

            assertThat(afterEarlierCalls.get())
                    .hasSizeGreaterThan(25)
                    .allMatch(contact -> contact.firstSeen() > earlier);
            assertThat(cluster.call(engine -> engine.operations().identity()).format())
                    .isEqualTo(9);
            raiseFormat(cluster);
            assertThat(cluster.call(engine -> engine.operations().identity()).format())
                    .isEqualTo(Build.FORMAT);
            assertThat(afterEarlierCalls.get())
                    .hasSizeGreaterThan(25)
                    .allMatch(contact -> contact.firstSeen() == earlier);
            assertWhole(cluster);
        }
    }

    @Test
    void librariesOfFormat9CanReadLaterPagesUntilTheUpgradeIsFinalized() throws IOException {
        try (OldData cluster = new OldData(4)) {
            read(9).stopped().putInto(cluster.world);
            cluster.startAll();
            var first = cluster.call(engine -> engine.answers().contacts(OldData.HUB, 1, null, Moment.LATEST));
            Moment newer = Moment.atLeast(first.watermark() + 1);
            Supplier<Long> secondPage =
                    () -> cluster.call(engine -> engine.answers().contacts(OldData.HUB, 1, first.next(), newer))
                            .watermark();

            assertThat(secondPage.get()).isEqualTo(first.watermark());
            raiseFormat(cluster);
            assertThatThrownBy(secondPage::get).hasMessageContaining("leave out min_watermark");
        }
    }

    @Test
    void anExportOfAgesIsMovedOnOverSeveralPartsBeforeTheUpgradeIsFinalized() throws IOException {
        try (OldData cluster = new OldData(4)) {
            read(9).stopped().putInto(cluster.world);
            cluster.startAll();
            long before = cluster.call(engine -> engine.answers().count(Moment.LATEST))
                    .watermark();
            Edges calls = new Edges(0);
            contactsOfTheHub(cluster, Moment.LATEST)
                    .forEach(contact -> calls.add(OldData.HUB - 1, contact.subscriber()));
            long after = cluster.call(engine -> engine.ingest().save(new Ingest.Batch(null, 0, calls)))
                    .stamp();

            Set<List<Long>> graph = exportedAges(cluster, _ -> after);
            assertThat(graph).isNotEqualTo(exportedAges(cluster, _ -> before));
            int[] pages = {0};
            exportedAges(cluster, page -> {
                pages[0] = page;
                return before;
            });
            assertThat(exportedAges(cluster, page -> page < pages[0] ? before : after))
                    .isEqualTo(graph);
        }
    }

    private static Set<List<Long>> exportedAges(OldData cluster, IntToLongFunction stampOfPage) {
        Set<List<Long>> edges = new HashSet<>();
        String next = "0/1";
        for (int number = 0; next != null; number++) {
            String cursor = next;
            Moment moment = Moment.asOf(stampOfPage.applyAsLong(number));
            var page = cluster.call(engine -> engine.answers().export(ExportTable.AGES, 1_000, cursor, moment));
            for (long[] row : page.rows()) {
                if (row[2] == ExportTable.NONE) {
                    edges.remove(List.of(row[0], row[1]));
                } else {
                    edges.add(List.of(row[0], row[1]));
                }
            }
            next = page.next();
        }
        return edges;
    }

    private static void raiseFormat(OldData cluster) {
        cluster.call(engine -> {
            engine.operations().raiseFormat(Build.FORMAT);
            return true;
        });
    }

    private static List<Answers.Contact> contactsOfTheHub(OldData cluster, Moment moment) {
        return cluster.call(engine -> engine.answers().contacts(OldData.HUB, 1_000, null, moment))
                .contacts();
    }

    private static void assertWhole(OldData cluster) {
        assertThat(cluster.call(engine -> engine.operations().status()).redundant())
                .isTrue();
        for (Machine machine : cluster.world.machines()) {
            assertThat(machine.haltReason()).isEmpty();
        }
    }

    private static OldData.Recording read(int format) throws IOException {
        try (InputStream in =
                new GZIPInputStream(OldDataTest.class.getResourceAsStream("/old-data/format-" + format + ".json.gz"))) {
            return Json.read(in.readAllBytes(), OldData.Recording.class);
        }
    }
}
