package dev.tercet.http;

import dev.tercet.api.Ingest;
import dev.tercet.model.Edges;
import dev.tercet.model.Json;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/** Reads the largest batch in each format, and in the two simpler ways that journal/security.md rejects. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
public class BatchParsingBenchmark {
    private record Document(long[][] edges) {}

    private final byte[] binary;
    private final byte[] csv;
    private final byte[] json;

    public BatchParsingBenchmark() {
        long[] ends = new Random(1)
                .longs(2L * Ingest.MAX_RECORDS, 47_000_000_000L, 48_000_000_000L)
                .toArray();
        List<String> pairs = IntStream.range(0, Ingest.MAX_RECORDS)
                .mapToObj(i -> ends[2 * i] + "," + ends[2 * i + 1])
                .toList();
        csv = String.join("\n", pairs).getBytes(StandardCharsets.UTF_8);
        json = ("{\"edges\":[[" + String.join("],[", pairs) + "]]}").getBytes(StandardCharsets.UTF_8);
        binary = new byte[Long.BYTES * ends.length];
        ByteBuffer.wrap(binary).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(ends);
    }

    @Benchmark
    public Edges binaryStreamed() {
        return Format.BINARY.read(new ByteArrayInputStream(binary), _ -> {});
    }

    @Benchmark
    public Edges csvStreamed() {
        return Format.CSV.read(new ByteArrayInputStream(csv), _ -> {});
    }

    @Benchmark
    public Edges jsonStreamed() {
        return Format.JSON.read(new ByteArrayInputStream(json), _ -> {});
    }

    @Benchmark
    public long[] csvSplit() {
        return new String(csv, StandardCharsets.UTF_8)
                .lines()
                .flatMap(line -> Stream.of(line.split(",")))
                .mapToLong(Long::parseLong)
                .toArray();
    }

    @Benchmark
    public long[][] jsonBound() {
        return Json.read(json, Document.class).edges();
    }
}
