package dev.tercet.alerts;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Immutable files of pages, on this node's disk and on those of the others. */
final class PageFiles {
    private static final Logger LOG = LoggerFactory.getLogger(PageFiles.class);
    private static final String FOLDER = "alerts";
    private static final int SITES_NEEDED = 2;

    record Copy(PageName name, byte[] bytes) {}

    record Wanted(PageName name) {}

    private static final Rpc<Copy, Wanted> SAVE = new Rpc<>("alerts.save", Copy.class, Wanted.class);
    private static final Rpc<Wanted, Copy> FETCH = new Rpc<>("alerts.fetch", Wanted.class, Copy.class);

    private final Platform platform;
    private final Scheduler scheduler;
    private final Disk disk;
    private final Membership membership;
    private final ClusterState state;
    private final Peers peers;
    private final Turns diskTurns;

    PageFiles(Platform platform, Membership membership) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.membership = membership;
        this.state = membership.state();
        this.peers = membership.peers();
        this.diskTurns = new Turns(platform);
        membership.network().serve(SAVE, copy -> {
            save(copy);
            return new Wanted(copy.name);
        });
        membership.network().serve(FETCH, wanted -> readOwn(wanted.name));
    }

    /**
     * Sends a page to one node of every site, and returns once two sites have it on disk.
     *
     * @param mayUseLeavingNodes is asked only if those that stay are not enough
     */
    void replicate(Copy copy, BooleanSupplier mayUseLeavingNodes) {
        List<String> staying = keepers(false);
        if (saveAtTwoSites(copy, staying)) {
            return;
        }
        List<String> any = keepers(true);
        if (staying.containsAll(any) || !mayUseLeavingNodes.getAsBoolean() || !saveAtTwoSites(copy, any)) {
            throw new TercetException(ErrorCode.NO_SECOND_SITE, "the change could not be saved at two sites");
        }
    }

    boolean canDoWithoutLeavingNodes() {
        return keepers(false).size() >= SITES_NEEDED;
    }

    private boolean saveAtTwoSites(Copy copy, List<String> nodes) {
        Signal replied = new Signal(scheduler);
        List<Boolean> saved = new ArrayList<>();
        for (String node : nodes) {
            platform.scope().spawn("copy alerts", () -> {
                saved.add(copyTo(node, copy));
                replied.fire();
            });
        }
        replied.await(() -> successes(saved) >= SITES_NEEDED || saved.size() == nodes.size());
        return successes(saved) >= SITES_NEEDED;
    }

    /** Returns true once two sites have a stored page on nodes that stay, or false if it is lost whoever goes. */
    boolean handOver(PageName name) {
        Copy copy;
        try {
            copy = new Copy(name, read(name));
        } catch (TercetException e) {
            if (isLost(name)) {
                LOG.warn("No node has page {} of the alerts, so it cannot be handed over", name.page());
                return false;
            }
            throw e;
        }
        int saved = 0;
        for (String node : keepers(false)) {
            if (copyTo(node, copy) && ++saved == SITES_NEEDED) {
                return true;
            }
        }
        throw new TercetException(ErrorCode.NO_SECOND_SITE, "a page could not be saved at two sites");
    }

    /** From this node's disk if it is intact there, and otherwise from another node, after which it is. */
    byte[] read(PageName name) {
        try {
            return readOwn(name).bytes;
        } catch (TercetException missingOrDamaged) {
            Copy copy = fetch(name);
            platform.counters().increment(Counter.ALERT_PAGES_FETCHED);
            // A full disk costs only the copy, and not the answer.
            copyTo(state.self(), copy);
            return copy.bytes;
        }
    }

    <T> T decode(PageName name, Class<T> type) {
        byte[] bytes = read(name);
        return scheduler.offload(() -> Wire.decode(bytes, type));
    }

    /** Files beside a page are this node's own, and are deleted with it. Each is empty if it cannot be read. */
    List<byte[]> readBeside(List<PageName> names, String ending) {
        return diskTurns.take(() -> scheduler.offload(() ->
                names.stream().map(name -> readIfPossible(path(name) + ending)).toList()));
    }

    private byte[] readIfPossible(String path) {
        try {
            return disk.readAll(path);
        } catch (TercetException unreadable) {
            return new byte[0];
        }
    }

    void saveBeside(PageName name, String ending, byte[] bytes) {
        diskTurns.run(() -> scheduler.offload(() -> disk.replace(path(name) + ending, bytes)));
    }

    /** Like {@link #read}, but fails unless the page is then on this node's disk. Returns its size. */
    int keep(PageName name) {
        try {
            return readOwn(name).bytes.length;
        } catch (TercetException missingOrDamaged) {
            Copy copy = fetch(name);
            platform.counters().increment(Counter.ALERT_PAGES_FETCHED);
            save(copy);
            return copy.bytes.length;
        }
    }

    /** Deletes what the manifest has replaced. A file of a later version stays, since its write may yet succeed. */
    void deleteReplaced(int version, List<PageName> listed) {
        Set<PageName> current = Set.copyOf(listed);
        diskTurns.run(() -> scheduler.offload(() -> {
            for (String file : disk.list(FOLDER)) {
                String stem = file.split("\\.", -1)[0];
                if (stem.matches(PageName.PATTERN)) {
                    PageName name = PageName.parse(stem);
                    if (name.version() <= version && !current.contains(name)) {
                        disk.delete(FOLDER + "/" + file);
                    }
                }
            }
        }));
    }

    /** One live node of each site, nearest first. A node that is leaving is its site's last choice. */
    private List<String> keepers(boolean mayBeLeaving) {
        return sites().flatMap(site -> peers.liveNodes(site).stream()
                        .filter(node -> mayBeLeaving || !state.record().isLeaving(node))
                        .sorted(Comparator.comparing(state.record()::isLeaving)
                                .thenComparing(node -> !node.equals(state.self())))
                        .limit(1))
                .toList();
    }

    /**
     * Every node must say that it has no copy, but for removed ones that have long been dead. To a node that has
     * just started, all others seem dead.
     */
    private boolean isLost(PageName name) {
        ClusterRecord record = state.record();
        return sites().filter(site -> !record.isRetired(site))
                .flatMap(site -> record.topology().nodeNames(site).stream())
                .filter(node -> peers.isAlive(node)
                        || !record.isLeaving(node)
                        || !record.pending().givenUp().contains(node))
                .allMatch(node -> lacks(node, name));
    }

    private boolean lacks(String node, PageName name) {
        try {
            scheduler.await(call(node, FETCH, new Wanted(name)));
            return false;
        } catch (TercetException e) {
            return e.code() == ErrorCode.NOT_FOUND;
        }
    }

    private boolean copyTo(String node, Copy copy) {
        try {
            scheduler.await(call(node, SAVE, copy));
            return true;
        } catch (TercetException e) {
            LOG.debug("{} did not save page {}: {}", node, copy.name.text(), e.getMessage());
            return false;
        }
    }

    /** The first live node of each site keeps every page, so those are asked first, from the nearest on. */
    private Copy fetch(PageName name) {
        List<String> nodes = sites().flatMap(site -> peers.liveNodes(site).stream())
                .filter(node -> !node.equals(state.self()))
                .sorted(Comparator.comparing(node -> !isFirstOfItsSite(node)))
                .toList();
        for (String node : nodes) {
            try {
                return scheduler.await(call(node, FETCH, new Wanted(name)));
            } catch (TercetException e) {
                LOG.debug("{} did not give page {}: {}", node, name.text(), e.getMessage());
            }
        }
        throw new TercetException(
                ErrorCode.NOT_READY, "no node within reach has page " + name.page() + " of the alerts");
    }

    private boolean isFirstOfItsSite(String node) {
        return peers.liveNodes(state.record().topology().siteOf(node)).indexOf(node) == 0;
    }

    private <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request) {
        return membership.crossSite().call(node, rpc, request, platform.tuning().alerts().copyTimeoutMillis);
    }

    /** Nearest first. */
    private Stream<Integer> sites() {
        return IntStream.range(0, state.record().sites())
                .boxed()
                .sorted(Comparator.comparingDouble(
                        site -> state.record().topology().roundTripMs(state.site(), site)));
    }

    private void save(Copy copy) {
        saveBeside(copy.name, "", copy.bytes);
    }

    private Copy readOwn(PageName name) {
        return diskTurns.take(() -> scheduler.offload(() -> {
            byte[] bytes = disk.readAll(path(name));
            if (!name.matches(bytes)) {
                throw new TercetException(ErrorCode.NOT_FOUND, "this node has no intact copy");
            }
            return new Copy(name, bytes);
        }));
    }

    private static long successes(List<Boolean> outcomes) {
        return outcomes.stream().filter(saved -> saved).count();
    }

    static String path(PageName name) {
        return FOLDER + "/" + name.text();
    }
}
