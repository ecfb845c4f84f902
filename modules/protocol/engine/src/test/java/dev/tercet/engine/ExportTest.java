package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Exports from whole engines, while the graph grows and nodes fail. */
@Tag("slow")
class ExportTest {
    private static final int PAGE = 170;
    private static final int HISTORY_S = 12;

    @Test
    void everyPageIsAtTheFirstWatermarkWhileTheGraphGrowsAndAReplicaDies() {
        try (Cluster cluster = new Cluster().startAll()) {
            cluster.grow(8);
            long stamp = cluster.lastStamp();
            Map<ExportTable, List<List<Long>>> expected =
                    Map.of(ExportTable.SUBSCRIBERS, cluster.subscriberRows(), ExportTable.EDGES, cluster.edgeRows());

            for (ExportTable table : List.of(ExportTable.SUBSCRIBERS, ExportTable.EDGES)) {
                Answers.ExportPage page = page(cluster, "a-1", table, null, Moment.asOf(stamp));
                List<List<Long>> rows = new ArrayList<>(rows(page));
                for (int pages = 1; page.next() != null; pages++) {
                    if (pages < 4) {
                        cluster.grow(1);
                    } else if (pages == 4 && table == ExportTable.SUBSCRIBERS) {
                        cluster.world.machine("b-2").kill();
                    }
                    page = page(cluster, pages % 2 == 0 ? "a-2" : "c-1", table, page.next(), Moment.LATEST);
                    assertThat(page.watermark()).isEqualTo(stamp);
                    assertThat(page.rows().length).isLessThanOrEqualTo(PAGE);
                    rows.addAll(rows(page));
                }
                assertThat(rows).hasSameSizeAs(expected.get(table));
                assertThat(Set.copyOf(rows)).isEqualTo(Set.copyOf(expected.get(table)));
            }
        }
    }

    @Test
    void exportsThatKeepAskingOutlastTheHistorySeveralTimesThroughAnErasureAndADeath() {
        try (Cluster cluster = withShortHistory(86_400)) {
            cluster.grow(2);
            Moment start = Moment.asOf(cluster.lastStamp());
            Map<ExportTable, List<List<Long>>> expected =
                    Map.of(ExportTable.SUBSCRIBERS, cluster.subscriberRows(), ExportTable.EDGES, cluster.edgeRows());
            Map<ExportTable, Answers.ExportPage> pages = new TreeMap<>();
            Map<ExportTable, List<List<Long>>> rows = new TreeMap<>();
            for (ExportTable table : List.of(ExportTable.SUBSCRIBERS, ExportTable.EDGES)) {
                pages.put(table, page(cluster, "a-1", table, null, start));
                rows.put(table, new ArrayList<>(rows(pages.get(table))));
            }
            cluster.erase(1);
            for (int round = 0; !pages.isEmpty(); round++) {
                if (round < 6) {
                    cluster.grow(1);
                    cluster.world.runFor(1_000L * HISTORY_S);
                } else if (round == 6) {
                    cluster.world.machine("b-2").kill();
                }
                pages.replaceAll((table, last) -> page(cluster, "c-1", table, last.next(), Moment.LATEST));
                pages.forEach((table, page) -> rows.get(table).addAll(rows(page)));
                pages.values().removeIf(page -> page.next() == null);
            }
            rows.forEach((table, found) -> assertThat(found).containsExactlyInAnyOrderElementsOf(expected.get(table)));
        }
    }

    @Test
    void anExportDoesNotKeepTheLogsOfDisksThatAreShortOfRoom() {
        try (Cluster cluster = withShortHistory(86_400)) {
            cluster.grow(2);
            cluster.world.machines().forEach(machine -> machine.fillDisk(800 << 20));
            String next = page(cluster, "a-1", ExportTable.SUBSCRIBERS, null, Moment.atLeast(cluster.lastStamp()))
                    .next();
            for (int round = 0; round < 4; round++) {
                cluster.grow(1);
                cluster.world.runFor(1_000L * HISTORY_S);
            }
            assertThat(refusal(cluster, ExportTable.SUBSCRIBERS, next)).isEqualTo(ErrorCode.HISTORY_GONE);
        }
    }

    @Test
    void anExportThatWouldDelayAnErasureOrHasAForgedCursorIsRefused() {
        try (Cluster cluster = withShortHistory(300)) {
            cluster.grow(2);
            String next = page(cluster, "a-1", ExportTable.EDGES, null, Moment.atLeast(cluster.lastStamp()))
                    .next();

            assertThat(refusal(cluster, ExportTable.SUBSCRIBERS, next)).isEqualTo(ErrorCode.BAD_REQUEST);
            for (String forged : List.of("", "x y", next + "_1", next.replaceFirst("[^_]+$", "-1"))) {
                assertThat(refusal(cluster, ExportTable.EDGES, forged)).isEqualTo(ErrorCode.BAD_REQUEST);
            }
            cluster.world.runFor(80_000);
            assertThat(refusal(cluster, ExportTable.EDGES, next)).isEqualTo(ErrorCode.HISTORY_GONE);
        }
    }

    private static Cluster withShortHistory(long erasureS) {
        Settings settings = new Settings(null, null, null, HISTORY_S, null).withForgetting(0, erasureS);
        return new Cluster(5, Topologies.of(3, 2, settings)).startAll();
    }

    private static ErrorCode refusal(Cluster cluster, ExportTable table, String cursor) {
        return catchThrowableOfType(TercetException.class, () -> page(cluster, "a-1", table, cursor, Moment.LATEST))
                .code();
    }

    private static Answers.ExportPage page(
            Cluster cluster, String node, ExportTable table, String cursor, Moment moment) {
        return cluster.call(node, engine -> engine.answers().export(table, PAGE, cursor, moment));
    }

    private static List<List<Long>> rows(Answers.ExportPage page) {
        return Stream.of(page.rows())
                .map(row -> LongStream.of(row).boxed().toList())
                .toList();
    }
}
