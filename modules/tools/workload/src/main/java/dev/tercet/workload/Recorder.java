package dev.tercet.workload;

import dev.tercet.model.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;

/** Writes a {@link History} as it happens, and keeps a running summary. Thread-safe. */
final class Recorder implements AutoCloseable {
    private final OutputStream out;
    private long savedRecords;
    private long refusals;
    private long lastStamp;
    private long watermark;
    private long triangles;
    private long slowestAckMs;

    Recorder(Path file, History.Run run) throws IOException {
        out = new GZIPOutputStream(Files.newOutputStream(file), true);
        write(new History.Line(run, null, null, null, null, null));
    }

    synchronized void add(History.Batch batch) {
        write(new History.Line(null, batch, null, null, null, null));
        if (batch.isSaved()) {
            savedRecords += batch.records();
            lastStamp = Math.max(lastStamp, batch.stamp());
            slowestAckMs = Math.max(slowestAckMs, batch.doneMs() - batch.dueMs());
        }
    }

    synchronized void add(History.Answer answer) {
        write(new History.Line(null, null, answer, null, null, null));
        watermark = Math.max(watermark, answer.watermark());
        answer.rows().stream()
                .filter(row -> row.subscriber() == Recount.GRAPH && answer.watermark() == watermark)
                .forEach(row -> triangles = row.triangles());
    }

    void add(History.Sample sample) {
        write(new History.Line(null, null, null, sample, null, null));
    }

    void problem(String problem) {
        write(new History.Line(null, null, null, null, problem, null));
    }

    void end(History.End end) {
        write(new History.Line(null, null, null, null, null, end));
    }

    synchronized void refused() {
        refusals++;
    }

    synchronized long lastStamp() {
        return lastStamp;
    }

    /** Also brings the file up to date, for those who follow a run or find it killed. */
    synchronized Load.Progress progress(long elapsedMs) throws IOException {
        out.flush();
        Load.Progress progress =
                new Load.Progress(elapsedMs, savedRecords, refusals, slowestAckMs, watermark, triangles);
        slowestAckMs = 0;
        return progress;
    }

    @Override
    public synchronized void close() throws IOException {
        out.close();
    }

    private synchronized void write(History.Line line) {
        try {
            out.write(Json.write(line));
            out.write('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
