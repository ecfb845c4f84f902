package dev.tercet.engine;

import dev.tercet.alerts.Alerting;
import dev.tercet.alerts.Poster;
import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
import dev.tercet.closing.AgeSurvey;
import dev.tercet.closing.Graphs;
import dev.tercet.closing.PartCosts;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.feed.Feeds;
import dev.tercet.feed.SavedLulls;
import dev.tercet.ingest.Lanes;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.platform.RetryingDisk;
import dev.tercet.platform.Scrubber;
import dev.tercet.query.Answerer;
import dev.tercet.query.Contacts;
import dev.tercet.reads.GraphReads;
import dev.tercet.store.Stores;
import dev.tercet.tally.Tallies;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's whole protocol: its roles, wired along the data's path. All calls come from the platform's tasks. */
public final class Engine {
    /** The name under which the node's voter and bookie must be registered with the {@link #scrubber}. */
    public static final String STORAGE = "storage";

    private static final Logger LOG = LoggerFactory.getLogger(Engine.class);

    private final Platform unlabelled;
    private final Topology configured;
    private final String name;
    private final CompletableFuture<String> retired = new CompletableFuture<>();
    private boolean isRemoved;
    private @Nullable Membership membership;
    private @Nullable Lanes lanes;
    private @Nullable Answerer answerer;
    private @Nullable Alerting alerting;
    private @Nullable Privacy privacy;
    private @Nullable ControlPlane control;
    private @Nullable Handover handover;

    /** @param configured founds the cluster if there is none; after that the cluster's own record counts */
    public Engine(Platform platform, Topology configured, String name) {
        this.unlabelled = platform.withDisk(new RetryingDisk(platform));
        this.configured = configured;
        this.name = name;
    }

    /** Returns once the node has joined. Fails with CONFLICT if the disk belongs elsewhere. */
    public void start() {
        startChecked(_ -> {});
    }

    /** @param check is given the cluster's own settings before the node changes its record, and may refuse them with BAD_REQUEST */
    public void startChecked(Consumer<Settings> check) {
        Joiner.Joined joined = new Joiner(unlabelled, configured, name, check).join();
        Platform platform = joined.platform();
        Membership membership = joined.membership();
        SavedLulls lulls = SavedLulls.start(platform);
        membership.start();
        this.membership = membership;
        Feeds feeds = new Feeds(platform, membership, lulls);
        lanes = new Lanes(platform, membership, feeds);
        ClusterState state = membership.state();
        ErasureList erasures = new ErasureList(platform, state.record().settings());
        lanes.listErasuresWith(erasures::addIfMissing);
        lanes.start();
        Stores stores = new Stores(platform, membership, feeds);
        Graphs graphs = new Graphs(platform, membership, feeds, stores);
        graphs.start();
        handover = new Handover(platform, membership, graphs);
        new GraphReads(platform, membership, stores::get).start();
        Tallies tallies =
                new Tallies(platform, membership, feeds, new RecordEditor(platform, membership.state())::change);
        tallies.start();
        answerer = new Answerer(platform, membership);
        lanes.weighWith(answerer::contactCounts);
        Contacts contacts = answerer.contacts();
        lanes.findEdgesWith(numbers -> contacts.among(numbers, state.progress().watermark()));
        Disks disks = new Disks(membership.peers(), platform.tuning().engine().spareDiskBytes);
        lanes.findRoomWith(new LaneRoom(state, disks, platform.tuning().admission().minFreeDiskBytes)::bytesPerLane);
        alerting = new Alerting(platform, membership, answerer);
        LedgerPurge ledgerPurge = new LedgerPurge(platform, state, lanes);
        platform.scope().spawn("ledger purge", ledgerPurge::run);
        InterruptedErasures interrupted = new InterruptedErasures(platform, membership, erasures, alerting);
        platform.scope().spawn("interrupted erasures", interrupted::run);
        SetAsideFiles setAside = new SetAsideFiles(platform, membership);
        platform.scope().spawn("set-aside files", setAside::run);
        Purges purges = new Purges(
                platform,
                membership,
                List.of(
                        new Purges.Keeper("graphs", stores::purgedThrough),
                        new Purges.Keeper("tallies", tallies::purgedThrough),
                        new Purges.Keeper("lanes", ledgerPurge::purgedThrough),
                        new Purges.Keeper("alerts", interrupted::purgedThrough),
                        new Purges.Keeper("files in set-aside/", setAside::purgedThrough)));
        platform.scope().spawn("overdue erasures", new OverdueErasures(platform, membership, erasures, purges)::run);
        Leaps leaps = new Leaps(platform, membership);
        platform.scope().spawn("leaps", leaps::run);
        AgeSurvey survey = new AgeSurvey(platform, membership, stores);
        Pacer pacer = new Pacer(platform, membership, survey, leaps);
        platform.scope().spawn("pacer", pacer::run);
        privacy = new PrivacyDesk(
                new Eraser(
                        platform,
                        membership.peers(),
                        lanes,
                        new ErasureSteps(
                                platform,
                                membership,
                                answerer,
                                new ErasurePrice(platform, state, answerer, new PartCosts(platform, membership)),
                                new ErasureBookings(platform, Pace.stepMillis(state.record()))),
                        alerting.alerts(),
                        erasures,
                        new ReplayLease(platform, membership.clock()),
                        membership.state().record().settings()),
                new InheritedErasures(platform, state.record()),
                purges,
                new RetentionChanges(
                        state,
                        new RecordEditor(platform, state),
                        answerer,
                        survey,
                        pacer,
                        platform.tuning().deadlines().refusalMillis),
                leaps);
        control = new ControlPlane(platform, configured, membership, lanes, leaps, alerting);
        platform.scope().spawn("publisher", new Publisher(platform, membership, leaps, pacer)::run);
        platform.scope().spawn("retirement watch", () -> awaitRetirement(membership.state()));
        LOG.info("{} has joined the cluster", name);
    }

    /** Like the next eight methods, this fails with NOT_READY until the node has joined. */
    public Lanes ingest() {
        return onceJoined(lanes);
    }

    public Answers answers() {
        return onceJoined(answerer);
    }

    public Operations operations() {
        return onceJoined(control);
    }

    public Privacy privacy() {
        return onceJoined(privacy);
    }

    public Alerts alerts() {
        return onceJoined(alerting).alerts();
    }

    /** Starts the background work of alerts. No count depends on it, so a scratch cluster can leave it out. */
    public void watchForRings(Poster poster) {
        onceJoined(alerting).start(poster);
    }

    /** For what the node stores outside the engine. Register in the task that called {@link #start}, right after it. */
    public Scrubber scrubber() {
        return membership().scrubber();
    }

    public Membership membership() {
        return onceJoined(membership);
    }

    /** The cluster, as the labels of the node's files name it. */
    public long cluster() {
        return Founding.owner(membership().state().record(), name).cluster();
    }

    /** Gives the node's work to its neighbours, so that its stop holds nobody up. It returns within some seconds. */
    public void handOver() {
        onceJoined(handover).beforeStop();
    }

    /** Ends this node's part in the cluster at once, as if it had been removed. */
    public void leave(String reason) {
        isRemoved = true;
        retired.complete(reason);
    }

    /** Done, with the reason, when this node has been removed, or its site retired. The process should then end. */
    public CompletableFuture<String> retired() {
        return retired;
    }

    /** Once {@link #retired} is done: whether that is because the node has been removed. */
    public boolean isRemoved() {
        return isRemoved;
    }

    private void awaitRetirement(ClusterState state) {
        int life = state.record().lives().get(state.site());
        state.changed().await(() -> state.isRemoved() || state.record().lives().get(state.site()) != life);
        isRemoved = state.isRemoved();
        String reason = isRemoved
                ? name + " has handed everything over, and has been removed"
                : "the site of " + name + " has been retired";
        LOG.warn("Stopping: {}", reason);
        retired.complete(reason);
    }

    private <T> T onceJoined(@Nullable T service) {
        if (control == null || service == null) {
            throw new TercetException(ErrorCode.NOT_READY, name + " has not joined the cluster yet");
        }
        return service;
    }
}
