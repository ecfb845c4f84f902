package dev.tercet.bookkeeper;

import dev.tercet.bookkeeper.ColdStart.Report;
import dev.tercet.model.Json;
import dev.tercet.platform.Registry;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's test for a quorum, in which {@link RetiredVoters} do not count, and in the end have no seats.
 *
 * <p>A voter that has just started may have an old disk. Until it has caught up, any quorum that needs its vote must be a
 * majority of all the seats, which shares two voters with each smaller one. That is not so for one that joins: a quorum
 * of the others has every write, so it is like a voter that lags.
 */
final class RemainingMajority extends QuorumMaj {
    private static final long NO_VOTER = -1;

    private final QuorumPeer peer;
    private final ZKDatabase database;
    private volatile List<Long> ignoredUntilCaughtUp = List.of();
    private volatile List<Long> restoredElsewhere = List.of();
    private volatile List<Long> retiredElsewhere = List.of();
    private volatile List<Long> restoredSinceItJoined = List.of();
    private volatile List<Long> guarantors = List.of();
    private volatile Lineage pastAsItJoined = Lineage.NONE;
    private volatile boolean isTrusted;
    private volatile @Nullable RetiredVoters whenItJoined;

    // These belong to the thread that calls maintain().
    private CompletableFuture<?> writing = CompletableFuture.completedFuture(true);
    private RetiredVoters last = RetiredVoters.NONE;
    private int recordVersion = Registry.ABSENT;
    private List<Integer> retiredSites = List.of();

    RemainingMajority(Map<Long, QuorumPeer.QuorumServer> members, QuorumPeer peer, ZKDatabase database) {
        super(members);
        this.peer = peer;
        this.database = database;
    }

    /** For a cold start. This also holds in elections. */
    void ignoreUntilCaughtUp(List<Long> voters) {
        ignoredUntilCaughtUp = voters;
    }

    /** Until it has caught up, this voter counts itself only beside one of these {@link ColdStart#guarantors}. */
    void voteOnlyWith(List<Long> voters) {
        guarantors = voters;
    }

    boolean needsGuarantor() {
        return !guarantors.isEmpty();
    }

    /**
     * For a voter that starts from nothing. Retired voters that have not heard of it would be a majority with this one,
     * beside the smaller quorum that is running.
     *
     * @param committed as that quorum has just read it
     * @param past as it was read after that
     */
    void join(RetiredVoters committed, Lineage past) {
        pastAsItJoined = past;
        ignoredUntilCaughtUp = committed.ignored();
        retiredElsewhere = committed.settled();
        whenItJoined = committed;
    }

    /** See {@link Report#retired}. */
    List<Long> retired() {
        if (database.getDataTreeLastProcessedZxid() > 0) {
            return RetiredVoters.in(database.getDataTree()).settled();
        }
        RetiredVoters joined = whenItJoined;
        return ignoredUntilCaughtUp.stream()
                .filter(voter -> joined == null || joined.settled().contains(voter))
                .toList();
    }

    /** For a voter that is known to have forgotten nothing. */
    void trustDisk() {
        isTrusted = true;
    }

    /**
     * For a voter without a leader, which may have missed a retirement or a restore. In elections, it then counts those
     * whom the most advanced voter does not know as retired. A leader never goes by that.
     */
    void catchUpWith(List<Report> others) {
        retiredElsewhere = others.stream()
                .filter(other -> other.state() == ColdStart.State.LED)
                .max(Comparator.comparingLong(Report::zxid))
                .map(Report::retired)
                .orElse(List.of());
        List<Long> ignored = RetiredVoters.in(database.getDataTree()).ignored();
        List<Long> retired = others.stream()
                .filter(other -> other.holdsStateOf(ClusterId.in(database.getDataTree())))
                .filter(other -> other.zxid() > database.getDataTreeLastProcessedZxid())
                .max(Comparator.comparingLong(Report::zxid))
                .map(Report::retired)
                .orElse(ignored);
        restoredElsewhere =
                ignored.stream().filter(voter -> !retired.contains(voter)).toList();
        restoredSinceItJoined = restoredSinceItJoined(others);
    }

    /**
     * Each one's own state must be from after the join. One that had not heard of its retirement would win against an empty
     * voter, and lead by its old list.
     */
    private List<Long> restoredSinceItJoined(List<Report> others) {
        List<Report> newer = others.stream()
                .filter(other -> other.zxid() > 0 && other.lineage().continues(pastAsItJoined))
                .toList();
        List<Long> retired = newer.stream()
                .max(Comparator.comparingLong(Report::zxid))
                .map(Report::retired)
                .orElse(List.of());
        return newer.stream()
                .map(Report::voter)
                .filter(voter -> !retired.contains(voter))
                .toList();
    }

    @Override
    public boolean containsQuorum(Set<Long> acknowledged) {
        Set<Long> counted = new HashSet<>(acknowledged);
        ignoredUntilCaughtUp.forEach(counted::remove);
        List<Long> needed = guarantors;
        if (!needed.isEmpty() && needed.stream().noneMatch(acknowledged::contains)) {
            counted.remove(peer.getMyId());
        }
        int voters = getVotingMembers().size();
        RetiredVoters stored = RetiredVoters.in(database.getDataTree());
        RetiredVoters joined = whenItJoined;
        RetiredVoters own = isTrusted || joined != null ? stored : stored.withAllSeats();
        if (joined != null && database.getDataTreeLastProcessedZxid() == 0) {
            if (peer.leader != null) {
                return false; // It would replace the registry with nothing.
            }
            List<Long> restored = restoredSinceItJoined;
            own = joined.without(restored);
            restored.stream().filter(acknowledged::contains).forEach(counted::add);
        }
        if (peer.leader != null) {
            return own.isQuorum(voters, counted);
        }
        if (isTrusted && stored.ignored().isEmpty()) {
            // An operator may have vouched for an empty disk, which knows of retirements only from the others.
            own = RetiredVoters.gone(ignoredUntilCaughtUp);
        }
        if (own.without(restoredElsewhere).isQuorum(voters, counted)) {
            return true;
        }
        // A voter's copy may be out of date, so it follows any leader that the others have chosen without it.
        return !acknowledged.contains(peer.getMyId())
                && (super.containsQuorum(counted)
                        || RetiredVoters.gone(retiredElsewhere).isQuorum(voters, counted));
    }

    /** Must be called a few times a second. It does not block. */
    void maintain(Voters voters, Registry registry) {
        if (peer.getZabState() != QuorumPeer.ZabState.BROADCAST) {
            return;
        }
        boolean mayHaveWidened = !isTrusted || !ignoredUntilCaughtUp.isEmpty();
        isTrusted = true;
        whenItJoined = null;
        guarantors = List.of();
        retiredElsewhere = List.of();
        ignoredUntilCaughtUp = List.of();
        restoredElsewhere = List.of();
        Leader leader = peer.leader;
        if (leader == null) {
            return;
        }
        Registry.Document document = ZooRegistry.in(database.getDataTree(), RetiredVoters.KEY);
        RetiredVoters present = RetiredVoters.of(document);
        if (mayHaveWidened || !present.equals(last)) {
            countAgain(leader);
        }
        last = present;
        if (writing.isDone()) {
            present.towards(getVotingMembers().size(), voters.idsAt(retiredSites()), inStepWith(leader))
                    // Every read commits a write first.
                    .ifPresent(next -> writing = registry.read(RetiredVoters.KEY)
                            .thenCompose(_ -> registry.write(RetiredVoters.KEY, Json.write(next), document.version())));
        }
    }

    private List<Integer> retiredSites() {
        Registry.Document record = ZooRegistry.in(database.getDataTree(), Registry.CLUSTER_RECORD);
        if (record.version() != recordVersion) {
            retiredSites = RetiredVoters.retiredSitesIn(record);
            recordVersion = record.version();
        }
        return retiredSites;
    }

    /** Whether this voter leads, and the others are a quorum without it. */
    boolean mayResign() {
        Leader leader = peer.leader;
        if (leader == null || peer.getZabState() != QuorumPeer.ZabState.BROADCAST) {
            return false;
        }
        Set<Long> others = inStepWith(leader);
        others.remove(peer.getMyId());
        return RetiredVoters.in(database.getDataTree())
                .isQuorum(getVotingMembers().size(), others);
    }

    private Set<Long> inStepWith(Leader leader) {
        Set<Long> present = new HashSet<>(Set.of(peer.getMyId()));
        leader.getForwardingFollowers().stream()
                .filter(LearnerHandler::synced)
                .forEach(follower ->
                        present.add((Long) follower.getLearnerHandlerInfo().get("sid")));
        return present;
    }

    /** ZooKeeper looks at a write only when it is acknowledged. One may have a quorum now that a voter counts again. */
    private void countAgain(Leader leader) {
        long proposed = leader.getLastProposed();
        long first = Math.max(database.getDataTreeLastProcessedZxid(), ZxidUtils.makeZxid(leader.getEpoch(), 0)) + 1;
        for (long zxid = first; zxid <= proposed; zxid++) {
            leader.processAck(NO_VOTER, zxid, null);
        }
    }
}
