package dev.tercet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Operations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PruningTest {
    private final Model graph = new Model();

    @TempDir
    Path folder;

    private Location location;

    @BeforeEach
    void start() {
        location = Location.of(folder.resolve("place").toString());
        graph.grow(500);
    }

    @Test
    void everyMomentOfTheSpanCanBeRestoredAndNothingStaysForMoreThanTwoSpans() {
        graph.chainMillis = 350;
        TreeMap<Long, List<List<Long>>> edges = new TreeMap<>();
        for (long now = 100; now <= 1_500; now += 100) {
            graph.grow(2);
            edges.put(now, graph.edges());

            new Pruning(location, graph.backUp(location, now, folder), 350).run();

            edges.tailMap(now - 400)
                    .forEach((watermark, expected) -> assertThat(Model.edgesOf(Backup.open(location, watermark)))
                            .isEqualTo(expected));
            assertThat(Backup.watermarks(location).getFirst()).isGreaterThan(now - 800);
        }
        assertThat(Backup.open(location, null).chain()).hasSize(3);
    }

    @Test
    void itDeletesFailedAttemptsButNothingThatIsSomebodyElses() throws IOException {
        fullAt(10_000);
        fullAt(20_000);
        graph.cluster = new Operations.Identity("restored", 20_000);
        fullAt(30_000);
        fullAt(40_000);
        fullAt(45_000);
        fullAt(60_000);
        location.write("2024/edges-0", new byte[1]);
        location.write("40000/keep for the auditors.txt", new byte[1]);
        location.write("45000/manifest.json", new byte[1]);
        location.write("50000/edges-0", new byte[1]);
        location.write("65000/edges-0", new byte[1]);
        Manifest newest = fullAt(70_000);
        Files.writeString(folder.resolve("place/55000"), "a file");

        assertThat(new Pruning(location, newest, 1).run()).containsExactly(30_000L, 50_000L);

        assertThat(Backup.watermarks(location))
                .containsExactly(2_024L, 10_000L, 20_000L, 40_000L, 45_000L, 55_000L, 60_000L, 65_000L, 70_000L);
    }

    @Test
    void nothingIsDeletedWhileItIsUnknownWhatARecentBackupNeeds() {
        fullAt(100);
        fullAt(200);
        fullAt(300);
        location.write("300/manifest.json", new byte[1]);

        assertThatThrownBy(new Pruning(location, fullAt(400), 150)::run)
                .hasMessageContainingAll("no old one is deleted", "300/manifest.json");

        assertThat(Backup.watermarks(location)).hasSize(4);
    }

    private Manifest fullAt(long watermark) {
        return graph.backUp(location, watermark, folder, true);
    }
}
