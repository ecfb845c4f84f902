package dev.tercet.engine;

import dev.tercet.api.Answers;
import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.api.Token;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Revocation;
import dev.tercet.ingest.Lanes;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import java.util.List;
import java.util.stream.Stream;

/** The operator's side of a node that has joined. */
final class Control implements Operations {
    private final ClusterState state;
    private final AgreedClock clock;
    private final Redundancy redundancy;
    private final Lanes lanes;
    private final Changes changes;
    private final StatusPage page;
    private final TokenRegistry tokens;
    private volatile List<Revocation> revocations;

    Control(Platform platform, Topology configured, Membership membership, Lanes lanes, Answers answers) {
        long lateMillis = platform.tuning().deadlines().lateMillis;
        this.state = membership.state();
        this.clock = membership.clock();
        this.redundancy = new Redundancy(state, membership.peers(), membership.links(), lateMillis);
        this.lanes = lanes;
        this.changes = new Changes(platform, membership, new RecountBudget(platform, membership.peers(), answers));
        this.page = new StatusPage(lateMillis, configured, membership, redundancy, lanes::shortages);
        this.tokens = new TokenRegistry(platform.scheduler(), platform.registry(), clock::nowMillis);
        this.revocations = state.record().revocations();
        platform.scope().spawn("tidy", changes::keepTidy);
        platform.scope().spawn("chronicle", new Chronicle(platform.scheduler(), membership, page)::run);
        platform.scope().spawn("token watch", this::followRevocations);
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
                        .filter(part -> part.generation() == progress.generation())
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
    public int replan(Topology topology) {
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
        List<Token> covered = tokens.tokens().stream()
                .filter(token -> token.id().equals(idOrName) || token.name().equals(idOrName))
                .toList();
        if (covered.isEmpty() && !unlisted) {
            throw new TercetException(
                    ErrorCode.NOT_FOUND,
                    "nothing is revoked: no listed token has the name or id " + idOrName
                            + "; `tercet token list` shows those that do exist");
        }
        // Listed tokens are revoked by id, which depends on no clock. The name covers those that were never used.
        changes.revoke(Stream.concat(
                        covered.stream().map(token -> new Revocation(token.id(), null)),
                        Stream.of(new Revocation(idOrName, clock.nowMillis())))
                .toList());
        revocations = state.record().revocations();
        return covered;
    }

    @Override
    public boolean isRevoked(Token token) {
        return revocations.stream().anyMatch(revocation -> revocation.covers(token.id(), token.name(), token.issued()));
    }

    @Override
    public long reserveRecords(Token token, long wanted) {
        return tokens.reserveRecords(token, wanted);
    }

    private void followRevocations() {
        while (true) {
            ClusterRecord record = state.record();
            revocations = record.revocations();
            state.changed().await(() -> state.record() != record);
        }
    }
}
