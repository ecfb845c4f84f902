package dev.tercet.engine;

import dev.tercet.alerts.Alerting;
import dev.tercet.api.Operations;
import dev.tercet.api.Releases;
import dev.tercet.api.Replan;
import dev.tercet.api.Status;
import dev.tercet.api.Token;
import dev.tercet.cluster.AgreedClock;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Copies;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Progress;
import dev.tercet.ingest.Lanes;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.reads.GraphClient;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What operators see and do at a node that has joined. */
final class ControlPlane implements Operations {
    private final ClusterState state;
    private final AgreedClock clock;
    private final Lanes lanes;
    private final Redundancy redundancy;
    private final StatusPage page;
    private final PlanChanges changes;
    private final MoveReport moves;
    private final Disputes disputes;
    private final Peers peers;
    private final long lateMillis;
    private final long newRulesMillis;
    private final TokenRegistry tokens;
    private final QuotaClerk clerk;
    private final Revocations revocations;
    private final DraftKeys draftKeys;
    private final Finalizer finalizer;
    private final Previews previews;
    private final int seenVersion;

    /** Starts its background tasks. */
    ControlPlane(
            Platform platform,
            Topology configured,
            Membership membership,
            Lanes lanes,
            Leaps leaps,
            Alerting alerting) {
        this.state = membership.state();
        this.clock = membership.clock();
        this.lanes = lanes;
        this.peers = membership.peers();
        this.lateMillis = platform.tuning().deadlines().lateMillis;
        this.newRulesMillis = 2 * platform.tuning().engine().horizonMillis;
        RecordEditor editor = new RecordEditor(platform, state);
        Disks disks = new Disks(peers, platform.tuning().engine().spareDiskBytes);
        Goals goals = new Goals(platform.scheduler(), disks);
        Pace pace = new Pace(platform.tuning().engine(), platform.tuning().store().copyLinkShare, disks);
        ClassSizes sizes = new ClassSizes(state, new GraphClient(platform, membership), disks);
        Departures departures = new Departures(state.self(), peers, alerting::isHandedOver);
        Supplier<MoveReport> reports = () -> new MoveReport(
                platform, new Copies(state, peers), disks, new ReassignmentReport(state, pace), departures);
        moves = reports.get();
        disputes = new Disputes(platform, membership);
        redundancy = new Redundancy(
                state, peers, membership.links(), platform.tuning().deadlines());
        HeadroomMeter meter = new HeadroomMeter(platform.tuning().engine());
        page = new StatusPage(
                lateMillis,
                configured,
                membership,
                redundancy,
                moves,
                leaps,
                lanes::shortages,
                meter,
                alerting::scannedThrough);
        changes = new PlanChanges(platform.scheduler(), state, editor, goals, sizes);
        previews = new Previews(state, changes, lanes, reports);
        tokens = new TokenRegistry(
                platform.scheduler(),
                platform.registry(),
                clock::nowMillis,
                () -> state.record().format());
        clerk = new QuotaClerk(platform, membership, tokens);
        revocations = new Revocations(state, clock, editor);
        draftKeys = new DraftKeys(platform, membership);
        finalizer = new Finalizer(platform, membership, editor);
        seenVersion = ANY_VERSION;
        platform.scope().spawn("reconciler", new Reconciler(platform, state, peers, editor, goals, departures)::run);
        platform.scope().spawn("reassigner", new Reassigner(platform, membership, editor, sizes, pace, leaps)::run);
        platform.scope().spawn("status logger", new StatusLogger(platform, state, peers, page, meter)::run);
        platform.scope().spawn("token watch", revocations::follow);
        platform.scope().spawn("draft keys", draftKeys::run);
    }

    private ControlPlane(ControlPlane other, int seenVersion) {
        this.state = other.state;
        this.clock = other.clock;
        this.lanes = other.lanes;
        this.redundancy = other.redundancy;
        this.page = other.page;
        this.moves = other.moves;
        this.disputes = other.disputes;
        this.peers = other.peers;
        this.lateMillis = other.lateMillis;
        this.newRulesMillis = other.newRulesMillis;
        this.tokens = other.tokens;
        this.clerk = other.clerk;
        this.revocations = other.revocations;
        this.draftKeys = other.draftKeys;
        this.finalizer = other.finalizer;
        this.previews = other.previews;
        this.changes = other.changes.havingSeen(seenVersion);
        this.seenVersion = seenVersion;
    }

    @Override
    public Operations havingSeen(int version) {
        return new ControlPlane(this, version);
    }

    @Override
    public Identity identity() {
        ClusterRecord record = state.record();
        return new Identity(
                Identity.nameOf(record.identity()),
                record.settings().stampOf(record.firstEpoch()),
                record.version(),
                state.formatInForce());
    }

    @Override
    public Replan.Preview preview(Replan change) {
        return previews.of(change);
    }

    @Override
    public Releases releases() {
        return finalizer.releases();
    }

    @Override
    public void raiseFormat(int format) {
        finalizer.raiseFormat(format);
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
                        .filter(part -> !state.record().isFilling(part, state.self()))
                        .allMatch(part -> redundancy.isCurrent(part, state.self()));
    }

    @Override
    public void retire(String site) {
        Copies copies = new Copies(state, peers);
        int number = state.record().topology().site(site);
        refuseToRetireForALoss(number);
        // A replica that only seems to be down for a moment is no reason to refuse.
        state.changed().await(() -> copies.obstacleToRetiring(number).isEmpty(), lateMillis);
        awaitSpread(changes.retire(site, copies));
    }

    @Override
    public void restore(String site) {
        // A site that has just been added must wait for its rules, which start beyond the horizon.
        state.changed().await(this::readsAllLanes, newRulesMillis);
        awaitSpread(changes.restore(site));
    }

    @Override
    public int replan(@Nullable Topology topology) {
        return countMoves(topology == null ? changes.replan(lanes.measuredTraffic()) : changes.adopt(topology));
    }

    @Override
    public int reassign(Map<String, String> owners) {
        return countMoves(owners.isEmpty() ? changes.reassign(lanes.measuredTraffic()) : changes.assign(owners));
    }

    @Override
    public int cancelReassignment() {
        return countMoves(changes.keepOwners());
    }

    @Override
    public int moveRegion(String region, String site) {
        return countMoves(changes.moveRegion(region, site));
    }

    @Override
    public void endDispute() {
        peers.requireNotAbandoned();
        disputes.end();
    }

    @Override
    public LostStamps acceptLoss(String site, int lane) {
        peers.requireNotAbandoned();
        return lanes.acceptLoss(site, lane);
    }

    @Override
    public List<ListedToken> tokens() {
        return tokens.tokens().stream()
                .map(token -> new ListedToken(token, isRevoked(token)))
                .toList();
    }

    @Override
    public void register(Token token) {
        revocations.requireUnrevoked(token);
        tokens.register(token);
        revocations.admitIssueOf(token);
    }

    @Override
    public List<Token> revoke(String idOrName, boolean unlisted) {
        return revocations.revoke(tokens.tokens(), idOrName, unlisted, seenVersion);
    }

    @Override
    public List<Token> revokeOlder(Token own, boolean keyReplaced) {
        return revocations.revokeOlder(tokens.tokens(), own, keyReplaced, seenVersion);
    }

    @Override
    public String keepDraftKey(String folder, String key) {
        return draftKeys.keep(folder, key);
    }

    @Override
    public boolean isRevoked(Token token) {
        return revocations.isRevoked(token);
    }

    @Override
    public @Nullable String issue() {
        return revocations.issue();
    }

    @Override
    public @Nullable Long markOf(String name) {
        return revocations.markOf(name);
    }

    @Override
    public long reserveRecords(Token token, long wanted) {
        return clerk.reserve(token, wanted);
    }

    @Override
    public void returnRecords(Token token, long records) {
        tokens.returnRecords(token, records);
    }

    /** Earlier releases accepted a lane's loss in this way. Now it would only cost a site that is running. */
    private void refuseToRetireForALoss(int site) {
        Topology topology = state.record().topology();
        peers.liveReports().stream()
                .flatMap(report -> report.laneWaits().stream())
                .filter(wait -> wait.isLost() && peers.isReachable(site))
                .filter(wait -> wait.nodes().stream().anyMatch(topology.nodeNames(site)::contains))
                .map(wait -> topology.nameOf(wait.site(), wait.index()))
                .findFirst()
                .ifPresent(lane -> {
                    throw new TercetException(
                            ErrorCode.CONFLICT,
                            "that would not end the wait for the lost records of lane " + lane
                                    + "; put a disk back, run `tercet accept-loss " + lane + "`, or restore a backup");
                });
    }

    private boolean readsAllLanes() {
        return state.record().sites() == state.record().topology().regions()
                || state.rulesAt(state.progress().watermark())
                        .filter(inForce ->
                                inForce.rules().sites() == state.record().sites())
                        .isPresent();
    }

    private int countMoves(ClusterRecord changed) {
        int count = moves.list(changed).size();
        awaitSpread(changed);
        return count;
    }

    /** So that status, asked of any node right after a change, shows its moves. */
    private void awaitSpread(ClusterRecord changed) {
        state.changed()
                .await(
                        () -> peers.liveReports().stream()
                                .allMatch(report -> peers.hasSeenRecord(report.node(), changed.version())),
                        lateMillis);
    }
}
