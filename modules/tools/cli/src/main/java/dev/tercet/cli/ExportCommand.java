package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.backup.ClusterReader;
import dev.tercet.backup.Progress;
import dev.tercet.client.Shares;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write every subscriber's counts, or every edge, at one T, to CSV or Parquet.")
final class ExportCommand implements Callable<Void> {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** One share waits for a distant site most of the time. This many keep the file's writer busy. */
    private static final int SHARES = 12;

    private static final int MAX_RESTARTS = 3;

    private record Result(long watermark, long rows, String file) {}

    private record Metadata(String file, long watermark, String time, long rows) {}

    @Parameters(
            paramLabel = "subscribers|edges",
            description = "Rows of subscriber,triangles,contacts, or of a,b with a < b. They are in no order.")
    private ExportTable table;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "FILE",
            description =
                    "Ends in .csv, .csv.gz or .parquet. It appears only once it is whole. Parquet has its T inside, and CSV in FILE-metadata.json.")
    private Path out;

    @Option(
            names = "--dates",
            description = "Give each edge its first_seen, in milliseconds since 1970, or nothing if that is not known.")
    private boolean withDates;

    @Option(
            names = {"-q", "--quiet"},
            description = "Show no progress.")
    private boolean quiet;

    @Mixin
    private Target target;

    @Mixin
    private When when;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException {
        if (table == ExportTable.AGES) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "ages are not at one T, so only a backup reads them");
        }
        if (withDates && table != ExportTable.EDGES) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--dates is for edges");
        }
        if (table == ExportTable.DAYS) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "only a backup reads days; try `tercet surges`");
        }
        TableFile.Format format = TableFile.Format.of(out);
        Path folder = out.toAbsolutePath().resolveSibling("");
        if (!Files.isDirectory(folder)) {
            throw new TercetException(ErrorCode.NOT_FOUND, "there is no folder " + folder);
        }
        Result result = exportWithRestarts(format, folder);
        target.seen().raiseTo(result.watermark);
        output.print(
                result,
                () -> Words.number(result.rows) + " " + table.id() + " written to " + out + ", at "
                        + Words.watermark(result.watermark));
        return null;
    }

    /** The cluster gives an export's T up after a long pause, a change of plan, or a restart of all replicas of a part. */
    private Result exportWithRestarts(TableFile.Format format, Path folder) throws IOException {
        for (int restarts = 0; ; restarts++) {
            try {
                return export(format, folder);
            } catch (TercetException e) {
                if (e.code() != ErrorCode.HISTORY_GONE || when.moment().at() != null || restarts == MAX_RESTARTS) {
                    throw e;
                }
                output.note("The cluster no longer has this export's T, so it starts again at the present one.");
            }
        }
    }

    private Result export(TableFile.Format format, Path folder) throws IOException {
        Answers.Count start = target.ask(client -> client.count(when.moment()));
        Path partial = Files.createTempFile(folder, out.getFileName() + ".", ".partial");
        // Also runs on Ctrl-C.
        partial.toFile().deleteOnExit();
        Result result;
        try {
            try (TableFile file =
                    format.create(partial, table.id(), withDates ? ExportTable.DATED_EDGES : table.columns())) {
                result = table == ExportTable.EDGES && when.moment().at() == null
                        ? copyAlongWithT(start, file, folder)
                        : copyAt(start, file);
                file.isExactAt(result.watermark);
            }
            publish(partial, format, result);
        } finally {
            Files.deleteIfExists(partial);
        }
        return result;
    }

    /** CSV has no place for its T, so that goes into a file beside it, which never describes an earlier export. */
    private void publish(Path partial, TableFile.Format format, Result result) throws IOException {
        if (format == TableFile.Format.PARQUET) {
            Drafts.publish(partial, out);
            return;
        }
        Path beside = out.resolveSibling(out.getFileName() + "-metadata.json");
        Files.deleteIfExists(beside);
        Drafts.publish(partial, out);
        Files.write(
                beside,
                Json.write(new Metadata(
                        out.getFileName().toString(),
                        result.watermark,
                        Instant.ofEpochMilli(result.watermark).toString(),
                        result.rows)));
    }

    private Result copyAt(Answers.Count whole, TableFile file) {
        TableCopy copy = new TableCopy(new Shares(target.clients(SHARES, TIMEOUT)), table, withDates, whole);
        try (JobProgress shown = new JobProgress(output, copy::shareDone, () -> Words.number(copy.rows()) + " rows")) {
            if (!quiet) {
                shown.start();
            }
            copy.into(file);
        }
        return new Result(whole.watermark(), copy.rows(), out.toString());
    }

    /** A large graph's edges take longer to read than an export may stay at one T, so they are read as a backup's are. */
    private Result copyAlongWithT(Answers.Count start, TableFile file, Path scratch) {
        Progress progress = new Progress();
        ClusterReader reader = new ClusterReader(target.client(TIMEOUT), Answers.MAX_EXPORT_ROWS, progress);
        try (JobProgress shown =
                new JobProgress(output, progress::shareDone, progress::stage, progress::stageBeganNanos)) {
            if (!quiet) {
                shown.start();
            }
            Answers.Count whole = withDates
                    ? reader.datedEdgesInto(row -> add(file, row), start, scratch)
                    : reader.edgesInto((smaller, larger) -> add(file, smaller, larger), start, scratch);
            return new Result(whole.watermark(), whole.edges(), out.toString());
        }
    }

    private static void add(TableFile file, long... row) {
        try {
            file.add(row);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
