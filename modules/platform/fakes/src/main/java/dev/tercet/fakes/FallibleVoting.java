package dev.tercet.fakes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Voters whose copies of the registry lie on their machines' disks, and so can be empty, old, damaged or foreign. As in
 * ZooKeeper, a majority elects its most advanced member. The run fails if that one lacks a committed write.
 */
final class FallibleVoting implements Voting {
    private final Loop loop;
    private final Links links;
    private final List<Machine> voters;
    private final VoterRule rule;
    /** By voter: the boot in which it was last allowed to vote. */
    private final Map<Machine, Integer> admittedBoots = new HashMap<>();

    private VoterDisk newest;

    FallibleVoting(long seed, Loop loop, Links links, List<Machine> voters, VoterRule rule) {
        this.loop = loop;
        this.links = links;
        this.voters = voters;
        this.rule = rule;
        // Clusters differ in age, so a foreign disk may be ahead of this cluster's or behind them.
        this.newest = new VoterDisk(seed, loop.random.nextInt(100), 0);
    }

    @Override
    public void admit(@Nullable Machine leader) {
        if (voters.stream().allMatch(voter -> mayVote(voter) || !voter.isRunning())) {
            return;
        }
        for (Machine voter : shuffled(voters)) {
            if (!voter.isRunning() || mayVote(voter) || voter.disk().fails(DiskOperation.READ)) {
                continue;
            }
            if (leader != null && links.isOpenBothWays(voter, leader)) {
                voter.voterDisk = newest;
                admittedBoots.put(voter, voter.boots);
            } else if (leader == null && rule.mayStart(voters.size(), report(voter), reportsHeardBy(voter))) {
                admittedBoots.put(voter, voter.boots);
            }
        }
    }

    private List<VoterRule.Report> reportsHeardBy(Machine voter) {
        return voters.stream()
                .filter(other -> other != voter && other.isRunning() && links.isOpenBothWays(voter, other))
                .map(this::report)
                .toList();
    }

    private VoterRule.Report report(Machine voter) {
        VoterDisk disk = voter.voterDisk;
        long cluster = disk.equals(VoterDisk.EMPTY) ? 0 : (disk.world() << 1 | 1) & Long.MAX_VALUE;
        return new VoterRule.Report(voter, !mayVote(voter), disk.epoch(), disk.writes(), cluster);
    }

    @Override
    public boolean mayVote(Machine voter) {
        return admittedBoots.getOrDefault(voter, -1) == voter.boots;
    }

    @Override
    public boolean supports(Machine voter, Machine candidate) {
        return !voter.voterDisk.isAheadOf(candidate.voterDisk);
    }

    @Override
    public void elected(Machine leader, List<Machine> followers) {
        VoterDisk disk = leader.voterDisk;
        if (!disk.equals(VoterDisk.EMPTY) && disk.world() != newest.world()) {
            loop.fail(leader.name() + " leads the registry with another cluster's disk", null);
        } else if (disk.writes() < newest.writes()) {
            loop.fail(leader.name() + " leads the registry with " + disk + ", but " + newest + " was committed", null);
        }
        newest = new VoterDisk(newest.world(), newest.epoch() + 1, newest.writes());
        followers.forEach(follower -> follower.voterDisk = newest);
    }

    /** The worst case: a bare majority has the write, and the others get it only with the next. */
    @Override
    public void committed(List<Machine> followers) {
        VoterDisk before = newest;
        newest = new VoterDisk(before.world(), before.epoch(), before.writes() + 1);
        int saved = 0;
        for (Machine follower : shuffled(followers)) {
            follower.voterDisk = saved++ <= voters.size() / 2 ? newest : before;
            if (follower.disk().fails(DiskOperation.SYNC)) {
                // A voter that cannot write stops, and has to earn its vote again.
                admittedBoots.remove(follower);
            }
        }
    }

    @Override
    public boolean commitsWithoutALeader() {
        return false;
    }

    private List<Machine> shuffled(List<Machine> machines) {
        List<Machine> copy = new ArrayList<>(machines);
        Collections.shuffle(copy, loop.random);
        return copy;
    }
}
