package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.GraphReport.State;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Lead;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.feed.FeedId;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import dev.tercet.store.PartStore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a part's graph. It leads or follows, as the {@link Election} says, and reports one of these states:
 *
 * <pre>
 * LOADING      some shard is not loaded yet, or is being repaired
 * STORING      it only keeps its disk complete, since {@link Waking} does not want it hot
 * WAKING       it is loading its shards from a disk that is complete
 * CATCHING_UP  it is too far behind to lead
 * RESTING      its last attempt has just failed
 * READY        it leads, or could
 * DISAGREEING  its entries differ from another replica's
 * </pre>
 */
final class GraphReplica implements HostedParts.Replica {
    private static final Logger LOG = LoggerFactory.getLogger(GraphReplica.class);

    private final Surroundings node;
    private final Platform platform;
    private final Scheduler scheduler;
    private final ClusterState state;
    private final Part part;
    private final Scope scope;
    private final String folder;
    private final PartStore store;
    private final CreditFiles creditFiles;
    private final CreditLog credits;
    private final Leader leader;
    private final CostKeeper costKeeper;
    private final Race race;
    private final Election election;
    private final Standby standby;
    private final ChangeFollower changes;
    private final Readiness readiness;
    private final Waking waking;
    private final Standing standing;
    private final DiskLoad diskLoad;
    private final Signal reviewed;
    private State reported = State.LOADING;
    private boolean isResting;

    /** The team in which this replica should lead. It is nobody if the replica should follow. */
    private Team team = Team.NOBODY;

    GraphReplica(Surroundings node, Part part, Scope scope, String folder, PartStore store) {
        this.node = node;
        this.platform = node.platform();
        this.scheduler = platform.scheduler();
        this.state = node.state();
        this.part = part;
        this.scope = scope;
        this.folder = folder;
        this.store = store;
        int salt = Long.hashCode(
                Numbers.hash(~(part.duty() << 16 | part.index()), state.record().seed()));
        this.creditFiles = new CreditFiles(platform, scope, folder + "/credits", salt);
        this.credits = new CreditLog(platform, scope, state, creditFiles, store::noteTwoResults);
        this.leader = new Leader(node, part, scope, store, credits);
        this.costKeeper = new CostKeeper(node, part, folder, leader.cost());
        this.race = new Race(platform, state, node.peers(), part);
        this.election = new Election(platform, state, node.peers(), part, race);
        this.standby = election.standby();
        this.changes = new ChangeFollower(node, part, scope, store, standby);
        this.waking = new Waking(node, part, store);
        this.readiness = new Readiness(scheduler, platform.tuning().closing());
        this.standing = new Standing(node);
        this.reviewed = new Signal(scheduler);
        this.diskLoad = new DiskLoad(scheduler, platform.tuning().closing());
    }

    @Override
    public void run() {
        credits.open();
        node.feeds().offer(scope, FeedId.credits(part), credits);
        node.feeds().offer(scope, FeedId.sketches(part), leader.sketcher());
        Scope copying = scope.child();
        copying.spawn("follow credits of " + folder, this::keepCopyingCredits);
        scope.spawn("role of " + folder, this::keepChoosingRole);
        scope.spawn("cost of " + folder, costKeeper::run);
        while (!creditFiles.isDamaged()) {
            try {
                if (!waking.isAwake()) {
                    store.store(() -> !waking.isAwake() && !creditFiles.isDamaged());
                } else if (!store.isWhole()) {
                    store.makeWhole();
                } else {
                    leadOrFollow();
                }
            } catch (TercetException e) {
                rest(e);
            }
        }
        copying.close();
        scheduler.await(copying.ended());
        creditFiles.delete();
        throw new TercetException(ErrorCode.CORRUPT, "its credits were damaged, and will be fetched or computed again");
    }

    @Override
    public void release() {
        store.close();
    }

    PartStore store() {
        return store;
    }

    CreditLog credits() {
        return credits;
    }

    Leader leader() {
        return leader;
    }

    void serve(Listen listen, Consumer<Listen.Letter> out) {
        if (listen.calls()) {
            race.hearCall();
        }
        leader.serve(listen, out);
    }

    boolean racesFreelyFor(Part asked) {
        return part.equals(asked) && race.isFree();
    }

    GraphReport report() {
        return new GraphReport(
                part,
                reported,
                store.logged(),
                credits.through(),
                store.durable(),
                store.memoryBytes(),
                store.diskBytes(),
                store.missingBytes(),
                leader.work(),
                lead());
    }

    private Lead lead() {
        return team.isNobody() || standby.samples()
                ? Lead.NONE
                : leader.stopwatch().lead(role());
    }

    private long applied() {
        return Math.min(store.logged(), credits.through());
    }

    private Lead.Role role() {
        if (!standing.isAwaited()) {
            return Lead.Role.LAGGING;
        }
        return asksToStandBy() ? Lead.Role.BOTH_SITES : Lead.Role.OWN_SITE;
    }

    private boolean asksToStandBy() {
        return diskLoad.isDiskBound() || leader.copyCost().isCheap();
    }

    private void leadOrFollow() {
        costKeeper.noteNewRole();
        if (team.isNobody()) {
            changes.run(() -> team.isNobody() && waking.isAwake() && !creditFiles.isDamaged());
        } else {
            platform.counters().increment(Counter.GRAPH_LEADER_STARTS);
            leader.run(team);
        }
    }

    private void keepCopyingCredits() {
        while (true) {
            try {
                new CreditFollower(node, part, scope, credits).run(this::copiesCredits);
                reviewed.await(this::copiesCredits);
            } catch (TercetException e) {
                rest(e);
            }
        }
    }

    /** Racing twins copy each other's, so that a reader of either gets an epoch as soon as one has it. */
    private boolean copiesCredits() {
        return (team.isNobody() || standby.isAsked() || node.peers().racesHere(part))
                && (store.isWhole() || !waking.isAwake())
                && !creditFiles.isDamaged();
    }

    /** Stands aside for a moment, so that another replica takes over from one whose disk is full or damaged. */
    private void rest(TercetException cause) {
        if (cause.code() == ErrorCode.TRIMMED) {
            LOG.debug("{} has been left behind: {}", folder, cause.getMessage());
        } else {
            LOG.warn("{} stands aside: {}", folder, cause.getMessage());
        }
        isResting = true;
        scheduler.sleep(platform.tuning().closing().restMillis);
        isResting = false;
    }

    private void keepChoosingRole() {
        while (true) {
            race.review(store.hasRoomToCompute());
            waking.review(reported, election.behindMillis(store.logged()), election.needsBoth(), standby.isSpared());
            standing.observe(applied(), lead(), election.bestElsewhere());
            reported = currentState();
            election.review(store.logged(), store.hasRoomToCompute());
            store.standBy(standby.isSpared());
            Team next = election.choose(
                    reported == State.READY, applied(), leader.stopwatch().waitingMillis());
            boolean leads = !next.isNobody();
            if (next.continues(team)) {
                leader.continueIn(next);
                team = next;
            } else if (!next.equals(team)) {
                LOG.debug(
                        "{} is {} at epoch {}, and {}",
                        folder,
                        reported,
                        store.logged(),
                        leads ? "leads with " + next : "follows");
                team = next;
                standing.noteNewTeam(applied());
                leader.stop();
            }
            diskLoad.observe(store.pagesRead(), leader.records(), leads && store.lacksCache());
            leader.copyCost().review(scheduler.monotonicMillis(), leads ? linkToShadow() : CopyCost.Link.FULL);
            leader.sketcher().review(leads && asksToStandBy());
            changes.forgetOld();
            reviewed.fire();
            leader.skipArchived();
            scheduler.sleep(platform.tuning().deadlines().pollMillis);
        }
    }

    private CopyCost.Link linkToShadow() {
        Plan plan = state.record().layout().plan();
        int home = plan.home(part.duty());
        int shadow = plan.shadow(part.duty());
        LinkHealth links = node.links();
        boolean works =
                home == state.site() && shadow != home && links.isLinkUp(home, shadow) && !links.isSlow(home, shadow);
        return works
                ? new CopyCost.Link(
                        links.load(home, shadow),
                        state.record().topology().link(home, shadow).mbitS(),
                        state.record().format() >= Sketcher.FORMAT)
                : CopyCost.Link.FULL;
    }

    private State currentState() {
        if (store.disagrees()) {
            return State.DISAGREEING;
        }
        if (!store.isSound()) {
            return State.LOADING;
        }
        if (isResting) {
            return State.RESTING;
        }
        if (!waking.isAwake()) {
            return State.STORING;
        }
        if (!store.isWhole()) {
            return State.WAKING;
        }
        long applied = applied();
        boolean isNear = readiness.isReady(
                reported != State.READY && election.couldJoinRace(applied) ? 0 : election.behindMillis(applied),
                election.behindMillis(store.logged()),
                standing.delayMillis(),
                reported == State.READY ? !election.shouldGiveWay() : !election.hasOtherReadyReplicaHere());
        boolean canCompute = applied >= state.progress().archived() && !creditFiles.isDamaged();
        // A node that has just started has not heard yet how far the others are. One that was ready stays so.
        boolean knowsOthers = reported == State.READY || node.peers().isSettled();
        return isNear && canCompute && knowsOthers ? State.READY : State.CATCHING_UP;
    }
}
