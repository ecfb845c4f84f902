package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tercet.client.ClusterFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a stand-in for a node in Virginia, which acknowledges every batch. */
class IngestCommandTest {
    private static final String STATUS = """
            {"site": "virginia", "sites": [
                {"name": "oslo", "regions": [{"name": "oslo", "prefixes": ["47"]}]},
                {"name": "virginia", "regions": [{"name": "virginia", "prefixes": ["12"]}]}]}""";

    @TempDir
    Path folder;

    private final AtomicLong saved = new AtomicLong();
    private volatile String replyToBatches = "{\"stamp\": 700}";
    private volatile Integer format = 10;
    private volatile boolean mayAskAtFirst = true;
    private final Set<String> times = new ConcurrentSkipListSet<>();
    private final List<String> bodies = new CopyOnWriteArrayList<>();
    private HttpServer node;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            try (exchange) {
                byte[] body = exchange.getRequestBody().readAllBytes();
                saved.addAndGet(body.length / (2 * Long.BYTES));
                if (body.length > 0) {
                    bodies.add(new String(body, StandardCharsets.ISO_8859_1));
                }
                Pattern.compile("called_at=(\\d+)")
                        .matcher(exchange.getRequestURI().toString())
                        .results()
                        .forEach(found -> times.add(found.group(1)));
                boolean isRefused =
                        exchange.getRequestURI().getPath().equals("/v1/count") && (saved.get() > 0 || !mayAskAtFirst);
                String json =
                        exchange.getRequestURI().getPath().matches("/v1/(edges|batches/.*)") ? replyToBatches : STATUS;
                if (exchange.getRequestURI().getPath().equals("/v1/cluster")) {
                    json = "{\"name\": \"one\", \"first_stamp\": 0, \"format\": " + format + "}";
                }
                exchange.sendResponseHeaders(isRefused ? 403 : 200, 0);
                exchange.getResponseBody().write(json.getBytes(StandardCharsets.UTF_8));
            }
        });
        node.start();
        String url = "http://127.0.0.1:" + node.getAddress().getPort();
        new ClusterFile("t", null, List.of(new ClusterFile.Node("virginia-1", "virginia", null, url, "")))
                .write(folder);
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void aFileThatIsMostlyRejectedFailsTheJobAfterTheGoodLinesAreSaved() throws IOException {
        String rejects = "--rejects=" + folder.resolve("rejects.csv");
        assertThat(ingest(rejects, file(300, 200), file(1, 2)).exitCode()).isZero();
        for (Path misread : List.of(file(0, 1), file(1, 200))) {
            saved.set(0);
            Run run = ingest(rejects, misread, file(1_000, 0));
            assertThat(run.exitCode()).isEqualTo(Exit.BAD_INPUT.code());
            assertThat(run.err()).contains(misread + " had ");
            assertThat(saved.get()).isGreaterThanOrEqualTo(1_000);
        }
    }

    @Test
    void digitsThatAreANumberBothInArkansasAndInNorwayAreRefusedUntilTheUserChooses() throws IOException {
        Path ambiguous = file("4792345678,4792345679\n");
        Run run = ingest(ambiguous);
        assertThat(run.exitCode()).isEqualTo(Exit.BAD_INPUT.code());
        assertThat(run.err()).contains("line 2", "--region", "--international");
        assertThat(saved).hasValue(0);

        ingest(ambiguous, "--international");
        ingest(ambiguous, "--region=US", "--national");
        ingest(file("+4792345678,14792345679\n34612345678,47000000001\n"));
        assertThat(saved).hasValue(4);
    }

    @Test
    void aBadLineDoesNotHideThatAnEarlierBatchIsInDoubt() throws IOException {
        replyToBatches = "{\"sta";
        Run run = ingest(file(1, 1), "--timeout=0");
        assertThat(run.exitCode()).isEqualTo(Exit.IN_DOUBT.code());
        assertThat(run.err()).contains("line 3", "may have been saved");
    }

    @Test
    void aDamagedParquetFileIsNamedAndDoesNotHideWhatWasSentBeforeIt() throws IOException {
        String bytes = Files.readString(Path.of("src/test/resources/nested.parquet"), StandardCharsets.ISO_8859_1);
        Path damaged = Files.writeString(
                folder.resolve("damaged.parquet"), bytes.replace("+47", "+46"), StandardCharsets.ISO_8859_1);
        assertThat(ingest(file(3, 0), damaged).err()).contains("3 records acknowledged", damaged + " cannot be read");

        replyToBatches = "{\"sta";
        assertThat(ingest(file(3, 0), damaged, "--timeout=0").exitCode()).isEqualTo(Exit.IN_DOUBT.code());
    }

    @Test
    void aWaitThatFailsSaysThatTheRecordsAreSaved() throws IOException {
        Run run = ingest(file(3, 0), "--wait");
        assertThat(run.exitCode()).isNotZero();
        assertThat(run.err()).contains("3 records are acknowledged", "T = 700");
    }

    @Test
    void aTokenThatMayNotWaitIsToldBeforeAnythingIsSent() throws IOException {
        mayAskAtFirst = false;
        Run run = ingest(file(3, 0), "--wait", "--backfill");
        assertThat(run.exitCode()).isEqualTo(Exit.DENIED.code());
        assertThat(run.err()).contains("nothing was sent", "--wait");
        assertThat(saved).hasValue(0);
    }

    @Test
    void callsGoWithTheirMinutesAndATimeInDoubtStopsThemAll() throws IOException {
        Instant minute = Instant.now().truncatedTo(ChronoUnit.MINUTES);
        Instant earlier = minute.minusSeconds(600);
        Path calls = Files.writeString(
                folder.resolve("calls.csv"),
                "a,Start,b\n+4791234567," + minute.plusSeconds(7) + ",+4791234568\n+4791234567,"
                        + LocalDateTime.ofInstant(earlier, ZoneOffset.ofHours(2)) + ",+4791234569\n");

        assertThat(ingest(calls, "--time-column=start").err()).contains("line 3", "--time-zone");
        assertThat(ingest(calls, "--time-column=end").err()).contains("one column named end");
        assertThat(saved).hasValue(0);

        assertThat(ingest(calls, "--time-column=start", "--time-zone=+02:00").exitCode())
                .isZero();
        assertThat(times).containsExactly(Long.toString(earlier.toEpochMilli()), Long.toString(minute.toEpochMilli()));
    }

    @Test
    void theCallsOfSeveralMinutesShareABatchOnlyWhereTheClusterTakesRuns() throws IOException {
        Instant now = Instant.now();
        Path calls = Files.writeString(
                folder.resolve("calls.csv"),
                "a,b,start\n+4791234567,+4791234568," + now + "\n+4791234567,+4791234569," + now.minusSeconds(600));
        format = 11;
        assertThat(ingest(calls, "--time-column=start").exitCode()).isZero();
        assertThat(bodies)
                .singleElement()
                .asString()
                .contains(Long.toString(now.truncatedTo(ChronoUnit.MINUTES).toEpochMilli()), "\"runs\"");

        bodies.clear();
        format = 10;
        assertThat(ingest(calls, "--time-column=start").exitCode()).isZero();
        assertThat(bodies).hasSize(2).noneMatch(body -> body.contains("runs"));
    }

    @Test
    void noTimesAreSentToAClusterThatWouldKeepTheDatesOfLaterCalls() throws IOException {
        Path calls = Files.writeString(
                folder.resolve("calls.csv"), "a,b,start\n+4791234567,+4791234568," + Instant.now() + "\n");
        for (Integer older : new Integer[] {9, null}) {
            format = older;
            Run run = ingest(calls, "--time-column=start");
            assertThat(run.exitCode()).isNotZero();
            assertThat(run.err()).contains("nothing was sent", "tercet upgrade finalize");
        }
        assertThat(saved).hasValue(0);
        assertThat(ingest(calls).exitCode()).isZero();
    }

    private Path file(int good, int bad) throws IOException {
        return file("+4791234567,+4791234568\n".repeat(good) + "1.0,2.0\n".repeat(bad));
    }

    private Path file(String rows) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "calls", ".csv"), "a,b\n" + rows);
    }

    private Run ingest(Object... arguments) {
        return Run.tercet(Stream.concat(Stream.of("ingest", "-q", "-c", folder, "--columns=a,b"), Stream.of(arguments))
                .toArray());
    }
}
