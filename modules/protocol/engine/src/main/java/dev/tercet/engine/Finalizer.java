package dev.tercet.engine;

import dev.tercet.api.Releases;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Schedule;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the format of a running cluster, once every node has a release that knows it (journal/cluster-format.md).
 *
 * <p>Every node first shuts older builds out of its data folder. Then one write raises the record's format, and adds
 * rules with it, from whose first epoch the replicas compute in it. An old build that has joined on an empty folder in
 * between stops as soon as it sees that record.
 */
final class Finalizer {
    private static final Logger LOG = LoggerFactory.getLogger(Finalizer.class);

    private final Scheduler scheduler;
    private final Network network;
    private final ClusterState state;
    private final RecordEditor editor;
    private final long timeoutMillis;
    private final long inForceMillis;

    Finalizer(Platform platform, Membership membership, RecordEditor editor) {
        this.scheduler = platform.scheduler();
        this.network = membership.network();
        this.state = membership.state();
        this.editor = editor;
        this.timeoutMillis = platform.tuning().deadlines().refusalMillis;
        this.inForceMillis =
                platform.tuning().engine().horizonMillis + 2 * platform.tuning().deadlines().freshMillis;
    }

    Releases releases() {
        ClusterRecord record = state.record();
        Map<String, Releases.Node> replies = askAll(record, Upgrade.RELEASE, true);
        return new Releases(record.format(), record.topology(), List.copyOf(replies.values()), silent(record, replies));
    }

    /** Returns once T has reached the first epoch of the format's rules. */
    void raiseFormat(int format) {
        editor.refresh();
        if (state.record().format() < format) {
            commit(state.record(), format);
        }
        if (!state.changed().await(() -> state.formatInForce() >= format, inForceMillis)) {
            throw new TercetException(
                    ErrorCode.IN_DOUBT,
                    "format " + format + " is final, but T has not reached the stamp from which its rules hold. See"
                            + " `tercet status`, and finalize again to wait for that");
        }
    }

    private void commit(ClusterRecord record, int format) {
        Map<String, Releases.Node> releases = askAll(record, Upgrade.RELEASE, true);
        refuseFor(silent(record, releases), "do not answer; start or remove them first");
        refuseFor(
                releases.values().stream()
                        .filter(node -> node.format() < format)
                        .map(Releases.Node::name)
                        .toList(),
                "run a release that does not know format " + format + "; upgrade them first");
        refuseFor(
                silent(record, askAll(record, Upgrade.COMMIT, format)),
                "did not confirm it. The others can no longer go back, so start those nodes and finalize again");
        editor.change(present -> present.format() >= format ? present : raised(present, format));
        LOG.info("Upgraded the cluster from format {} to format {}", record.format(), format);
    }

    /** Days begin with about the first epoch of the new rules. Every tally still has its log from there on. */
    private ClusterRecord raised(ClusterRecord present, int format) {
        Schedule schedule = state.progress().schedule();
        ClusterRecord next = present.withRules(rules -> rules.withFormat(format), schedule);
        return present.daysBegin().isEmpty() && next.daysBegin().isPresent()
                ? next.andDaysFrom(present.settings().stampOf(Math.max(present.firstEpoch(), schedule.horizon())))
                : next;
    }

    /** Has the replies of those that answer. */
    private <Q, R> Map<String, R> askAll(ClusterRecord record, Rpc<Q, R> rpc, Q question) {
        Map<String, CompletableFuture<R>> calls = new LinkedHashMap<>();
        activeNodes(record).forEach(node -> calls.put(node, network.call(node, rpc, question, timeoutMillis)));
        Map<String, R> replies = new LinkedHashMap<>();
        calls.forEach((node, call) -> {
            try {
                replies.put(node, scheduler.await(call));
            } catch (TercetException e) {
                LOG.info("{} has not answered {}: {}", node, rpc.name(), e.getMessage());
            }
        });
        return replies;
    }

    private static List<String> silent(ClusterRecord record, Map<String, ?> replies) {
        return activeNodes(record).filter(node -> !replies.containsKey(node)).toList();
    }

    private static Stream<String> activeNodes(ClusterRecord record) {
        return record.topology().nodeNames().stream()
                .filter(node -> !record.isRetired(record.topology().siteOf(node)));
    }

    private static void refuseFor(List<String> nodes, String why) {
        if (!nodes.isEmpty()) {
            throw new TercetException(ErrorCode.CONFLICT, "the format is not raised, because " + nodes + " " + why);
        }
    }
}
