package dev.tercet.cluster;

import dev.tercet.model.Homes;
import dev.tercet.model.Part;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scrubber;
import dev.tercet.platform.Signal;
import java.util.List;
import java.util.Optional;

/** Builds and starts the parts of this module. Whoever wires a node together hands each class the parts that it uses. */
public final class Membership {
    private final Platform platform;
    private final ClusterState state;
    private final Peers peers;
    private final AgreedClock clock;
    private final Mesh mesh;
    private final LinkHealth links;
    private final Scrubber scrubber;
    private final Reporter reporter;
    private final MemoryBudget memory;
    private final Diagnosis diagnosis;

    /** @param boot higher than at any earlier start of this node */
    public Membership(Platform platform, String self, int boot, ClusterRecord record, Progress progress) {
        this.platform = platform;
        state = new ClusterState(platform, self, record, progress);
        peers = new Peers(platform, state);
        clock = new AgreedClock(platform);
        mesh = new Mesh(platform, state, peers);
        links = new LinkHealth(platform, state, peers, mesh);
        scrubber = new Scrubber(platform);
        reporter = new Reporter(platform, state, clock, links, scrubber, boot);
        memory = new MemoryBudget(platform, state, clock, reporter::memoryBytes);
        diagnosis = new Diagnosis(platform.tuning(), state, peers, links, clock);
    }

    public void start() {
        mesh.learn(state.record().topology());
        mesh.start(platform.scope());
        links.start();
        platform.scope().spawn("disk watch", reporter::watchDisk);
        new Gossip(platform, mesh, state, peers, links, reporter, new ClockSync(platform, state, clock)).start();
    }

    public ClusterState state() {
        return state;
    }

    public Peers peers() {
        return peers;
    }

    public AgreedClock clock() {
        return clock;
    }

    /** Unlike the platform's own network, it relays round a broken path between two nodes. */
    public Network network() {
        return mesh;
    }

    public LinkHealth links() {
        return links;
    }

    /** Its results are part of this node's report. */
    public Scrubber scrubber() {
        return scrubber;
    }

    public Reporter reporter() {
        return reporter;
    }

    public MemoryBudget memory() {
        return memory;
    }

    public Diagnosis diagnosis() {
        return diagnosis;
    }

    Mesh mesh() {
        return mesh;
    }

    // The rest only delegates, for classes that are still given the whole of this one.

    public String self() {
        return state.self();
    }

    public int site() {
        return state.site();
    }

    public Homes homes() {
        return state.homes();
    }

    public Signal changed() {
        return state.changed();
    }

    public ClusterRecord record() {
        return state.record();
    }

    public Progress progress() {
        return state.progress();
    }

    public void learn(ClusterRecord committed) {
        state.learn(committed);
    }

    public void learn(Progress committed) {
        state.learn(committed);
    }

    public boolean isSettled() {
        return peers.isSettled();
    }

    public boolean isAlive(String node) {
        return peers.isAlive(node);
    }

    public List<String> liveNodes(int site) {
        return peers.liveNodes(site);
    }

    public boolean isReachable(int site) {
        return peers.isReachable(site);
    }

    public Optional<Report> report(String node) {
        return peers.report(node);
    }

    public List<Report> liveReports() {
        return peers.liveReports();
    }

    public Optional<From<LaneReport>> lane(int site, int index) {
        return peers.lane(site, index);
    }

    public Optional<LaneWait> laneWait(int site, int index) {
        return peers.laneWait(site, index);
    }

    public List<From<SliceReport>> slices(Part part) {
        return peers.slices(part);
    }

    public List<From<TallyReport>> tallies(Part part) {
        return peers.tallies(part);
    }

    public int roundTripMillis(int from, int to) {
        return links.roundTripMillis(from, to);
    }

    public boolean isLinkUp(int from, int to) {
        return links.isLinkUp(from, to);
    }

    public boolean needsRelay(String node) {
        return links.needsRelay(node);
    }

    public boolean isHardToReach(String node) {
        return links.isHardToReach(node);
    }

    public boolean isStranded(String node) {
        return links.isStranded(node);
    }

    public boolean hasVerifiedCopy(Part part, long epoch) {
        return peers.hasVerifiedCopy(part, epoch);
    }

    public String spokesman() {
        return peers.siteLeader();
    }

    public List<String> replicas(Part part) {
        return state.record().replicas(part);
    }
}
