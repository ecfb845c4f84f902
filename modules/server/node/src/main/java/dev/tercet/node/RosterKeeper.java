package dev.tercet.node;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import dev.tercet.platform.DiskError;
import dev.tercet.platform.Platform;

/** Keeps the {@link Roster} of a node that has joined: on its disk, and for the nodes that have yet to find the cluster. */
record RosterKeeper(Platform platform, Membership membership, long cluster, Discovery discovery, Disk disk) {
    void start() {
        discovery.vouchFor(present());
        platform.scope().spawn("roster", this::keep);
        platform.scope().spawn("invitations", this::invite);
    }

    private Roster present() {
        ClusterRecord record = membership.state().record();
        return new Roster(cluster, record.version(), record.topology());
    }

    private void keep() {
        ClusterState state = membership.state();
        while (true) {
            Roster roster = present();
            discovery.vouchFor(roster);
            try {
                platform.scheduler().offload(() -> roster.save(disk, membership.boot()));
                state.changed()
                        .await(() -> state.record().version() != roster.version()
                                && !state.record().topology().equals(roster.topology()));
            } catch (TercetException | DiskError failure) {
                platform.scheduler().sleep(platform.tuning().engine().witnessMillis);
            }
        }
    }

    /** A new node's file may name none of the present nodes, so the voters call every node that is missing. */
    private void invite() {
        ClusterState state = membership.state();
        while (true) {
            platform.scheduler().sleep(Discovery.INVITE_MILLIS);
            Topology topology = state.record().topology();
            if (topology.voters().contains(state.self())) {
                topology.nodeNames().stream()
                        .filter(node -> !membership.peers().isAlive(node))
                        .forEach(discovery::invite);
            }
        }
    }
}
