package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Document;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AlertTuning;
import dev.tercet.reads.EdgeChanges.Place;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link Detector} over every window in turn, as T passes it. The registry holds how far the scans have got, and
 * that moves only after the window's alerts are saved. So a node that takes over skips nothing.
 */
final class Scanner {
    private static final Logger LOG = LoggerFactory.getLogger(Scanner.class);

    /**
     * @param standIn the node that scans in place of the cluster's first live one, if any
     * @param unsearchedFrom the first epoch that has {@link LoweredDates} which are still to be searched, if any has
     */
    record Position(
            long scannedThrough,
            @Nullable String standIn,
            @Nullable Long unsearchedFrom) {
        Position by(@Nullable String other) {
            return new Position(scannedThrough, other, unsearchedFrom);
        }
    }

    private final Platform platform;
    private final Scheduler scheduler;
    private final AlertTuning tuning;
    private final Membership membership;
    private final ClusterState state;
    private final Timetable timetable;
    private final CountedGraph graph;
    private final LoweredDates loweredDates;
    private final AlertStore store;
    private final Lifecycle lifecycle;

    private final Document<Position> position;
    private long scannedThrough;

    /** The newest position that this node has read for any reason. Only {@link #learn} may move the one above. */
    private long lastRead;

    private @Nullable String standIn;
    private @Nullable Position watched;
    private long lastWatermark;
    private long lastMoveMillis;
    private int stillRounds;

    /** Unlike those, these go on through a takeover. */
    private int roundsWithoutAScan;

    private int costlyFailures;

    /** What this node's last scan left to be searched, which is more exact than what the registry holds. */
    private Map<Part, Place> unsearched = Map.of();

    private long unsearchedAt = -1;

    Scanner(Platform platform, Membership membership, CountedGraph graph, AlertStore store, Lifecycle lifecycle) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().alerts();
        this.membership = membership;
        this.state = membership.state();
        this.timetable = Timetable.of(tuning, historyMillis());
        this.graph = graph;
        this.loweredDates = new LoweredDates(platform, membership, graph);
        this.store = store;
        this.lifecycle = lifecycle;

        this.position = new Document<>(platform, "alerts-scanned", Position.class, new Position(0, null, null));
        this.scannedThrough = firstStamp();
    }

    void run(BooleanSupplier isInCharge) {
        while (true) {
            state.changed().await(isInCharge);
            // A node that is no longer in charge drops the edges that it meant to look at again, since it would miss
            // erasures.
            Detector detector = new Detector(graph, tuning, timetable.windowS(), scheduler::offload, Double.MAX_VALUE);
            LateScans late = new LateScans(platform, membership, timetable);
            OpenAlerts open = new OpenAlerts(tuning, graph, store);
            SlowScans slow = new SlowScans(platform, graph, store, lifecycle);
            while (isInCharge.getAsBoolean()) {
                try {
                    if (state.changed().await(this::isDue, timetable.stepMillis())) {
                        scanNext(detector, late, open, slow);
                    } else {
                        late.note(scannedThrough, newest());
                    }
                } catch (TercetException e) {
                    LOG.debug("A scan for rings failed: {}", e.getMessage());
                    platform.counters().increment(Counter.ALERT_SCAN_RETRIES);
                    costlyFailures += e.code() == ErrorCode.TOO_COSTLY ? 1 : 0;
                    if (e.code() == ErrorCode.HISTORY_GONE) {
                        late.giveUp();
                    }
                    scheduler.sleep(timetable.stepMillis());
                    late.note(scannedThrough, newest());
                    if (!late.mayGoOn()) {
                        expireWithoutAScan(detector, slow);
                    }
                }
            }
        }
    }

    /** As last read. */
    @Nullable
    String standIn() {
        return standIn;
    }

    /**
     * A node can be alive and yet unable to scan. So each site's leader calls this at every upkeep, and takes the work
     * over once the scans have been due and have stood still for too long. Later sites wait longer.
     *
     * @param isFirst whether this is the cluster's first live node, which needs no mention to be in charge
     */
    void watch(boolean isFirst) {
        Position seen = learn(position.read().value());
        stillRounds = seen.equals(watched) && isDue() ? stillRounds + 1 : 0;
        boolean hasMoved = watched == null || watched.scannedThrough != seen.scannedThrough;
        roundsWithoutAScan = !hasMoved && isDue() ? roundsWithoutAScan + 1 : 0;
        watched = seen;
        if (seen.scannedThrough > 0 && newest() - seen.scannedThrough > tuning.lateMillis) {
            platform.counters().increment(Counter.LATE_ALERT_SCAN_CHECKS);
        }
        String self = isFirst ? null : state.self();
        if (stillRounds >= tuning.standInRounds + state.site() && !Objects.equals(seen.standIn, self)) {
            LOG.warn("The scans for rings stand still at {}, so this node takes them over", seen.scannedThrough);
            platform.counters().increment(Counter.ALERT_SCAN_TAKEOVERS);
            learn(position.change(old -> old.equals(seen) ? old.by(self) : old));
        }
    }

    private Position learn(Position latest) {
        long through = Math.max(latest.scannedThrough, firstStamp());
        costlyFailures = through == scannedThrough ? costlyFailures : 0;
        scannedThrough = through;
        lastRead = Math.max(lastRead, latest.scannedThrough);
        standIn = latest.standIn;
        return latest;
    }

    /** The alerts of all rings that were found up to this stamp are saved. */
    long scannedThrough() {
        long through = position.read().value().scannedThrough;
        lastRead = Math.max(lastRead, through);
        return through;
    }

    Optional<Long> lastRead() {
        return Optional.of(lastRead).filter(through -> through > 0);
    }

    /**
     * Whether no scan that is worth waiting for is of an earlier moment. {@link LateScans} go back beyond the history, so
     * only those that have long stood still there are given up.
     */
    boolean hasPassed(long stamp) {
        return stamp <= scannedThrough()
                || (stamp <= state.watermarkMillis() - historyMillis()
                        && roundsWithoutAScan * tuning.upkeepMillis >= tuning.lateMillis);
    }

    /** Erased numbers need not wait beyond the history for a scan that keeps failing. */
    private void expireWithoutAScan(Detector detector, SlowScans slow) {
        try {
            forgetErased(detector, slow);
            lifecycle.expire(state.watermarkMillis(), state.watermarkMillis() - historyMillis());
        } catch (TercetException e) {
            LOG.debug("Could not expire alerts: {}", e.getMessage());
        }
    }

    private void forgetErased(Detector detector, SlowScans slow) {
        List<Erasure> erasures = store.index().lists().erasures();
        detector.forget(erasures);
        slow.forget(erasures);
    }

    private boolean isDue() {
        return newest() > scannedThrough;
    }

    /** Scans trail T, but catch up with one that stands still, since a backup there must have the alerts of all its rings. */
    private long newest() {
        if (state.watermarkMillis() != lastWatermark) {
            lastWatermark = state.watermarkMillis();
            lastMoveMillis = scheduler.monotonicMillis();
        }
        if (scannedThrough > 0 && scheduler.monotonicMillis() - lastMoveMillis >= tuning.stillMillis) {
            return lastWatermark;
        }
        return Math.floorDiv(state.watermarkMillis() - timetable.trailMillis(), timetable.stepMillis())
                * timetable.stepMillis();
    }

    private void scanNext(Detector detector, LateScans late, OpenAlerts open, SlowScans slow) {
        Position last = learn(position.read().value());
        late.note(scannedThrough, newest());
        if (!isDue()) {
            return;
        }
        long stamp = nextStamp(late);
        long oldest = state.watermarkMillis() - Math.min(tuning.lookBackS * 1000L, historyMillis());
        Index index = store.index();
        boolean followsOn = unsearchedAt == scannedThrough;
        if (!followsOn) {
            unsearched = last.unsearchedFrom == null ? Map.of() : loweredDates.allFrom(last.unsearchedFrom);
        }
        LoweredDates.Window lowered = loweredDates.between(
                scannedThrough == 0 ? stamp - timetable.windowS() * 1000L : scannedThrough,
                stamp,
                unsearched,
                index.lists().numbers(Alerts.ListName.WATCH));
        List<Ring> rings = detector.scan(scannedThrough, stamp, oldest, index.lists(), lowered.found());
        List<Ring> joined =
                detector.joiners(stamp, oldest, index.lists()).of(closedLately(stamp), scannedThrough, rings);
        if (detector.wasCutShort()) {
            LOG.debug("The scan for rings at {} left out what cost too much", stamp);
            platform.counters().increment(Counter.ALERT_SCANS_CUT_SHORT);
        }
        // One change of the store must be small enough to be copied in time.
        Stream.concat(rings.stream(), joined.stream())
                .gather(Gatherers.windowFixed(tuning.ringsPerChange))
                .forEach(some -> lifecycle.raise(some, stamp, tuning.quietMillis));
        slow.follow(newest());
        if (state.record().format() >= Dates.LOWERINGS_FORMAT) {
            if (graph.isLongAgo(stamp)) {
                open.followAhead(newest());
            } else {
                open.follow(stamp, followsOn ? lowered.ends() : null);
            }
        }
        Long unsearchedFrom = lowered.unsearched().values().stream()
                .map(Place::epoch)
                .min(Long::compare)
                .orElse(null);
        learn(position.change(
                old -> old.scannedThrough < stamp ? new Position(stamp, old.standIn, unsearchedFrom) : old));
        unsearched = lowered.unsearched();
        unsearchedAt = stamp;
        forgetErased(detector, slow);
        lifecycle.expire(state.watermarkMillis(), scannedThrough);
    }

    private List<Summary> closedLately(long stamp) {
        long since = stamp - tuning.quietMillis;
        return store.read(draft -> {
            Set<Summary> found = new TreeSet<>(Summary.HIGHEST_FIRST);
            draft.base()
                    .visit(
                            page -> page.updated() >= since,
                            (_, page) -> page.alerts().stream()
                                    .filter(alert ->
                                            alert.isClosed() && alert.partOf() == null && alert.updated() >= since)
                                    .forEach(found::add));
            return List.copyOf(found);
        });
    }

    /** Scans that have fallen behind stop overlapping, which doubles their speed. */
    private long nextStamp(LateScans late) {
        long newest = newest();
        if (scannedThrough == 0) {
            return newest;
        }
        long next = Math.min(newest, scannedThrough + timetable.windowS() * 1000L);
        long oldest = newest - timetable.wayBackMillis();
        if (next < oldest) {
            next = Math.max(next, quietThrough(newest));
            // A scan from before an erasure that the store has forgotten could bring its number back.
            long erasedThrough = store.index().manifest().value().erasedThrough();
            oldest = Math.min(oldest, Math.max(late.earliest(), erasedThrough));
        }
        if (graph.isLongAgo(next)) {
            // Each run of failures halves the way back.
            long wayBack = (newest - next) >> Math.min(costlyFailures / tuning.costlyAttempts, Integer.SIZE);
            long steps = Math.ceilDiv(wayBack, timetable.stepMillis());
            oldest = Math.max(oldest, newest - steps * timetable.stepMillis());
        }
        if (next < oldest) {
            LOG.warn("The time from {} to {} is not scanned for rings", scannedThrough, oldest);
            platform.counters().increment(Counter.ALERT_SCAN_GAPS);
        }
        return Math.max(next, oldest);
    }

    /** The last stamp up to this one before which the graph has not changed since the last scan, as in a stop. */
    private long quietThrough(long stamp) {
        long quiet = scannedThrough;
        // The points of a long span are far apart, so each round looks more closely at what is left.
        for (long from = 0; from < quiet && quiet < stamp; ) {
            from = quiet;
            List<Answers.Point> points = graph.growth(stamp, (int) Math.ceilDiv(stamp - from, 1000));
            Answers.Point first = points.getFirst();
            quiet = points.stream()
                    .takeWhile(point -> point.edges() == first.edges() && point.triangles() == first.triangles())
                    .mapToLong(Answers.Point::stamp)
                    .reduce(from, Math::max);
        }
        return quiet;
    }

    /** That of the backup from which the cluster was restored, or else 0. */
    private long firstStamp() {
        return state.record().settings().stampOf(state.record().firstEpoch());
    }

    private long historyMillis() {
        return state.record().settings().historyS() * 1000L;
    }
}
