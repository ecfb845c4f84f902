package dev.tercet.engine;

import dev.tercet.api.Answers;
import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.api.Token;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import dev.tercet.ingest.Lanes;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What operators see and do at a node that has joined. */
final class ControlPlane implements Operations {
    private final ClusterState state;
    private final AgreedClock clock;
    private final Lanes lanes;
    private final Redundancy redundancy;
    private final StatusPage page;
    private final PlanChanges changes;
    private final TokenRegistry tokens;
    private final Revocations revocations;

    /** Starts its background tasks. */
    ControlPlane(Platform platform, Topology configured, Membership membership, Lanes lanes, Answers answers) {
        this.state = membership.state();
        this.clock = membership.clock();
        this.lanes = lanes;
        Peers peers = membership.peers();
        long lateMillis = platform.tuning().deadlines().lateMillis;
        RecordEditor editor = new RecordEditor(platform, state);
        redundancy = new Redundancy(state, peers, membership.links(), lateMillis);
        page = new StatusPage(lateMillis, configured, membership, redundancy, lanes::shortages);
        changes = new PlanChanges(editor);
        tokens = new TokenRegistry(platform.scheduler(), platform.registry(), clock::nowMillis);
        revocations = new Revocations(state, clock, editor);
        platform.scope().spawn("status logger", new StatusLogger(platform, state, peers, page::status)::run);
        platform.scope().spawn("token watch", revocations::follow);
    }

    @Override
    public Status status() {
        return page.status();
    }

    @Override
    public boolean isReady() {
        Progress progress = state.progress();
        return progress.watermark() > state.record().firstEpoch()
                && clock.isKnown()
                && state.record().partsOf(state.self()).stream()
                        .allMatch(part -> redundancy.isCurrent(part, state.self()));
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
    public int replan(@Nullable Topology topology) {
        return changes.replan(topology, lanes.measuredTraffic());
    }

    @Override
    public List<ListedToken> tokens() {
        return tokens.tokens().stream()
                .map(token -> new ListedToken(token, isRevoked(token)))
                .toList();
    }

    @Override
    public void register(Token token) {
        tokens.register(token);
    }

    @Override
    public List<Token> revoke(String idOrName, boolean unlisted) {
        return revocations.revoke(tokens.tokens(), idOrName, unlisted);
    }

    @Override
    public boolean isRevoked(Token token) {
        return revocations.isRevoked(token);
    }

    @Override
    public long reserveRecords(Token token, long wanted) {
        return tokens.reserveRecords(token, wanted);
    }
}
