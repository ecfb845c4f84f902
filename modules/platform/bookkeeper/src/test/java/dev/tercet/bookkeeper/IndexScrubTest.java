package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.platform.Ledgers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class IndexScrubTest {
    @Test
    void aCheckFindsDamageToTheIndexThatItsCacheHides(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(3, root, null)) {
            cluster.start(0, 1, 2);
            Ledgers ledgers = cluster.node(0).ledgers();
            Ledgers.Writer writer = answer(() -> ledgers.create(new Ledgers.Author("lane", 1), "host-0", "host-1"));
            writer.append(new byte[10]).join();
            // A restart puts the index into a table file.
            cluster.stop(1);
            cluster.start(1);
            Outcomes.await("the voter has caught up", () -> cluster.hasCopy(1));
            assertThat(answer(() -> ledgers.countIntact("host-1", writer.id(), 0)))
                    .isOne();
            Path index = cluster.data(1).resolve("bookie/1/ledgers/current/locations");
            List<String> tables = Folders.names(index).stream()
                    .filter(name -> name.endsWith(".sst"))
                    .toList();
            assertThat(tables).isNotEmpty();

            for (String table : tables) {
                Disks.flipBit(index.resolve(table), 4);
            }
            assertDamageIsFound(cluster);

            assertThat(answer(() -> ledgers.countIntact("host-1", writer.id(), 0)))
                    .as("entries that pass the check")
                    .isZero();
            // The damage is known now, and costs no second restart.
            cluster.node(1).scrub(_ -> {});
        }
    }

    @Test
    void anEntryThatPassesOutlastsARestartThoughTheLogsOfItsBookieWereDamaged(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(3, root, null)) {
            cluster.start(0, 1, 2);
            Ledgers ledgers = cluster.node(0).ledgers();
            Ledgers.Writer writer = answer(() -> ledgers.create(new Ledgers.Author("lane", 1), "host-0", "host-1"));
            writer.append(new byte[10]).join();
            Path bookie = cluster.data(1).resolve("bookie/1");
            Path log = fileIn(bookie.resolve("ledgers/current/locations"), ".log");
            Outcomes.await("the entry is in the index", () -> Files.size(log) > 0);
            cluster.node(1).scrub(_ -> {});

            Disks.flipBit(log, 20);
            Disks.flipBit(fileIn(bookie.resolve(LocalBookie.JOURNAL), ".txn"), 5);
            assertDamageIsFound(cluster);
            assertThat(answer(() -> ledgers.countIntact("host-1", writer.id(), 0)))
                    .isOne();
            cluster.stop(1);
            cluster.start(1);
            assertThat(answer(() -> ledgers.countIntact("host-1", writer.id(), 0)))
                    .isOne();
        }
    }

    private static Path fileIn(Path folder, String ending) throws IOException {
        return folder.resolve(Folders.names(folder).stream()
                .filter(name -> name.endsWith(ending))
                .max(String::compareTo)
                .orElseThrow());
    }

    private static void assertDamageIsFound(TestCluster cluster) {
        assertThatThrownBy(() -> cluster.node(1).scrub(_ -> {})).hasMessageContaining("the bookie's index is damaged");
    }
}
