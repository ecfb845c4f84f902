package dev.tercet.backup;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Operations;
import dev.tercet.model.Edges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A small graph with naive counts. Some of its numbers have no site's prefix. */
final class Model {
    private static final int PEOPLE = 300;

    final Map<Long, Set<Long>> rows = new TreeMap<>();
    final List<AlertArchive> alerts = new ArrayList<>();
    final List<String> warnings = new ArrayList<>();
    Operations.Identity cluster = new Operations.Identity("first", 0);
    long retentionS;
    long chainMillis = Long.MAX_VALUE;
    long lastSeen = Long.MAX_VALUE;
    ToLongFunction<List<Long>> firstSeen = _ -> 0;
    private final Random random = new Random(1);

    Edges grow(int records) {
        Edges added = new Edges(records);
        for (int i = 0; i < records; i++) {
            long one = number(random.nextInt(PEOPLE));
            long other = number(random.nextInt(PEOPLE));
            if (one != other) {
                link(one, other);
                added.add(one, other);
            }
        }
        return added;
    }

    void link(long one, long other) {
        rows.computeIfAbsent(one, _ -> new TreeSet<>()).add(other);
        rows.computeIfAbsent(other, _ -> new TreeSet<>()).add(one);
    }

    void erase(long number) {
        rows.remove(number).forEach(other -> rows.get(other).remove(number));
    }

    long triangles(long number) {
        Set<Long> row = rows.get(number);
        return row.size() < 2
                ? 0
                : row.stream()
                                .mapToLong(other -> rows.get(other).stream()
                                        .filter(row::contains)
                                        .count())
                                .sum()
                        / 2;
    }

    long triangles() {
        return rows.keySet().stream().mapToLong(this::triangles).sum() / 3;
    }

    List<List<Long>> edges() {
        List<List<Long>> edges = new ArrayList<>();
        rows.forEach((number, row) ->
                row.stream().filter(other -> number < other).forEach(other -> edges.add(List.of(number, other))));
        return edges;
    }

    Manifest backUp(Location location, long watermark, Path scratch) {
        return backUp(location, watermark, scratch, false);
    }

    Manifest backUp(Location location, long watermark, Path scratch, boolean full) {
        OnePart part = new OnePart(watermark, retentionS, scratch);
        edges().reversed()
                .forEach(edge -> part.addEdge(
                        edge.getFirst(), edge.getLast(), Math.min(lastSeen, watermark), firstSeen.applyAsLong(edge)));
        rows.forEach((number, row) -> part.addSubscriber(number, triangles(number), row.size()));
        part.alerts.addAll(alerts);
        part.chainMillis = chainMillis;
        return part.finish(location, cluster, full, warnings::add);
    }

    static List<List<Long>> edgesOf(Backup backup) {
        List<List<Long>> edges = new ArrayList<>();
        EdgeCode code = backup.manifest().edgeCode();
        readEdges(backup, (first, second) -> edges.add(List.of(code.smaller(first), code.larger(first, second))));
        edges.sort(Comparator.comparing((List<Long> edge) -> edge.getFirst()).thenComparing(List::getLast));
        return edges;
    }

    static void readEdges(Backup backup, PairSink sink) {
        backup.verify(new Progress());
        IntStream.range(0, backup.parts()).forEach(part -> backup.readEdges(part, new Progress(), sink));
    }

    /** The one file whose name begins so. */
    static Path file(Path folder, String name) throws IOException {
        Path wanted = folder.resolve(name);
        try (Stream<Path> files = Files.list(wanted.getParent())) {
            return files.filter(file -> file.toString().startsWith(wanted.toString()))
                    .findFirst()
                    .orElseThrow();
        }
    }

    static long number(int person) {
        return (1 + person % 5) * 1_000_000_000L + 7_919L * person;
    }
}
