package dev.tercet.engine;

import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.lane.Lanes;
import dev.tercet.membership.ClusterRecord;
import dev.tercet.membership.Membership;
import dev.tercet.membership.Progress;
import dev.tercet.model.Topology;
import dev.tercet.runtime.Platform;
import java.util.List;

/** The operator's side of a node that has joined. */
final class Control implements Operations {
    private final Membership membership;
    private final Lanes lanes;
    private final Changes changes;
    private final StatusPage page;
    private volatile List<String> revokedTokens;

    Control(Platform platform, Membership membership, Lanes lanes) {
        this.membership = membership;
        this.lanes = lanes;
        this.changes = new Changes(platform, membership);
        this.page = new StatusPage(platform.scheduler(), membership, lanes);
        this.revokedTokens = membership.record().revokedTokens();
        platform.scope().spawn("tidy", changes::keepTidy);
        platform.scope().spawn("watermark watch", page::watchWatermark);
        platform.scope().spawn("chronicle", new Chronicle(platform.scheduler(), membership, page)::run);
        platform.scope().spawn("token watch", this::followRevocations);
    }

    @Override
    public Status status() {
        return page.status();
    }

    @Override
    public boolean isReady() {
        Diagnosis diagnosis = new Diagnosis(membership);
        Progress progress = membership.progress();
        return progress.watermark() > membership.record().firstEpoch()
                && membership.clock().isKnown()
                && membership.record().partsOf(membership.self()).stream()
                        .filter(part -> part.generation() == progress.generation())
                        .allMatch(part -> diagnosis.isCurrent(part, membership.self()));
    }

    @Override
    public void retire(String site) {
        changes.retire(site);
    }

    @Override
    public void restore(String site) {
        changes.restore(site);
    }

    @Override
    public int replan(Topology topology) {
        return changes.replan(topology, lanes.measuredTraffic());
    }

    @Override
    public void revoke(String tokenId) {
        changes.revoke(tokenId);
        revokedTokens = membership.record().revokedTokens();
    }

    @Override
    public boolean isRevoked(String tokenId) {
        return revokedTokens.contains(tokenId);
    }

    private void followRevocations() {
        while (true) {
            ClusterRecord record = membership.record();
            revokedTokens = record.revokedTokens();
            membership.changed().await(() -> membership.record() != record);
        }
    }
}
