package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import dev.tercet.platform.Ledgers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class IndexScrubTest {
    @Test
    @KnownBug(page = "storage-scrub-read-the-cache", failsWith = "entries that pass the check")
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
            cluster.node(1).scrub(_ -> {});

            assertThat(answer(() -> ledgers.countIntact("host-1", writer.id(), 0)))
                    .as("entries that pass the check")
                    .isZero();
        }
    }
}
