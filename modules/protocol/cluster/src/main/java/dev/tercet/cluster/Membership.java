package dev.tercet.cluster;

import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.Scrubber;

/** Builds and starts the parts of this module. Whoever wires a node together hands each class the parts that it uses. */
public final class Membership {
    private final Platform platform;
    private final ClusterState state;
    private final Peers peers;
    private final AgreedClock clock;
    private final Mesh mesh;
    private final LinkHealth links;
    private final CrossSiteCalls crossSite;
    private final Scrubber scrubber;
    private final ReadBudget readBudget;
    private final Reporter reporter;
    private final int boot;
    private final Diagnosis diagnosis;
    private final CopyThrottle copyThrottle;

    /** @param boot higher than at any earlier start of this node */
    public Membership(Platform platform, String self, int boot, ClusterRecord record, Progress progress) {
        this.platform = platform;
        state = new ClusterState(platform, self, record, progress);
        peers = new Peers(platform, state);
        clock = new AgreedClock(platform);
        mesh = new Mesh(platform, state, peers);
        links = new LinkHealth(platform, state, peers, mesh);
        crossSite = new CrossSiteCalls(platform, state, peers, links, mesh);
        copyThrottle = new CopyThrottle(platform, state, peers, clock);
        scrubber = new Scrubber(platform);
        readBudget = new ReadBudget(platform);
        this.boot = boot;
        reporter = new Reporter(platform, state, clock, links, scrubber, boot);
        diagnosis = new Diagnosis(platform.tuning(), state, peers, links, clock);
    }

    public void start() {
        mesh.learn(state.record().topology());
        mesh.start(platform.scope());
        links.start();
        state.exportHolds().start(mesh, reporter::diskFreeBytes);
        platform.scope().spawn("disk watch", reporter::watchDisk);
        PulseWatch pulse = new PulseWatch(platform, state, peers);
        reporter.pulse(pulse::pulse);
        platform.scope().spawn("pulse", pulse::run);
        new Gossip(platform, mesh, state, peers, links, reporter, new ClockSync(platform, state, clock)).start();
    }

    public ClusterState state() {
        return state;
    }

    public int boot() {
        return boot;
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

    public CrossSiteCalls crossSite() {
        return crossSite;
    }

    public LinkHealth links() {
        return links;
    }

    /** Its results are part of this node's report. */
    public Scrubber scrubber() {
        return scrubber;
    }

    public ReadBudget readBudget() {
        return readBudget;
    }

    public Reporter reporter() {
        return reporter;
    }

    public CopyThrottle copyThrottle() {
        return copyThrottle;
    }

    public Diagnosis diagnosis() {
        return diagnosis;
    }
}
