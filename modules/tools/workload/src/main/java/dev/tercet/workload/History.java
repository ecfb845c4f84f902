package dev.tercet.workload;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.tercet.api.Privacy;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * What one load driver sent and was told. Records are not stored, since the run's spec gives them again. The file is
 * gzipped JSON, one {@link Line} on each line. Times are the driver's, in ms since 1970.
 *
 * @param end null if the driver did not finish
 */
public record History(
        Run run,
        List<Batch> batches,
        List<Answer> answers,
        List<Sample> samples,
        List<String> problems,
        @Nullable End end) {
    public static final String SUFFIX = ".jsonl.gz";
    static final int VERSION = 1;

    /** @param recordsPerS over all sites; 0 for as fast as the cluster takes them */
    public record Run(int version, Spec spec, long startMs, long recordsPerS) {}

    public enum Outcome {
        SAVED,
        NOT_SAVED,
        IN_DOUBT
    }

    /** @param firstRecord in its site's stream */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Batch(
            int site,
            long firstRecord,
            int records,
            long dueMs,
            Outcome outcome,
            long stamp,
            long doneMs,
            int refusals) {
        boolean isSaved() {
            return outcome == Outcome.SAVED;
        }
    }

    public enum Kind {
        COUNTS,
        SURGES,
        RINGS,
        UNANSWERED
    }

    /** Subscriber 0 is the whole graph. In a surge, triangles are those closed in the window. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Row(long subscriber, long triangles, long edges) {}

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Answer(
            Kind kind,
            long askedMs,
            long receivedMs,
            long watermark,
            long since,
            List<Row> rows,
            @Nullable List<List<Long>> rings) {}

    /** The cluster's totals, from its status. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Sample(long atMs, long wanBytes, long memoryBytes) {}

    /**
     * @param nextRecord the position in the stream up to which every site's records were saved
     * @param forgetting null if no edge has ever left the cluster, or if the driver's token may not ask
     */
    public record End(long atMs, long nextRecord, @Nullable Forgetting forgetting) {}

    /** All that decides when edges leave. */
    public record Forgetting(Privacy.Retention retention, String salt, List<Privacy.Order> erasures) {}

    /** Exactly one field is set. */
    record Line(
            @Nullable Run run,
            @Nullable Batch batch,
            @Nullable Answer answer,
            @Nullable Sample sample,
            @Nullable String problem,
            @Nullable End end) {}

    /** Keeps what it can of a file that is cut short. */
    public static History read(Path file) throws IOException {
        List<Line> lines = new ArrayList<>();
        try (InputStream in = Files.newInputStream(file)) {
            readLines(in, lines);
        } catch (JsonProcessingException | ZipException e) {
            throw new TercetException(ErrorCode.CORRUPT, file + " is damaged, or is not a load history");
        }
        Run run = lines.isEmpty() ? null : lines.getFirst().run();
        if (run == null || run.version() != VERSION) {
            throw new TercetException(ErrorCode.CORRUPT, file + " is not a load history of version " + VERSION);
        }
        return new History(
                run,
                all(lines, Line::batch),
                all(lines, Line::answer),
                all(lines, Line::sample),
                all(lines, Line::problem),
                lines.getLast().end());
    }

    /** The records of the saved batches, with their stamps. */
    static Records savedIn(List<History> histories) {
        return new Records(histories.stream().flatMap(History::savedPieces).toList());
    }

    Stream<Answer> answered() {
        return answers.stream().filter(answer -> answer.kind() != Kind.UNANSWERED);
    }

    private Stream<Records.Piece> savedPieces() {
        Workload workload = run.spec().workload();
        return batches.stream()
                .filter(Batch::isSaved)
                .flatMap(batch ->
                        Records.generated(workload, batch.site(), batch.firstRecord(), batch.records(), batch.stamp()));
    }

    private static void readLines(InputStream file, List<Line> into) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (InputStream in = new GZIPInputStream(file)) {
            in.transferTo(text);
        } catch (EOFException driverWasKilled) {
            // The missing end line says so.
        }
        byte[] bytes = text.toByteArray();
        int whole = bytes.length;
        while (whole > 0 && bytes[whole - 1] != '\n') {
            whole--;
        }
        try (MappingIterator<Line> lines = Json.MAPPER.readerFor(Line.class).readValues(bytes, 0, whole)) {
            lines.readAll(into);
        }
    }

    private static <T> List<T> all(List<Line> lines, Function<Line, @Nullable T> field) {
        return lines.stream().map(field).filter(Objects::nonNull).toList();
    }
}
