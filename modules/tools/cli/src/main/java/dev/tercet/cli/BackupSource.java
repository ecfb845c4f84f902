package dev.tercet.cli;

import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
import dev.tercet.api.SavedBatches;
import dev.tercet.api.Status;
import dev.tercet.backup.BackupWorker;
import dev.tercet.backup.BackupWriter;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The running cluster, as one machine's backup reads it. */
final class BackupSource implements BackupWorker.Source {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** While T is older than this, each stream pauses between its pages. A large cluster's T is often 1.5 s old. */
    private static final Duration USUAL_AGE = Duration.ofSeconds(2);

    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);

    /** Long enough for another site to take over scans that stand still. */
    private static final int SCANS_PATIENCE_S = 120;

    /** A backup goes on without the cluster keeping its key, so it does not wait long for a quorum. */
    private static final Duration KEY_TIMEOUT = Duration.ofSeconds(15);

    private final TercetClient keyKeeper;
    private final TercetClient watcher;
    private final List<TercetClient> clients;
    private final @Nullable String node;
    private final boolean withoutAlerts;
    private final Output output;
    private final int parts;

    /** @param node whose share of the parts is read, or null for all */
    BackupSource(Target target, int streams, @Nullable String node, boolean withoutAlerts, Output output) {
        this.node = node;
        this.withoutAlerts = withoutAlerts;
        this.output = output;
        watcher = target.client(TIMEOUT);
        keyKeeper = target.client(KEY_TIMEOUT);
        clients = target.clients(streams, TIMEOUT);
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
    public SavedBatches savedThrough(long watermark, int page) {
        return watcher.savedThrough(watermark, page);
    }

    @Override
    public Privacy.OrderPage erasures(String cursor) {
        return watcher.erasures(0, cursor);
    }

    @Override
    public String keepDraftKey(String folder, String key) {
        return keyKeeper.keepDraftKey(folder, key);
    }

    @Override
    public int format() {
        return watcher.releases().format();
    }

    @Override
    public void addAlertsTo(BackupWriter writer, long watermark) {
        if (!withoutAlerts) {
            awaitScans(watermark);
            writer.addAlerts(new AlertCopy(watcher)::into);
        }
    }

    /** The edges matter more than the last alerts, and are saved even if the scans stand still. */
    private void awaitScans(long watermark) {
        Long scanned = scannedThrough();
        for (int stillSeconds = 0; scanned != null && scanned < watermark; ) {
            if (stillSeconds >= SCANS_PATIENCE_S || isLongFrozen(watcher.status())) {
                output.note(
                        "The scans for rings stand still at " + scanned
                                + ". A ring that formed after that has no alert in this backup, and gets none after a restore.");
                return;
            }
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            Long latest = scannedThrough();
            stillSeconds = scanned.equals(latest) ? stillSeconds + 1 : 0;
            scanned = latest;
        }
    }

    /** By then the scans have reached a frozen T, if they can. */
    private static boolean isLongFrozen(Status status) {
        return status.state() == Status.State.FROZEN && status.now() - status.watermark() > 45_000;
    }

    private @Nullable Long scannedThrough() {
        return watcher.alertFeed("0", 1).scannedThrough();
    }

    /** The pause is bounded, so that a backup ends even if T is always late. A frozen T is not waiting for processors. */
    @Override
    public void giveWay() {
        Status status = watcher.status();
        long lateMillis = status.now() - status.watermark() - USUAL_AGE.toMillis();
        if (lateMillis > 0 && status.state() != Status.State.FROZEN) {
            LockSupport.parkNanos(Duration.ofMillis(Math.min(LONGEST_PAUSE.toMillis(), 4 * lateMillis))
                    .toNanos());
        }
    }

    @Override
    public void warn(String text) {
        output.note(text);
    }
}
