package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.backup.Backup;
import dev.tercet.backup.BackupWriter;
import dev.tercet.backup.Location;
import dev.tercet.backup.Manifest;
import dev.tercet.backup.Progress;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Save every edge and every count at one T, to a folder or to S3.")
final class BackupCommand implements Callable<Void> {
    static final String LOCATION = "FOLDER|s3://BUCKET/PREFIX";

    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** @param needs the watermarks of the earlier backups without which this one cannot be restored */
    private record Result(long watermark, long triangles, long edges, long bytes, List<Long> needs) {
        static Result of(Backup backup) {
            Manifest own = backup.manifest();
            List<Long> needs = backup.chain().stream()
                    .map(Manifest::watermark)
                    .filter(earlier -> earlier < own.watermark())
                    .toList();
            return new Result(own.watermark(), own.triangles(), own.edges(), own.bytes(), needs);
        }

        String text() {
            return "backup at " + Words.watermark(watermark) + " has " + Words.number(triangles) + " triangles and "
                    + Words.number(edges) + " edges, in " + Words.number(bytes) + " bytes"
                    + (needs.isEmpty() ? "." : " on top of the backups " + needs + ".");
        }
    }

    @Option(
            names = "--to",
            paramLabel = LOCATION,
            description = "Only what changed since the last backup there is stored.")
    private @Nullable String to;

    @Option(names = "--full", description = "Store everything, so that earlier backups may be deleted.")
    private boolean full;

    @Mixin
    private Target target;

    @Mixin
    private Scratch scratch;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException {
        if (to == null) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "say where the backup goes: --to " + LOCATION);
        }
        try (Location location = Location.of(to)) {
            // A place that cannot be reached should fail now, not after the cluster has been read.
            location.folders();
            Result result = Result.of(Backup.open(location, take(location).watermark()));
            output.print(result, () -> "The " + result.text());
        }
        return null;
    }

    @Command(name = "verify", description = "Read a backup and those that it builds on, and check every file.")
    void verify(
            @Parameters(paramLabel = LOCATION) String from,
            @Option(names = "--watermark", paramLabel = "STAMP", description = "Default: the newest backup.") @Nullable
                    Long watermark,
            @Mixin Output out) {
        try (Location location = Location.of(from)) {
            Backup backup = Backup.open(location, watermark);
            showing(out, backup::verify);
            Result result = Result.of(backup);
            out.print(result, () -> "Every file is intact. The " + result.text());
        }
    }

    static void showing(Output output, Consumer<Progress> job) {
        Progress progress = new Progress();
        try (JobProgress shown = new JobProgress(output, progress::shareDone, progress::stage)) {
            shown.start();
            job.accept(progress);
        }
    }

    private Manifest take(Location location) throws IOException {
        Answers.Count whole = target.ask(client -> client.count(start(client.status())));
        Progress progress = new Progress();
        try (BackupWriter writer = new BackupWriter(location, whole.watermark(), scratch.folder(), progress)) {
            copy(ExportTable.SUBSCRIBERS, whole, row -> writer.addSubscriber(row[0], row[1], row[2]));
            copy(ExportTable.EDGES, whole, row -> writer.addEdge(row[0], row[1]));
            try (JobProgress shown = new JobProgress(output, progress::shareDone, progress::stage)) {
                shown.start();
                return writer.finish(full, output::note);
            }
        }
    }

    /** A fresh cluster's backup has all that was acknowledged before the command. One whose T is held back has less. */
    private static Moment start(Status status) {
        return status.state() == Status.State.FRESH ? Moment.atLeast(status.now()) : Moment.LATEST;
    }

    private void copy(ExportTable table, Answers.Count whole, TableCopy.Rows rows) throws IOException {
        TableCopy copy = new TableCopy(target.client(TIMEOUT), table, whole);
        try (JobProgress shown = new JobProgress(
                output, copy::shareDone, () -> Words.number(copy.rows()) + " " + table.id() + " read")) {
            shown.start();
            copy.into(rows);
        }
    }
}
