package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.checker.Fault.Kind;
import dev.tercet.checker.Promise;
import dev.tercet.checker.Recorder;
import dev.tercet.checker.Verdict;
import dev.tercet.fakes.NumberSearch;
import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ForgettingTest {
    private static final long ERASED = NumberSearch.SUBSCRIBER;
    private static final Duration PATIENCE = Duration.ofMinutes(8);

    @TempDir
    Path folder;

    /** Only real processes have real bookies and voters, whose files an erased number must leave too. */
    @Test
    void anErasedNumberLeavesTheDataFoldersAndOldEdgesExpire() throws Exception {
        Settings quick =
                new Settings(null, null, null, 10, null).withParts(2, 2).withForgetting(0, 300);
        Path topology = Files.write(
                folder.resolve("three.json"), Json.write(Clique.threeSites().with(quick)));
        tercet("cluster", "up", cluster(), "--topology", topology, "--nodes-per-site", 1, "--retention", 3_600)
                .exitsWith(0);
        try {
            ingestClique(100, 101, 102, 103, 104, 105, ERASED);
            assertThat(filesWithTheNumber())
                    .anyMatch(path -> path.contains("/bookie/"))
                    .anyMatch(path -> path.contains("/graphs/"))
                    .anyMatch(path -> path.contains("/tallies/"));

            Path numbers = Files.writeString(folder.resolve("numbers.txt"), ERASED + "\n+105\n");
            assertThat(trianglesAfter(tercet("erase", "--file", numbers, "--json")))
                    .isEqualTo(10);
            assertThat(purged()).isZero();

            // A backup from before the erasure would bring the number back in the same way.
            Path list = folder.resolve("erasures.json");
            tercet("erasures", "--out", list).exitsWith(0);
            ingestClique(100, 101, 105);
            assertThat(trianglesAfter(tercet("erase", "--again", list, "--since", 0, "--json")))
                    .isEqualTo(10);

            assertThat(tercet("retention", "5s").exitsWith(2).err())
                    .contains("of 10 edges are older than 5 s", "--yes");
            tercet("retention", "5s", "--yes").exitsWith(0);
            await("all edges have expired", () -> edges() == 0);

            await("the number is said to be gone", () -> purged() == 1);
            assertThat(filesWithTheNumber()).singleElement().asString().contains("/audit/");
        } finally {
            tercet("cluster", "down", cluster()).exitsWith(0);
        }
    }

    @Test
    void edgesLeaveOnTimeThroughAFailoverAnEmptyDiskAndALostSite() throws Exception {
        Topology sites =
                Clique.threeSites().with(Settings.DEFAULT.withParts(2, 4).withForgetting(15, 86_400));
        Verdict verdict = Scenario.run("departures", sites, Scenario.TWO_NODES_A_SITE, scenario -> {
            scenario.mustTry(Promise.ERASURES_ARE_LISTED, Promise.EXPIRY_IS_ON_TIME);
            scenario.recorder.offer(new Recorder.Load(20_000, false));
            scenario.recorder.expectDepartures();
            scenario.hold(15, 60);
            scenario.await("a hub's erasure is acknowledged", () -> scenario.recorder.erase(0, "oslo"));
            scenario.cluster.kill("madrid-1");
            scenario.during(Kind.NODE, "killed:madrid-1", () -> {
                scenario.hold(8, 30);
                Disks.delete(scenario.data("madrid-1"));
                scenario.cluster.start("madrid-1");
                scenario.awaitWhole();
            });
            scenario.await("another is", () -> scenario.recorder.erase(1, "virginia"));
            SiteFaultTest.destroy(scenario, "virginia");
        });
        assertThat(verdict.figure("edges departed")).isPositive();
    }

    /** Retention is turned on and then shortened under load, so that every case of the documented rule occurs. */
    @Test
    void verifyRecountsALoadFromWhichEdgesLeave() throws Exception {
        Path topology = Files.write(folder.resolve("three.json"), Json.write(Clique.threeSites()));
        tercet("cluster", "up", cluster(), "--topology", topology, "--nodes-per-site", 1)
                .exitsWith(0);
        try {
            Path history = folder.resolve("load.jsonl.gz");
            Program load = tercet("load", "--rate", 5_000, "--records", 400_000, "--history", history);
            await("edges have come", () -> edges() > 0);
            tercet("retention", "25s", "--yes").exitsWith(0);
            JsonNode busiest = tercet("surges", "--json").json(JsonNode.class).at("/subscribers/0/subscriber");
            tercet("erase", busiest).exitsWith(0);
            Thread.sleep(15_000);
            tercet("retention", "5s", "--yes").exitsWith(0);
            load.exitsWith(0);

            assertThat(tercet("verify", history, "--everyone").exitsWith(0).out())
                    .contains("with departures");
        } finally {
            tercet("cluster", "down", cluster()).exitsWith(0);
        }
    }

    private long edges() throws Exception {
        return tercet("count", "--json").json(JsonNode.class).get("edges").asLong();
    }

    private void ingestClique(long... members) throws Exception {
        List<String> lines = new ArrayList<>();
        for (long a : members) {
            LongStream.of(members).filter(b -> b < a).forEach(b -> lines.add(a + "," + b));
        }
        tercet("ingest", Files.write(folder.resolve("calls.csv"), lines), "--any-id", "--wait")
                .exitsWith(0);
    }

    private long trianglesAfter(Program erasure) throws Exception {
        long done = erasure.json(JsonNode.class).get("done").asLong();
        return tercet("count", "--min-watermark", done, "--timeout", "2m", "--json")
                .json(JsonNode.class)
                .get("triangles")
                .asLong();
    }

    private long purged() throws Exception {
        return tercet("erasures", "--subscriber", ERASED, "--json")
                .json(JsonNode.class)
                .get("purged")
                .asLong();
    }

    private void await(String what, Callable<Boolean> condition) throws Exception {
        for (Instant deadline = Instant.now().plus(PATIENCE); !condition.call(); Thread.sleep(3_000)) {
            if (Instant.now().isAfter(deadline)) {
                throw new AssertionError("not yet: " + what + "\n"
                        + tercet("erasures").exitsWith(0).out());
            }
        }
    }

    private List<String> filesWithTheNumber() {
        return filesIn(cluster().toFile())
                .filter(ForgettingTest::hasTheNumber)
                .map(File::toString)
                .toList();
    }

    /** Files come and go meanwhile. */
    private static Stream<File> filesIn(File file) {
        File[] children = file.listFiles();
        return children == null
                ? Stream.of(file).filter(File::isFile)
                : Stream.of(children).flatMap(ForgettingTest::filesIn);
    }

    /** The JVM's and RocksDB's own binaries are left out. */
    private static boolean hasTheNumber(File file) {
        try {
            return !file.getName().matches(".*\\.(so|jsa)") && NumberSearch.isIn(Files.readAllBytes(file.toPath()));
        } catch (NoSuchFileException gone) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path cluster() {
        return folder.resolve("cluster");
    }

    private Program tercet(Object... arguments) throws IOException {
        return Program.tercet(folder, Map.of("TERCET_CLUSTER", cluster().toString()), arguments);
    }
}
