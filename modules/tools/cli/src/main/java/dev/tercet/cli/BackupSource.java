package dev.tercet.cli;

import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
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
    public void addAlertsTo(BackupWriter writer) {
        if (!withoutAlerts) {
            writer.addAlerts(new AlertCopy(watcher)::into);
        }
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
