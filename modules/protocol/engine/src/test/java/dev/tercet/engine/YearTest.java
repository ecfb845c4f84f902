package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Offsets;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Every month brings new subscribers, an erasure and a change of retention, and then the cluster is down until the next.
 * Whatever grew with the months would be twice as large in the last as in the sixth. Only the global count's history may:
 * it is kept for ever, at one point a minute.
 */
@Tag("slow")
class YearTest {
    private static final long MONTH_MILLIS = 31 * 86_400_000L;
    private static final int BATCHES = 10;

    @Test
    void nothingGrowsWithTheMonths() {
        Settings settings = new Settings(500, 1, null, 10, null).withParts(1, 2).withForgetting(20, 86_400);
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, settings)).startAll()) {
            Offsets.Advance advance = new Offsets.Advance("idle", "g", List.of(new Offsets.Move(0, null, "1")));
            Ingest.Batch moving = new Ingest.Batch(null, 0, new Edges(0)).moving(new Offsets.Head(advance, List.of()));
            cluster.call("a-1", engine -> engine.ingest().save(moving));
            List<Map<String, Long>> months = new ArrayList<>();
            for (int month = 1; month <= 12; month++) {
                live(cluster, month);
                months.add(sizes(cluster));
            }
            // The journal's table comes from here.
            months.getLast()
                    .keySet()
                    .forEach(what -> System.out.println(what + ": "
                            + months.stream().map(sizes -> sizes.get(what)).toList()));

            assertThat(months.getLast().remove("history files"))
                    .as("one for each day with records, in each of 9 tallies")
                    .isLessThanOrEqualTo(9 * 13);
            assertThat(months.getLast().remove("history bytes")).isLessThan(9 * 13 * 500);
            months.getLast()
                    .forEach((what, size) -> assertThat(size)
                            .as(what)
                            .isLessThanOrEqualTo(months.subList(0, 6).stream()
                                            .mapToLong(sizes -> sizes.get(what))
                                            .max()
                                            .orElseThrow()
                                    * 5
                                    / 4));
            assertThatThrownBy(
                            () -> cluster.call("a-1", engine -> engine.ingest().stampOf("a", "month-1", 0)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE);
            assertThat(cluster.call("a-1", engine -> engine.ingest().offsetsIn("idle", "source"))
                            .offsets())
                    .as("an offset, which outlives all receipts")
                    .extracting(Offsets.Entry::offset)
                    .containsExactly("1");
        }
    }

    private static void live(Cluster cluster, int month) {
        Random random = new Random(month);
        long first = 1_000_000L * month + 100_000_000;
        for (int batch = 0; batch < BATCHES; batch++) {
            Edges records = Edges.wrap(random.longs(1_000, first, first + 300).toArray());
            Ingest.Batch named = new Ingest.Batch("month-" + month, batch, records);
            cluster.call("a-1", engine -> engine.ingest().save(named));
        }
        cluster.call("b-1", engine -> engine.privacy().erase(List.of(first)));
        cluster.call("c-1", engine -> engine.privacy().setRetention(20 + month, true));
        cluster.world.machines().forEach(Machine::kill);
        cluster.world.machines().forEach(machine -> machine.setClockOffset(month * MONTH_MILLIS));
        cluster.startAll();
        cluster.call("a-1", engine -> {
            engine.privacy().acceptLeap();
            return true;
        });
        cluster.topology
                .nodeNames()
                .forEach(node -> cluster.call(node, engine -> {
                    engine.watchForRings((_, _) -> CompletableFuture.completedFuture(null));
                    return true;
                }));
        long now = cluster.world.nowMillis() + month * MONTH_MILLIS;
        cluster.await(status -> status.watermark() > now + 45_000, 120_000);
        assertThat(cluster.call("a-1", engine -> engine.answers().count(Moment.LATEST))
                        .edges())
                .isZero();
    }

    private static Map<String, Long> sizes(Cluster cluster) {
        Map<String, Long> sizes = new TreeMap<>();

        for (Machine machine : cluster.world.machines()) {
            for (String path : machine.disk().files()) {
                String kind = path.contains("/history/") ? "history" : path.split("/", -1)[0];
                sizes.merge(kind + " files", 1L, Long::sum);
                sizes.merge(kind + " bytes", (long) machine.disk().read(path).length, Long::sum);
            }
            sizes.merge("ledger bytes", machine.ledgerBytes(), Long::sum);
        }
        cluster.world.documents().values().forEach(document -> {
            sizes.merge("registry documents", 1L, Long::sum);
            sizes.merge("registry bytes", (long) document.bytes().length, Long::sum);
        });
        sizes.put("registry ledgers", (long) cluster.world.ledgers());
        sizes.put(
                "memory bytes",
                cluster.status().nodes().stream()
                        .mapToLong(Status.Node::memoryBytes)
                        .sum());
        return sizes;
    }
}
