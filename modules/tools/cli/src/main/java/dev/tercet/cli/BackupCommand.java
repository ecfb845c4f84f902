package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.backup.Backup;
import dev.tercet.backup.BackupWriter;
import dev.tercet.backup.ClusterReader;
import dev.tercet.backup.Location;
import dev.tercet.backup.Manifest;
import dev.tercet.backup.Progress;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Save every edge and every count at one T, and the alerts, to a folder or to S3.")
final class BackupCommand implements Callable<Void> {
    static final String LOCATION = "FOLDER|s3://BUCKET/PREFIX";

    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** While T is older than this, each stream pauses between its pages. */
    private static final Duration USUAL_AGE = Duration.ofMillis(1_200);

    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);

    /** @param needs the watermarks of the earlier backups without which this one cannot be restored */
    private record Result(
            long watermark,
            long triangles,
            long edges,
            long bytes,
            List<Long> needs,
            @Nullable String cluster) {
        static Result of(Backup backup) {
            Manifest own = backup.manifest();
            List<Long> needs = backup.chain().stream()
                    .map(Manifest::watermark)
                    .filter(earlier -> earlier < own.watermark())
                    .toList();
            return new Result(own.watermark(), own.triangles(), own.edges(), own.bytes(), needs, own.cluster());
        }

        String text() {
            return "backup " + (cluster == null ? "" : "of cluster " + cluster + " ") + "at "
                    + Words.watermark(watermark) + " has " + Words.number(triangles) + " triangles and "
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

    @Option(names = "--without-alerts", description = "Leave out the alerts, their notes and the lists of numbers.")
    private boolean withoutAlerts;

    @Option(names = "--streams", paramLabel = "N", description = "How many shares are read at once. Default: 12.")
    private int streams = 12;

    @Mixin
    private Target target;

    @Mixin
    private Scratch scratch;

    @Mixin
    private Output output;

    @Override
    public Void call() {
        if (to == null) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "say where the backup goes: --to " + LOCATION);
        }
        if (streams < 1) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--streams must be at least 1");
        }
        try (Location location = Location.of(to)) {
            Backup backup = Backup.open(location, take(location));
            requireClocksToAgree(backup.manifest());
            Result result = Result.of(backup);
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
            Backup backup = explained(Backup.open(location, watermark), location, watermark, out);
            showing(out, backup::verify);
            Result result = Result.of(backup);
            out.print(result, () -> "Every file is intact. The " + result.text());
        }
    }

    static void requireClocksToAgree(Manifest stored) {
        if (stored.wasReportedAsFromTheFuture()) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the cluster's T is over five minutes ahead of this machine's clock, so one of them is wrong. The"
                            + " backup is stored, but a restore passes over it unless it is given --watermark "
                            + stored.watermark() + ". Set the clocks right, and take another");
        }
    }

    static Backup toRestore(Location location, @Nullable Long watermark, Output output) {
        return explained(Backup.toRestore(location, watermark), location, watermark, output);
    }

    /** Says so if the newest backup is not the one with the highest watermark, or if it lacks ages. */
    private static Backup explained(Backup backup, Location location, @Nullable Long watermark, Output output) {
        if (backup.lacksAges()) {
            output.note("This backup lacks the ages of some edges, which count as last seen at its watermark.");
        }
        List<Long> later = Backup.watermarks(location).stream()
                .filter(other -> other > backup.manifest().watermark())
                .toList();
        if (watermark == null && !later.isEmpty()) {
            output.note(
                    "The backups " + later
                            + " are passed over, because their watermarks were in the future. To use one, name it with --watermark.");
        }
        if (watermark == null) {
            backup.lastOfAnotherCluster()
                    .ifPresent(other -> output.note("The newest backup is of cluster "
                            + backup.manifest().cluster()
                            + ". This place also has backups of cluster " + other.cluster()
                            + ". If that is the one you want, give --watermark " + other.watermark() + "."));
        }
        return backup;
    }

    static void showing(Output output, Consumer<Progress> job) {
        Progress progress = new Progress();
        try (JobProgress shown =
                new JobProgress(output, progress::shareDone, progress::stage, progress::stageBeganNanos)) {
            shown.start();
            job.accept(progress);
        }
    }

    /** The pause is bounded, so that a backup ends even if T is always late. A frozen T is not waiting for processors. */
    private static void giveWay(TercetClient cluster) {
        Status status = cluster.status();
        long lateMillis = status.now() - status.watermark() - USUAL_AGE.toMillis();
        if (lateMillis > 0 && status.state() != Status.State.FROZEN) {
            LockSupport.parkNanos(Duration.ofMillis(Math.min(LONGEST_PAUSE.toMillis(), 4 * lateMillis))
                    .toNanos());
        }
    }

    private long take(Location location) {
        TercetClient watcher = target.client(TIMEOUT);

        Moment start = BackupStart.choose(
                target.client()::status,
                () -> LockSupport.parkNanos(
                        Duration.ofMillis(BackupStart.POLL_MILLIS).toNanos()),
                output::note);
        Progress progress = new Progress();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                BackupWriter writer = new BackupWriter(location, watcher.identity(), scratch.folder(), progress);
                JobProgress shown =
                        new JobProgress(output, progress::shareDone, progress::stage, progress::stageBeganNanos)) {
            shown.start();
            List<Answers> clients = List.copyOf(target.clients(streams, TIMEOUT));
            ClusterReader reader =
                    new ClusterReader(clients, threads, Answers.MAX_EXPORT_ROWS, () -> giveWay(watcher), progress);
            long watermark = reader.into(writer, start, watcher.retention());
            if (!withoutAlerts) {
                // Any earlier, and they could name somebody who was erased before the watermark.
                writer.addAlerts(new AlertCopy(watcher)::into);
            }
            return writer.finish(watermark, full, output::note).watermark();
        }
    }
}
