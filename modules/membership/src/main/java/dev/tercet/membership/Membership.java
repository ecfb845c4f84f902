package dev.tercet.membership;

import dev.tercet.model.Homes;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.runtime.Network;
import dev.tercet.runtime.Platform;
import dev.tercet.runtime.Scheduler;
import dev.tercet.runtime.Scrubber;
import dev.tercet.runtime.Signal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * This node's picture of the cluster, kept fresh by {@link Gossip}.
 *
 * <p>Liveness and link health are guesses, and steer only where work goes. Epochs in reports are lower bounds of what
 * was computed, and stay true.
 */
public final class Membership {
    private static final long NODE_SILENCE_MILLIS = 1_500;
    private static final long SITE_SILENCE_MILLIS = 4_500;
    private static final long SETTLE_MILLIS = 2_000;

    private record Heard(Report report, int site, long atMillis) {}

    /** A report together with the node that made it. */
    public record From<T>(String node, T report) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final String self;
    private final int site;
    private final Homes homes;
    private final AgreedClock clock;
    private final Scrubber scrubber;
    private final Reporter reporter;
    private final MemoryBudget memory;
    private final Signal changed;
    private final Mesh mesh;
    private final SlowLinks slowLinks;
    private final Map<String, Heard> heard = new TreeMap<>();
    private final Map<Integer, Heard> lookouts = new TreeMap<>();
    private ClusterRecord record;
    private Progress progress;
    private long watermarkMovedMillis;
    private long listeningSinceMillis;
    private long lastTickMillis;

    /** @param boot higher than at any earlier start of this node */
    public Membership(Platform platform, String self, int boot, ClusterRecord record, Progress progress) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.self = self;
        this.site = record.topology().siteOf(self);
        this.homes = new Homes(record.topology(), record.seed());
        this.clock = new AgreedClock(platform);
        this.scrubber = new Scrubber(scheduler);
        this.reporter = new Reporter(platform, scrubber, self, boot);
        this.memory = new MemoryBudget(this, platform.memoryBytes());
        this.changed = new Signal(scheduler);
        this.record = record;
        this.progress = progress;
        this.listeningSinceMillis = scheduler.monotonicMillis();
        this.lastTickMillis = listeningSinceMillis;
        this.watermarkMovedMillis = listeningSinceMillis;
        this.slowLinks = new SlowLinks(scheduler, record.sites());
        this.mesh = new Mesh(platform, this);
    }

    public void start() {
        mesh.learn(record.topology());
        mesh.start(platform.scope());
        platform.scope().spawn("disk watch", reporter::watchDisk);
        new Gossip(platform, this).start();
    }

    public String self() {
        return self;
    }

    public int site() {
        return site;
    }

    public Homes homes() {
        return homes;
    }

    public AgreedClock clock() {
        return clock;
    }

    /** Unlike the platform's own, it goes round a broken path between two nodes. */
    public Network network() {
        return mesh;
    }

    public SlowLinks slowLinks() {
        return slowLinks;
    }

    public Reporter reporter() {
        return reporter;
    }

    /** Its results are part of this node's report. */
    public Scrubber scrubber() {
        return scrubber;
    }

    public MemoryBudget memory() {
        return memory;
    }

    /** Fires when anything here has changed, and at least a few times a second. */
    public Signal changed() {
        return changed;
    }

    public ClusterRecord record() {
        return record;
    }

    /** The newest committed progress that this node has heard of. */
    public Progress progress() {
        return progress;
    }

    /** How long ago this node last heard of a higher T, or else started. */
    public long watermarkStillMillis() {
        return scheduler.monotonicMillis() - watermarkMovedMillis;
    }

    /** Whether T has stood still for so long that nobody should wait or give way for its sake. */
    public boolean hasWatermarkStopped() {
        return watermarkStillMillis() > platform.tuning().cluster().stoppedMillis;
    }

    public void learn(ClusterRecord committed) {
        if (committed.version() > record.version()) {
            record = committed;
            mesh.learn(committed.topology());
            changed.fire();
        }
    }

    public void learn(Progress committed) {
        if (committed.version() > progress.version()) {
            if (committed.watermark() > progress.watermark()) {
                watermarkMovedMillis = scheduler.monotonicMillis();
            }
            progress = committed;
            changed.fire();
        }
    }

    /** False for a moment after this node started or was paused, when the others' silence means nothing. */
    public boolean isSettled() {
        long now = scheduler.monotonicMillis();
        return now - listeningSinceMillis >= SETTLE_MILLIS && now - lastTickMillis < NODE_SILENCE_MILLIS / 2;
    }

    public boolean isAlive(String node) {
        Heard last = heard.get(node);
        if (last == null || record.isRetired(last.site)) {
            return node.equals(self);
        }
        if (last.site == site) {
            return node.equals(self) || ageMillis(last) < NODE_SILENCE_MILLIS;
        }
        return isReachable(last.site)
                && !lookouts.get(last.site).report.lookout().downNodes().contains(node);
    }

    /** In the order of the configuration. */
    public List<String> liveNodes(int ofSite) {
        return record.topology().nodeNames(ofSite).stream()
                .filter(this::isAlive)
                .toList();
    }

    /** The node that gossips with the other sites for this one. */
    public String spokesman() {
        List<String> live = liveNodes(site);
        return live.isEmpty() ? self : live.getFirst();
    }

    /** Whether news of the site arrives, directly or through another. */
    public boolean isReachable(int other) {
        Heard last = lookouts.get(other);
        return other == site || !record.isRetired(other) && last != null && ageMillis(last) < SITE_SILENCE_MILLIS;
    }

    /** As measured from the first site; negative if the direct link is down. */
    public int roundTripMillis(int from, int to) {
        if (from == to) {
            return 0;
        }
        Heard last = lookouts.get(from);
        return last != null && isReachable(from) && !record.isRetired(to)
                ? last.report.lookout().roundTripsMillis().get(to)
                : -1;
    }

    public boolean isLinkUp(int from, int to) {
        return roundTripMillis(from, to) >= 0;
    }

    /** The two ends differ when only one site's spokesman has lost the link, for the other end finds a stand-in. */
    public boolean isLinkUpAtBothEnds(int one, int other) {
        return isLinkUp(one, other) && isLinkUp(other, one);
    }

    /** Whether a relay is needed to reach the node from this one, which the bookies' protocol cannot use. */
    public boolean needsRelay(String node) {
        return !node.equals(self)
                && record.topology().node(node).isPresent()
                && (mesh.paths().isBroken(node)
                        || mesh.paths().hasLost(record.topology().siteOf(node)));
    }

    public boolean isHardToReach(String node) {
        return needsRelay(node) || !node.equals(self) && isStranded(node);
    }

    /**
     * Both ends of a broken path see it. The one with broken paths to several sites, and to more than a neighbour has,
     * is at fault. It may be unable to write a log, since no relay carries the registry's or the bookies' traffic.
     */
    public boolean isStranded(String node) {
        int broken = brokenSites(node);
        return broken >= Math.min(2, record.sites() - record.retired().size() - 1)
                && liveNodes(record.topology().siteOf(node)).stream().anyMatch(other -> brokenSites(other) < broken);
    }

    /** The third sites through which this one can reach another, shortest detour first. */
    public List<Integer> detours(int to) {
        Topology topology = record.topology();
        return IntStream.range(0, record.sites())
                .filter(via -> via != site && via != to && isLinkUpAtBothEnds(site, via) && isLinkUpAtBothEnds(via, to))
                .boxed()
                .sorted(Comparator.comparingDouble(
                        via -> topology.roundTripMs(site, via) + topology.roundTripMs(via, to)))
                .toList();
    }

    /** The node's last report, however old. */
    public Optional<Report> report(String node) {
        return Optional.ofNullable(heard.get(node)).map(Heard::report);
    }

    public List<Report> liveReports() {
        return heard.values().stream()
                .map(Heard::report)
                .filter(report -> isAlive(report.node()))
                .toList();
    }

    /** The claim with the highest term, even if its node has since fallen silent. */
    public Optional<From<LaneReport>> lane(int laneSite, int index) {
        From<LaneReport> best = null;
        for (Heard last : heard.values()) {
            for (LaneReport lane : last.report.lanes()) {
                if (lane.site() == laneSite
                        && lane.index() == index
                        && (best == null || lane.term() > best.report.term())) {
                    best = new From<>(last.report.node(), lane);
                }
            }
        }
        return Optional.ofNullable(best);
    }

    /** The absent nodes without which the lane cannot fail over, if a live node has found that there are any. */
    public Optional<LaneWait> laneWait(int laneSite, int index) {
        return liveReports().stream()
                .flatMap(report -> report.laneWaits().stream())
                .filter(wait -> wait.site() == laneSite && wait.index() == index)
                .filter(wait -> !wait.nodes().stream().allMatch(this::isAlive))
                .findFirst();
    }

    /** From the part's live twins. */
    public List<From<SliceReport>> slices(Part part) {
        return fromTwins(part, Report::slices, SliceReport::part);
    }

    /** From the part's live twins. */
    public List<From<TallyReport>> tallies(Part part) {
        return fromTwins(part, Report::tallies, TallyReport::part);
    }

    /** Whether a live replica has the part's first-seen log on disk through the epoch, and has read it back. */
    public boolean hasVerifiedCopy(Part part, long epoch) {
        String folder = HostedParts.folder(HostedParts.SLICES, part);
        return slices(part).stream()
                .anyMatch(twin -> twin.report().durable() >= epoch
                        && report(twin.node())
                                .filter(report -> report.isVerified(folder))
                                .isPresent());
    }

    /** None once the generation has left the record. */
    public List<String> twins(Part part) {
        return record.generation(part.generation())
                .map(generation -> generation.twins(part.site(), part.index()))
                .orElse(List.of());
    }

    private int brokenSites(String node) {
        return report(node).map(Report::brokenSites).orElse(0);
    }

    private <T> List<From<T>> fromTwins(Part part, Function<Report, List<T>> roles, Function<T, Part> partOf) {
        List<From<T>> found = new ArrayList<>(2);
        for (String node : twins(part)) {
            if (heard.containsKey(node) && isAlive(node)) {
                for (T role : roles.apply(heard.get(node).report)) {
                    if (partOf.apply(role).equals(part)) {
                        found.add(new From<>(node, role));
                    }
                }
            }
        }
        return found;
    }

    Mesh mesh() {
        return mesh;
    }

    void ticked() {
        long now = scheduler.monotonicMillis();
        if (now - lastTickMillis >= NODE_SILENCE_MILLIS / 2) {
            listeningSinceMillis = now;
        }
        lastTickMillis = now;
    }

    void hear(List<Report> reports) {
        for (Report report : reports) {
            Heard last = heard.get(report.node());
            boolean isNews =
                    last == null ? record.topology().node(report.node()).isPresent() : report.isNewerThan(last.report);
            if (isNews) {
                int from = last == null ? record.topology().siteOf(report.node()) : last.site;
                Heard now = new Heard(report, from, scheduler.monotonicMillis());
                heard.put(report.node(), now);
                slowLinks.hear(from, report.slowSites());
                if (report.lookout() != null) {
                    lookouts.put(from, now);
                }
            }
        }
        changed.fire();
    }

    /** Only recent news is passed on, or a dead node would seem alive to whoever hears of it for the first time. */
    List<Report> recentReports(IntPredicate ofSite) {
        return heard.values().stream()
                .filter(last -> ofSite.test(last.site) && ageMillis(last) < NODE_SILENCE_MILLIS)
                .map(Heard::report)
                .toList();
    }

    private long ageMillis(Heard last) {
        return scheduler.monotonicMillis() - last.atMillis;
    }
}
