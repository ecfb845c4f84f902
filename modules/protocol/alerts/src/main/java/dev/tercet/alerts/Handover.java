package dev.tercet.alerts;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Document;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes sure that no page depends on a node that is leaving. Each site's leader does so before it lets one go.
 *
 * <p>It copies every page to nodes that stay, and then writes the manifest again as it is. A change that began before
 * that write must start again, and one that begins after it finds out from the registry who is leaving.
 *
 * <p>Until two sites have nodes that stay, changes are saved on leaving ones. A {@link Notice} ends that just before the
 * manifest is written.
 */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final int NONE = -1;

    /** A node of an earlier format hands the alerts over without a notice. */
    private static final int NOTICES_FROM_FORMAT = 10;

    /** The registry's document that bars new pages from the nodes that are leaving as of this order. */
    record Notice(int order) {
        static final String KEY = "alerts-handover";
    }

    private final Platform platform;
    private final ClusterState state;
    private final Peers peers;
    private final PageFiles files;
    private final Shelves shelves;
    private final Document<Manifest> manifest;
    private final Document<Notice> notice;
    private final Set<PageName> copied = new HashSet<>();

    /** Only an operator's order makes a node leave, so the work is done once for each. */
    private int begunOrder = NONE;

    private int doneOrder = NONE;

    Handover(Platform platform, Membership membership, PageFiles files, Shelves shelves) {
        this.platform = platform;
        this.state = membership.state();
        this.peers = membership.peers();
        this.files = files;
        this.shelves = shelves;
        this.manifest = new Document<>(platform, Manifest.KEY, Manifest.class, Manifest.EMPTY);
        this.notice = new Document<>(platform, Notice.KEY, Notice.class, new Notice(NONE));
    }

    boolean isDone(ClusterRecord record) {
        return doneOrder == record.lastOrder();
    }

    void run() {
        while (true) {
            state.changed()
                    .await(() -> !state.record().pending().leaving().isEmpty()
                            && !isDone(state.record())
                            && peers.isSiteLeader());
            try {
                attempt(state.record().lastOrder());
            } catch (TercetException e) {
                LOG.debug("Could not hand the alerts over: {}", e.getMessage());
                platform.scheduler().sleep(platform.tuning().deadlines().lateMillis);
            }
        }
    }

    /**
     * Saves a change's new pages. Call it after reading the manifest.
     *
     * @return false if they may have gone to a node that this one did not yet know to be leaving
     */
    boolean replicate(Draft.Next next) {
        int knownOrder = state.record().lastOrder();
        CompletableFuture<Registry.Document> read = platform.registry().read(ClusterRecord.KEY);
        next.copies().forEach(copy -> files.replicate(copy, () -> mayUseLeavingNodes(knownOrder)));
        ClusterRecord latest = Json.read(platform.scheduler().await(read).bytes(), ClusterRecord.class);
        state.learn(latest);
        return latest.lastOrder() <= knownOrder;
    }

    private boolean mayUseLeavingNodes(int order) {
        return state.record().format() >= NOTICES_FROM_FORMAT
                && notice.read().value().order() < order;
    }

    private void attempt(int order) {
        if (!files.canDoWithoutLeavingNodes()) {
            throw new TercetException(ErrorCode.NO_SECOND_SITE, "no two sites have a live node that stays");
        }
        if (order != begunOrder) {
            copied.clear();
            begunOrder = order;
        }
        Document.Versioned<Manifest> found = manifest.read();
        List<PageName> pages = new ArrayList<>(found.value().pages());
        for (PageName shelf : found.value().shelves()) {
            if (copied.contains(shelf) || files.handOver(shelf)) {
                copied.add(shelf);
                pages.add(shelf);
                pages.addAll(shelves.pagesOn(shelf));
            }
        }
        copied.retainAll(Set.copyOf(pages));
        for (PageName name : pages) {
            if (!copied.contains(name)) {
                files.handOver(name);
                copied.add(name);
            }
        }
        notice.change(last -> new Notice(Math.max(last.order(), order)));
        if (manifest.write(found.value(), found.version())) {
            doneOrder = order;
            copied.clear();
        }
    }
}
