package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import blue.strategic.parquet.ParquetReader;
import com.sun.net.httpserver.HttpServer;
import dev.tercet.client.ClusterFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a stand-in for a node, which has one triangle and gives its rows in two pages. */
class ExportCommandTest {
    @TempDir
    Path folder;

    private final AtomicInteger edgePages = new AtomicInteger();
    private final AtomicInteger pagesGone = new AtomicInteger();
    private HttpServer node;
    private volatile String lastPage = "{'watermark': 7, 'rows': [[3, 1, 2]], 'next': null}";

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        node.createContext("/", exchange -> {
            String target = exchange.getRequestURI().toString();
            String json = target.startsWith("/v1/export/edges")
                    ? edgePage(target)
                    : target.startsWith("/v1/count?min_watermark=7")
                            ? "{'watermark': 8, 'triangles': 0, 'edges': 2}"
                            : target.startsWith("/v1/count")
                                    ? "{'watermark': 7, 'triangles': 1, 'edges': 3}"
                                    : subscriberPage(target);
            byte[] body = json.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
            try (exchange) {
                exchange.sendResponseHeaders(json.contains("history_gone") ? 410 : 200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        node.start();
        new ClusterFile(
                        "t",
                        null,
                        List.of(new ClusterFile.Node(
                                "a-1",
                                "a",
                                null,
                                "http://127.0.0.1:" + node.getAddress().getPort(),
                                "")))
                .write(folder);
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void writesEveryPageUnderAHeader() throws IOException {
        Path out = folder.resolve("counts.csv");
        assertThat(export(out).json().get("rows").asLong()).isEqualTo(3);
        assertThat(out).hasContent("subscriber,triangles,contacts\n1,1,2\n2,1,2\n3,1,2\n");
    }

    @Test
    void anExportThatCannotFinishLeavesTheEarlierFileAsItWas() throws IOException {
        Path out =
                Files.writeString(Files.createDirectory(folder.resolve("out")).resolve("counts.parquet"), "earlier");

        lastPage = "{'status': 410, 'code': 'history_gone', 'detail': 'kept for 960 seconds'}";
        Run late = export(out);
        assertThat(late.exitCode()).isEqualTo(Exit.ABSENT.code());
        assertThat(late.err()).contains("66% done", "history_s");

        lastPage = "{'watermark': 7, 'rows': [], 'next': null}";
        assertThat(export(out).err()).contains("do not add up");

        assertThat(out).hasContent("earlier");
        assertThat(out.getParent().toFile().list()).hasSize(1);
    }

    @Test
    void anExportWhoseTIsGivenUpStartsAgain() throws IOException {
        Path out = folder.resolve("counts.csv");
        pagesGone.set(2);
        assertThat(export(out).exitCode()).isZero();
        assertThat(out).hasContent("subscriber,triangles,contacts\n1,1,2\n2,1,2\n3,1,2\n");
    }

    @Test
    void theFileIsSyncedBeforeItGetsItsNameAndItsFolderAfterwards() throws IOException {
        Path events = folder.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            export(folder.resolve("counts.csv"));
            recording.dump(events);
        }
        assertThat(RecordingFile.readAllEvents(events))
                .map(event -> event.getString("path"))
                .satisfiesExactly(
                        draft -> assertThat(draft).endsWith(".partial"),
                        parent -> assertThat(parent).isEqualTo(folder.toString()));
    }

    @Test
    void anExportOfEdgesMovesAlongWithTAndIsExactAtTheLastT() throws IOException {
        Path out = folder.resolve("edges.csv");
        Run run = Run.tercet("export", "edges", "-c", folder, "--out", out, "--json");
        assertThat(run.err()).doesNotContain("history_gone");
        assertThat(run.json().get("watermark").asLong()).isEqualTo(8);
        assertThat(out).hasContent("a,b\n1,3\n2,3\n");
    }

    @Test
    void aFileRecordsItsTAndAnUnknownDateIsEmpty() throws IOException {
        Path csv = folder.resolve("edges.csv");
        Run.tercet("export", "edges", "--dates", "-c", folder, "--out", csv);
        assertThat(csv).hasContent("a,b,first_seen\n1,2,\n1,3,\n2,3,60000\n");
        assertThat(folder.resolve("edges.csv-metadata.json")).content().contains("\"watermark\":7");

        Path parquet = folder.resolve("edges.parquet");
        Files.delete(folder.resolve("watermark"));
        Run.tercet("export", "edges", "--dates", "-c", folder, "--out", parquet);
        assertThat(ParquetReader.readMetadata(parquet.toFile())
                        .getFileMetaData()
                        .getKeyValueMetaData())
                .containsEntry("watermark", "7");
        assertThat(ParquetReader.readMetadata(parquet.toFile())
                        .getBlocks()
                        .getFirst()
                        .getColumns())
                .as("fastparquet misreads differences")
                .noneMatch(column -> column.getEncodings().toString().contains("DELTA"));
        assertThat(Run.tercet("count", parquet, "--columns", "a,b", "--json")
                        .json()
                        .get("triangles")
                        .asLong())
                .isOne();
    }

    /** It has one part, so only the first share has rows. */
    private String subscriberPage(String target) {
        if (target.contains("cursor=0")) {
            return "{'watermark': 7, 'rows': [[1, 1, 2], [2, 1, 2]], 'next': 'more'}";
        }
        if (target.contains("cursor=more") && pagesGone.getAndDecrement() > 0) {
            return "{'status': 410, 'code': 'history_gone', 'detail': 'the plan has changed'}";
        }
        return target.contains("cursor=more") ? lastPage : "{'watermark': 7, 'rows': [], 'next': null}";
    }

    /** The edge 1,2 leaves between T = 7 and T = 8, and the cluster has T = 7 only for the first 150 pages. */
    private String edgePage(String target) {
        if (target.contains("dates=true")) {
            return "{'watermark': 7, 'rows': [[2, 3, 60000], [1, 2, 0], [1, 3, 0]], 'next': null}";
        } else if (target.contains("at=8")) {
            return "{'watermark': 8, 'rows': [[1, 2], [2, 3]], 'next': null}";
        }
        int page = edgePages.incrementAndGet();
        return page > 150
                ? "{'status': 410, 'code': 'history_gone', 'detail': 'it is too old'}"
                : "{'watermark': 7, 'rows': [" + (page == 1 ? "[1, 2], [1, 3]" : "") + "], 'next': 'more'}";
    }

    private Run export(Path out) {
        return Run.tercet("export", "subscribers", "-c", folder, "--out", out, "--json");
    }
}
