package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
import dev.tercet.api.Status;
import dev.tercet.backup.Backup;
import dev.tercet.backup.BackupWorker;
import dev.tercet.backup.BackupWriter;
import dev.tercet.backup.Location;
import dev.tercet.backup.Manifest;
import dev.tercet.backup.Progress;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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

    /** A machine that waits for the others looks at their notes this often. */
    private static final Duration POLL = Duration.ofSeconds(1);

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

    @Option(names = "--streams", paramLabel = "N", description = "How many parts are read at once. Default: 12.")
    private int streams = 12;

    @Option(
            names = "--node",
            paramLabel = "NAME",
            description = "Save only this node's parts. Run it so on every machine at once, with the same place.")
    private @Nullable String node;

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
        Moment start = BackupStart.choose(
                target.client()::status,
                () -> LockSupport.parkNanos(
                        Duration.ofMillis(BackupStart.POLL_MILLIS).toNanos()),
                output::note);
        Progress progress = new Progress();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                BackupWorker worker = new BackupWorker(
                        new Cluster(),
                        new BackupWorker.Job(location, node, start, full, scratch.folder(), Answers.MAX_EXPORT_ROWS),
                        threads,
                        progress);
                JobProgress shown =
                        new JobProgress(output, progress::shareDone, progress::stage, progress::stageBeganNanos)) {
            shown.start();
            return finish(worker);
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

    private final class Cluster implements BackupWorker.Source {
        private final TercetClient watcher = target.client(TIMEOUT);
        private final List<TercetClient> clients = target.clients(streams, TIMEOUT);
        private final int parts;

        Cluster() {
            Status status = watcher.status();
            if (node != null
                    && status.nodes().stream().noneMatch(known -> known.name().equals(node))) {
                throw new TercetException(ErrorCode.NOT_FOUND, "the cluster has no node " + node);
            }
            parts = PartOwners.duties(status) * watcher.retention().parts();
        }

        @Override
        public Operations.Identity identity() {
            return watcher.identity();
        }

        @Override
        public List<TercetClient> clients() {
            return clients;
        }

        @Override
        public int parts() {
            return parts;
        }

        @Override
        public List<Integer> ownParts() {
            List<String> owners = node == null ? List.of() : PartOwners.of(watcher.status(), parts);
            return IntStream.range(0, parts)
                    .filter(part -> node == null || owners.get(part).equals(node))
                    .boxed()
                    .toList();
        }

        @Override
        public Privacy.Retention retention() {
            return watcher.retention();
        }

        @Override
        public void addAlertsTo(BackupWriter writer) {
            if (!withoutAlerts) {
                writer.addAlerts(new AlertCopy(watcher)::into);
            }
        }

        @Override
        public void giveWay() {
            BackupCommand.giveWay(watcher);
        }

        @Override
        public void warn(String text) {
            output.note(text);
        }
    }
}
