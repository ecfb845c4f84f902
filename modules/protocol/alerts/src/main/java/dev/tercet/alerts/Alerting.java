package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.query.Answerer;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds and starts the parts of this module. */
public final class Alerting {
    private static final Logger LOG = LoggerFactory.getLogger(Alerting.class);

    private final Platform platform;
    private final Membership membership;
    private final PageFiles files;
    private final Shelves shelves;
    private final Handover handover;
    private final AlertStore store;
    private final Deliveries deliveries;
    private final Lifecycle lifecycle;

    private final Scanner scanner;
    private final Inbox inbox;

    /** On the first start after a restore, it waits for the registry. */
    public Alerting(Platform platform, Membership membership, Answerer answerer) {
        FirstAlerts.propose(platform);
        this.platform = platform;
        this.membership = membership;
        files = new PageFiles(platform, membership);
        shelves = new Shelves(platform, files, () -> membership.state().record().format());
        handover = new Handover(platform, membership, files, shelves);
        store = new AlertStore(platform, files, shelves, handover);
        deliveries = new Deliveries(platform, store);
        lifecycle = new Lifecycle(platform, store);

        CountedGraph graph = new CountedGraph(platform, membership, answerer, store);
        scanner = new Scanner(platform, membership, graph, store, lifecycle);
        inbox = new Inbox(platform, membership, store, lifecycle, deliveries, answerer, scanner::scannedThrough);
        platform.scope().spawn("alert handover", handover::run);
    }

    public Alerts alerts() {
        return inbox;
    }

    /** How far the scans for rings have got, as of the last upkeep. Empty before the first scan. */
    public Optional<Long> scannedThrough() {
        return scanner.lastRead();
    }

    /** Whether this node has made sure that no page of alerts depends on the nodes that are leaving. */
    public boolean isHandedOver(ClusterRecord record) {
        return handover.isDone(record);
    }

    /** The epoch through which this node's files of alerts name no erased number. It deletes those that are replaced. */
    public long purgedThrough() {
        long pending = store.index().lists().erasures().stream()
                .mapToLong(Erasure::stamp)
                .min()
                .orElse(Long.MAX_VALUE);
        store.deleteReplaced();
        return membership.state().record().settings().epochAt(pending) - 1;
    }

    /**
     * Like {@link Alerts#forget}, for numbers that are no longer known. It finds only those that the store names, so it
     * fails with NOT_READY while a scan may still add one.
     *
     * @param erasedAt gives for any number the stamp of its erasure, which is at most {@code through}, or else 0
     */
    public void forget(long through, LongUnaryOperator erasedAt) {
        if (!scanner.hasPassed(through)) {
            throw new TercetException(ErrorCode.NOT_READY, "the scans for rings have not reached " + through);
        }
        lifecycle.forget(through, erasedAt);
    }

    public void start(Poster poster) {
        membership.scrubber().register(platform.scope(), "alerts", new PageScrub(platform, files, shelves));
        platform.scope().spawn("ring scans", () -> scanner.run(this::isInCharge));
        platform.scope().spawn("webhook", () -> deliveries.run(poster, this::isInCharge));
        platform.scope().spawn("alert upkeep", this::keepTidy);
    }

    /** The first live node scans and delivers, or its stand-in while that lives. It holds no lock, and two do no harm. */
    private boolean isInCharge() {
        String standIn = scanner.standIn();
        return standIn == null || !membership.peers().isAlive(standIn)
                ? isFirst()
                : standIn.equals(membership.state().self());
    }

    private boolean isFirst() {
        Peers peers = membership.peers();
        return peers.isSettled()
                && peers.isSiteLeader()
                && IntStream.range(0, membership.state().site())
                        .allMatch(site -> peers.liveNodes(site).isEmpty());
    }

    private void keepTidy() {
        while (true) {
            platform.scheduler().sleep(platform.tuning().alerts().upkeepMillis);

            try {
                if (membership.peers().isSiteLeader()) {
                    scanner.watch(isFirst());
                } else {
                    scanner.scannedThrough();
                }
                store.deleteReplaced();
                store.tidy(membership.peers().isSiteLeader());
            } catch (TercetException e) {
                LOG.debug("Could not tidy the alerts: {}", e.getMessage());
            }
        }
    }
}
