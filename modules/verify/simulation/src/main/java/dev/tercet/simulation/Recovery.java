package dev.tercet.simulation;

import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.model.ErrorCode;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A frozen T is always safe, so after the faults the cluster must also catch up, and report that it is redundant. */
final class Recovery {
    static final String PROMISE = "catches up";

    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final long TIMEOUT_MILLIS = 120_000;
    private static final long AFTER_A_SYNC_MILLIS = 15_000;

    /** Status comes from gossip, so for a moment it may still describe the time before the heal. */
    private static final long GOSSIP_MILLIS = 3_000;

    private record Lack(String words, boolean isOnlyOfCopies) {}

    private final Cluster cluster;

    Recovery(Cluster cluster) {
        this.cluster = cluster;
    }

    void healAndAwait() {
        LOG.info("Healing");
        cluster.heal();
        long healedMillis = cluster.now();
        long copiesMillis = Math.max(TIMEOUT_MILLIS, syncingMillis() + AFTER_A_SYNC_MILLIS);
        cluster.orderChanges();
        cluster.sleep(GOSSIP_MILLIS);
        for (Optional<Lack> lack = lack(healedMillis); lack.isPresent(); lack = lack(healedMillis)) {
            if (cluster.now() - healedMillis > (lack.get().isOnlyOfCopies ? copiesMillis : TIMEOUT_MILLIS)) {
                throw new Violation(PROMISE, lack.get().words);
            }
            cluster.sleep(500);
        }
        LOG.info("Recovered after {} ms", cluster.now() - healedMillis);
    }

    /** A slow sync that began before the heal can last as long as the timeout, and its file is no copy until it ends. */
    private long syncingMillis() {
        return cluster.liveMachines().stream()
                .mapToLong(machine -> machine.disk().syncingMillis())
                .max()
                .orElse(0);
    }

    /** Until the analysts of every site have seen a fresh T that has passed the moment. */
    void awaitFreshAnswers(History history, String promise, long sinceMillis, long limitMillis) {
        for (int site : cluster.liveSites()) {
            while (history.answers.stream()
                    .noneMatch(answer -> answer.isDefault()
                            && answer.site() == site
                            && answer.watermark()
                                    >= Math.max(sinceMillis, answer.receivedMillis() - ServiceChecks.FRESH_MILLIS))) {
                if (cluster.now() - sinceMillis > limitMillis) {
                    throw new Violation(promise, "no fresh answer at site " + site);
                }
                cluster.sleep(200);
            }
        }
    }

    private Optional<Lack> lack(long healedMillis) {
        for (Machine machine : cluster.liveMachines()) {
            Cluster.Reply<Status> reply =
                    cluster.ask(machine, engine -> engine.operations().status());
            if (reply.error() == ErrorCode.NOT_READY && cluster.hasLetGo(machine)) {
                // It started after it was removed, and so takes itself for a new node. The operator switches it off.
                cluster.giveUp(machine);
                machine.kill();
                continue;
            }
            if (!reply.isOk()) {
                return Optional.of(new Lack(machine.name() + " gives no status: " + reply.detail(), false));
            }
            Status status = reply.get();
            boolean isReady = Boolean.TRUE.equals(
                    cluster.ask(machine, engine -> engine.operations().isReady())
                            .value());
            boolean isServing = isReady && status.watermark() >= healedMillis + GOSSIP_MILLIS;
            if (!isServing || !status.redundant() || !status.moves().isEmpty()) {
                String words = "%s (ready: %s) has T %d ms old, held back by %s, with repairs %s and moves %s"
                        .formatted(
                                machine.name(),
                                isReady,
                                cluster.now() - status.watermark(),
                                status.heldBackBy(),
                                status.repairs(),
                                status.moves());
                return Optional.of(new Lack(words, isServing));
            }
            if (cluster.isLeaving(machine)) {
                return Optional.of(new Lack(machine.name() + " was removed, and has not stopped", true));
            }
        }
        return Optional.empty();
    }
}
