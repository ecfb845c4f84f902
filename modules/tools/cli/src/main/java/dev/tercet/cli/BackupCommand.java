package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.backup.Backup;
import dev.tercet.backup.BackupWorker;
import dev.tercet.backup.Location;
import dev.tercet.backup.Manifest;
import dev.tercet.backup.Progress;
import dev.tercet.backup.Pruning;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "backup",
        description = "Save every edge and every count at one T, and the alerts, to a folder or to S3.")
final class BackupCommand implements Callable<Void> {
    static final String LOCATION = "FOLDER|s3://BUCKET/PREFIX";

    /** A machine that waits for the others looks at their notes this often. */
    private static final Duration POLL = Duration.ofSeconds(1);

    /** @param needs the watermarks of the earlier backups without which this one cannot be restored */
    private record Result(
            long watermark,
            long triangles,
            long edges,
            long bytes,
            List<Long> needs,
            @Nullable String cluster,
            boolean lacksBatches) {
        static Result of(Backup backup) {
            Manifest own = backup.manifest();
            List<Long> needs = backup.chain().stream()
                    .map(Manifest::watermark)
                    .filter(earlier -> earlier < own.watermark())
                    .toList();
            return new Result(
                    own.watermark(),
                    own.triangles(),
                    own.edges(),
                    own.bytes(),
                    needs,
                    own.cluster(),
                    backup.lacksBatches());
        }

        String text() {
            return "backup " + (cluster == null ? "" : "of cluster " + cluster + " ") + "at "
                    + Words.watermark(watermark) + " has " + Words.number(triangles) + " triangles and "
                    + Words.number(edges) + " edges, in " + Words.number(bytes) + " bytes"
                    + (needs.isEmpty() ? "." : " on top of the backups " + needs + ".");
        }
    }

    /** A bare number could be meant as backups or as days, and 6m as months. A wrong guess would delete too much. */
    static final class Keep implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            long millis = Span.hasUnits(text) ? new Span.Millis().convert(text) : 0;
            if (millis <= 0) {
                throw new TypeConversionException("'" + text + "' is not a span of time like 36h or 14d");
            }
            Span.requirePlain(text);
            return millis;
        }
    }

    @Option(
            names = "--to",
            paramLabel = LOCATION,
            description = "Only what changed since the last backup there is stored.")
    private @Nullable String to;

    // This gives a backup that needs no other. It is off because a difference takes far less room. Turn it on before
    // you delete earlier backups, as after an erasure (journal/backup.md).
    @Option(names = "--full", description = "Store everything, so that earlier backups may be deleted.")
    private boolean full;

    @Option(names = "--without-alerts", description = "Leave out the alerts, their notes and the lists of numbers.")
    private boolean withoutAlerts;

    @Option(names = "--streams", paramLabel = "N", description = "How many parts are read at once. Default: 12.")
    private int streams = 12;

    // With it a backup's time does not grow with the cluster. It is off since it needs a command on every machine, and
    // a place that they share. Turn it on beyond some billions of edges (journal/backup-by-parts.md).
    @Option(
            names = "--node",
            paramLabel = "NAME",
            description = "Save only this node's parts. Run it so on every machine at once, with the same place.")
    private @Nullable String node;

    // This replaces a scheduler, and tries again after a failure. It is off because the command then never ends. Turn
    // it on when the command runs as a service (journal/routine.md).
    @Option(
            names = "--every",
            paramLabel = "SPAN",
            converter = Span.Seconds.class,
            description = "Keep running, and take one backup in each such period. Days begin at midnight, UTC.")
    private @Nullable Integer everyS;

    // This bounds the room that backups take, and how long they keep an erased number. It is off so that nothing is
    // deleted unasked. Turn it on with any schedule (journal/routine.md).
    @Option(
            names = "--keep",
            paramLabel = "SPAN",
            description =
                    "Afterwards, delete the backups that no restore to a time within this span, such as 14d, needs.",
            converter = Keep.class)
    private @Nullable Long keepMillis;

    @Mixin
    private MetricsPort metrics;

    @Mixin
    private Target target;

    @Mixin
    private Scratch scratch;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException, InterruptedException {
        if (to == null) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "say where the backup goes: --to " + LOCATION);
        }
        if (streams < 1 || (everyS != null && everyS < 1)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--streams and --every must be at least 1");
        }
        try (Location location = Location.of(to)) {
            if (everyS == null) {
                backUp(location);
            } else {
                repeat(location, 1_000L * everyS);
            }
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

    /** Says so if the newest backup is not the one with the highest watermark, or if it lacks ages or batches. */
    private static Backup explained(Backup backup, Location location, @Nullable Long watermark, Output output) {
        if (backup.lacksAges()) {
            output.note("This backup lacks the ages of some edges, which count as last seen at its watermark.");
        }
        if (backup.lacksBatches()) {
            output.note("T was held back when this backup was taken, so it may lack batches or erasures that were"
                    + " acknowledged before then. Their stamps are after "
                    + backup.manifest().watermark() + ".");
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

    private void repeat(Location location, long periodMillis) throws IOException, InterruptedException {
        BackupSchedule schedule =
                new BackupSchedule(periodMillis, () -> newestIn(location), () -> backUp(location), output::note);
        try (Closeable _ = metrics.serve(schedule::bindTo)) {
            while (true) {
                Thread.sleep(schedule.step(System.currentTimeMillis()));
            }
        }
    }

    /** A schedule runs for years, so it reads the nodes' addresses and the authority's certificate anew each time. */
    private Optional<BackupSchedule.Taken> newestIn(Location location) {
        TercetClient cluster = target.client();
        return Backup.newestOf(location, cluster.identity()).map(last -> taken(last, location, cluster));
    }

    /** A backup that lacks batches serves for its period only until T moves. */
    private static BackupSchedule.Taken taken(Manifest last, Location location, TercetClient cluster) {
        boolean lacksBatches = Backup.lacksBatches(location, last.watermark());
        boolean isOutdated = lacksBatches && cluster.status().watermark() >= Objects.requireNonNull(last.taken());
        return new BackupSchedule.Taken(
                last.watermark(), isOutdated ? -1 : Objects.requireNonNull(last.taken()), lacksBatches);
    }

    private void backUp(Location location) {
        long chainMillis = full ? 0 : Objects.requireNonNullElse(keepMillis, Long.MAX_VALUE);
        BackupStart start = BackupStart.await(target.client(), output::note);
        Progress progress = new Progress();
        Backup backup;
        boolean hasFirstPart;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                BackupWorker worker = new BackupWorker(
                        new BackupSource(target, streams, node, withoutAlerts, output),
                        new BackupWorker.Job(
                                location,
                                node,
                                start.moment(),
                                start.dueStamp(),
                                chainMillis,
                                scratch.folder(),
                                Answers.MAX_EXPORT_ROWS),
                        threads,
                        progress);
                JobProgress shown =
                        new JobProgress(output, progress::shareDone, progress::stage, progress::stageBeganNanos)) {
            shown.start();
            backup = Backup.open(location, finish(worker));
            hasFirstPart = worker.hasFirstPart();
        }
        requireClocksToAgree(backup.manifest());
        Result result = Result.of(backup);
        if (result.lacksBatches || start.isUnmetAt(result.watermark)) {
            throw new TercetException(
                    ErrorCode.NOT_READY,
                    "T is held back, so the backup may lack batches or erasures that were acknowledged with stamps after "
                            + result.watermark
                            + ". It is stored, and a restore with that --watermark gives the graph as it was then."
                            + " Take another once T moves; `tercet status` says what holds it back");
        }
        if (start.isLaterThan(result.watermark, target.client())) {
            throw new TercetException(
                    ErrorCode.NOT_READY,
                    "the other machines have stored a backup at " + result.watermark
                            + ", which is before this command began. It is whole, but may lack batches or erasures that"
                            + " were acknowledged since. To have those too, run the command on every machine again");
        }
        output.print(result, () -> "The " + result.text());
        if (keepMillis != null && hasFirstPart) {
            new Pruning(location, backup.manifest(), keepMillis)
                    .run()
                    .forEach(old -> output.note("Deleted the backup at " + Words.watermark(old) + "."));
        }
    }

    private long finish(BackupWorker worker) {
        OptionalLong watermark = OptionalLong.empty();
        try {
            while (watermark.isEmpty()) {
                watermark = worker.step(() -> {
                    LockSupport.parkNanos(POLL.toNanos());
                    return POLL.toMillis();
                });
            }
            return watermark.getAsLong();
        } finally {
            if (watermark.isEmpty() && Files.exists(Path.of(worker.draftFolder()))) {
                output.note("What has been read is kept in " + worker.draftFolder()
                        + ". Run the same command again to go on, or delete that folder.");
            }
        }
    }
}
