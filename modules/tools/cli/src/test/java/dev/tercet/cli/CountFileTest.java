package dev.tercet.cli;

import static dev.tercet.cli.Run.tercet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CountFileTest {
    @TempDir
    Path folder;

    @Test
    void countsAnUntidyEdgeList() throws IOException {
        Path file = folder.resolve("graph");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write("\uFEFF# SNAP\n% KONECT\n0\t1\r\n 1  2 0.5\n\n2, 0,\n1;0\n7 7\n2 9223372036854775807"
                    .getBytes(StandardCharsets.UTF_8));
        }
        Path counts = folder.resolve("counts.csv");
        assertThat(tercet("count", file, "--json", "--top", 1, "--per-vertex", counts)
                        .out())
                .isEqualToIgnoringWhitespace("""
                        {"triangles": 1, "edges": 4, "vertices": 5, "repeats": 1, "self_loops": 1,
                         "top": [{"vertex": 0, "triangles": 1, "contacts": 2}]}""");
        assertThat(Files.readAllLines(counts))
                .containsExactly(
                        "vertex,triangles,contacts", "0,1,2", "1,1,2", "2,1,3", "7,0,0", "9223372036854775807,0,1");
    }

    @Test
    void anEmptyFileHasNoTriangles() throws IOException {
        assertThat(tercet("count", Files.createFile(folder.resolve("empty"))).out())
                .startsWith("0 triangles among 0 edges");
    }

    @Test
    void aBadLineIsNamed() throws IOException {
        for (String line : List.of("5", "1,,2", "1 2.5", "-1 2", "a b", "1 18446744073709551616")) {
            Run run = tercet("count", Files.writeString(folder.resolve("graph"), "1 2\n" + line));
            assertThat(run.exitCode()).as(line).isEqualTo(Exit.BAD_INPUT.code());
            assertThat(run.err()).contains("line 2");
        }
    }

    @Test
    void optionsThatWouldBeIgnoredOrDoHarmAreRefused() throws IOException {
        Path file = Files.writeString(folder.resolve("graph"), "1 2");
        assertThat(tercet("count", file, "--at", 5).err()).contains("--at is for a cluster");
        assertThat(tercet("count", "--top", 5).err()).contains("--top needs a FILE");
        assertThat(tercet("count", file, "--per-vertex", file).err()).contains("would be overwritten");
        assertThat(file).hasContent("1 2");
    }

    @Test
    void everyVertexAgreesWithAnAdjacencyMatrix() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            int size = 1 + random.nextInt(30);
            boolean[][] linked = new boolean[size][size];
            Graph.Builder builder = new Graph.Builder();
            for (int records = 1 + random.nextInt(size * size); records > 0; records--) {
                int a = random.nextInt(size);
                int b = random.nextInt(1 + random.nextInt(size));
                builder.add(a, b);
                linked[a][b] = linked[b][a] = a != b;
            }
            assertThat(builder.build().byId())
                    .isNotEmpty()
                    .allSatisfy(vertex -> assertThat(vertex).isEqualTo(countedSlowly(linked, (int) vertex.vertex())));
        }
    }

    private static Graph.Vertex countedSlowly(boolean[][] linked, int vertex) {
        int[] contacts =
                IntStream.range(0, linked.length).filter(v -> linked[vertex][v]).toArray();
        long triangles = IntStream.of(contacts)
                .flatMap(b -> IntStream.of(contacts).filter(c -> b < c && linked[b][c]))
                .count();
        return new Graph.Vertex(vertex, triangles, contacts.length);
    }
}
