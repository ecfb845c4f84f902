package dev.tercet.cluster;

import dev.tercet.model.Assignment;
import dev.tercet.model.Build;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import java.util.List;
import java.util.Optional;

/**
 * This node's place in the cluster, and its cached copies of the two documents that the sites agree on. A copy may be
 * out of date, but it was committed in the registry, and it is never replaced by an older one.
 */
public final class ClusterState {
    private final Scheduler scheduler;
    private final Network network;
    private final String self;
    private final int site;
    private final Homes homes;
    private final Signal changed;
    private final long lateMillis;
    private final ExportHolds exportHolds;
    private ClusterRecord record;
    private Progress progress;
    private long watermarkMovedMillis;
    private long catchUpEndsMillis = Long.MIN_VALUE;
    private final long standstillMillis;
    private boolean isRemoved;
    private boolean hasQuorum = true;
    private Runnable topologyListener = () -> {};

    ClusterState(Platform platform, String self, ClusterRecord record, Progress progress) {
        this.scheduler = platform.scheduler();
        this.network = platform.network();
        this.self = self;
        this.site = record.topology().siteOf(self);
        this.homes = new Homes(record.topology(), record.seed());
        this.changed = Signal.selective(scheduler);
        this.lateMillis = platform.tuning().deadlines().lateMillis;
        this.exportHolds = new ExportHolds(platform, this);
        this.record = record;
        this.progress = progress;
        this.standstillMillis = platform.tuning().deadlines().lateMillis;
        this.watermarkMovedMillis = scheduler.monotonicMillis();
    }

    /** A build that went on in a newer format would compute other bytes, and drop the record's new fields. */
    public void requireKnownFormat(ClusterRecord committed) {
        if (committed.format() > Build.FORMAT) {
            throw scheduler.halt("the cluster now has format " + committed.format() + ", and release " + Build.VERSION
                    + " does not know it");
        }
    }

    /** This node's name. */
    public String self() {
        return self;
    }

    /** This node's site. */
    public int site() {
        return site;
    }

    public Homes homes() {
        return homes;
    }

    public ExportHolds exportHolds() {
        return exportHolds;
    }

    public ClusterRecord record() {
        return record;
    }

    public Progress progress() {
        return progress;
    }

    /** Empty beyond the horizon, until this node has read the record that has them, and once they have been dropped. */
    public Optional<RulesInForce> rulesAt(long epoch) {
        Schedule schedule = progress.schedule();
        int number = schedule.numberAt(epoch).orElse(-1);
        int index = number - record.rules().getFirst().number();
        return index < 0 || index >= record.rules().size()
                ? Optional.empty()
                : Optional.of(new RulesInForce(
                        record.rules().get(index).startingAt(schedule.startOf(number)),
                        schedule.startOf(number),
                        schedule.endOf(number)));
    }

    /**
     * For reading the graph at an epoch that has been computed. It waits for a moment if this node has not heard of the
     * epoch's rules yet.
     */
    public Rules pastRules(long epoch) {
        long first = Math.max(epoch, record.firstEpoch());
        changed.await(() -> rulesAt(first).isPresent() || mayHaveDroppedRulesOf(first), lateMillis);
        return rulesAt(first)
                .orElseThrow(() -> new TercetException(
                        mayHaveDroppedRulesOf(first) ? ErrorCode.HISTORY_GONE : ErrorCode.NOT_READY,
                        self + " does not know the plan of epoch " + epoch))
                .rules();
    }

    /** Progress can arrive before the record that has its rules, as after a pause. Those rules are late, and not gone. */
    private boolean mayHaveDroppedRulesOf(long epoch) {
        return epoch < progress.archived()
                && record.newestRules().number() >= progress.schedule().newest();
    }

    /** The format of the rules at T. Every batch that is saved from now on is counted in it, or in a later one. */
    public int formatInForce() {
        int number = progress.schedule().from(progress.watermark()).oldest();
        Rules rules = record.rules().stream()
                .filter(some -> some.number() >= number)
                .findFirst()
                .orElse(record.newestRules());
        return Math.max(Build.OLDEST_LIVE_FORMAT, rules.format());
    }

    /** What a file of this epoch keeps. If this node has not heard yet, the file keeps more rather than less. */
    public Dates datesKeptAt(long epoch) {
        Schedule schedule = progress.schedule();
        return schedule.fading()
                .keptAt(record.settings().stampOf(Math.min(epoch, Math.max(record.firstEpoch(), schedule.horizon()))));
    }

    /** That of the {@link #pastRules}. */
    public Assignment assignmentAt(long epoch) {
        return pastRules(epoch).assignment();
    }

    /** The same as a plan, which then says who counted what at that epoch. */
    public Plan planAt(long epoch) {
        List<Integer> owners = assignmentAt(epoch).owners();
        return record.layout().plan().withOwners(owners);
    }

    /** T as a stamp. {@link Progress#watermark} has it as an epoch. */
    public long watermarkMillis() {
        return record.settings().stampOf(progress.watermark());
    }

    /** How long ago this node last heard of a higher T, or else started. */
    public long watermarkStillMillis() {
        return scheduler.monotonicMillis() - watermarkMovedMillis;
    }

    /** Fires when this state or {@link Peers} has changed, and at least a few times a second. It is {@link Signal#selective}. */
    public Signal changed() {
        return changed;
    }

    /** True after T has stood still, for twice as long as it did. A site that was away may be catching up meanwhile. */
    public boolean hasLatelyStoodStill() {
        return scheduler.monotonicMillis() < catchUpEndsMillis;
    }

    /** Whether the cluster has let this node go. Its record then stays the last one that lists it. */
    public boolean isRemoved() {
        return isRemoved;
    }

    /** Whether the registry has answered the last of the calls that this node makes to it every few seconds. */
    boolean hasQuorum() {
        return hasQuorum;
    }

    public void setHasQuorum(boolean value) {
        hasQuorum = value;
    }

    public void learn(ClusterRecord committed) {
        if (committed.version() <= record.version() || isRemoved) {
            return;
        }
        requireKnownFormat(committed);
        isRemoved = committed.topology().node(self).isEmpty();
        if (!isRemoved) {
            boolean isNewTopology = !committed.topology().equals(record.topology());
            record = committed;
            if (isNewTopology) {
                network.learn(committed.topology());
                topologyListener.run();
            }
        }
        changed.fire();
    }

    /** It runs before any other task can see the new topology. */
    void onNewTopology(Runnable listener) {
        topologyListener = listener;
    }

    public void learn(Progress committed) {
        if (committed.version() > progress.version()) {
            if (committed.watermark() > progress.watermark()) {
                long stoodMillis = scheduler.monotonicMillis() - watermarkMovedMillis;
                if (stoodMillis > standstillMillis) {
                    catchUpEndsMillis = Math.max(catchUpEndsMillis, scheduler.monotonicMillis() + 2 * stoodMillis);
                }
                watermarkMovedMillis = scheduler.monotonicMillis();
            }
            progress = committed;
            changed.fire();
        }
    }
}
