package dev.tercet.alerts;

import dev.tercet.graph.Clue;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Chooses the edges that a scan starts from. Each step costs more than the one before, and is taken for fewer edges: a
 * pass gives a {@link Clue}, its group is not {@link Resting}, and the dates among its corners make it a {@link Lead}.
 */
final class Clues {
    private record SecondLook(long due, Lead lead) {}

    /** It fetches this many times the clues that it can check. */
    private static final int FETCHED_SCANS = 2;

    /** These take about 40 MB. */
    private static final int MOST_SECOND_LOOKS = 200_000;

    private final Graph graph;
    private final AlertTuning tuning;
    private final Detector.Offload offload;
    private final double mostDoubt;
    private final Resting resting = new Resting();
    private final Queue<SecondLook> secondLooks = new PriorityQueue<>(Comparator.comparingLong(SecondLook::due));

    private List<Clue> unchecked = List.of();
    /** What a scan has no room for waits here, as it does after a large file. The least doubtful come first. */
    private List<Lead> leads = List.of();

    /** Of the edges that wait in those two lists, the ones that are there because their dates were lowered. */
    private final Set<Link.Ends> lowered = new HashSet<>();

    Clues(Graph graph, AlertTuning tuning, Detector.Offload offload, double mostDoubt) {
        this.graph = graph;
        this.tuning = tuning;
        this.offload = offload;
        this.mostDoubt = mostDoubt;
    }

    /** Each duty sees only some triangles of an edge whose ring spans regions. */
    static Clue joined(Clue one, Clue other) {
        long[] thirds = LongStream.concat(Arrays.stream(one.thirds()), Arrays.stream(other.thirds()))
                .distinct()
                .limit(Clue.MAX_THIRDS)
                .toArray();
        return new Clue(one.epoch(), one.one(), one.other(), thirds, Math.max(one.strength(), other.strength()));
    }

    /**
     * Takes in the clues of the edges that arrived between the stamps, and returns whether any edge is waiting.
     *
     * @param earlier those of edges whose dates were lowered. Their groups do not rest, since they were read with other dates
     */
    boolean fetch(long after, long stamp, long edges, List<Clue> earlier) {
        List<Clue> fresh = graph.clues(after, stamp, FETCHED_SCANS * tuning.clues);
        return offload.run(() -> {
            resting.fit(edges);
            List<Lead> more = new ArrayList<>();
            List<Clue> others = new ArrayList<>();
            earlier.forEach(clue -> lowered.add(Lead.endsOf(clue)));
            Stream.of(fresh, earlier, unchecked).flatMap(List::stream).forEach(clue -> {
                if (!lowered.contains(Lead.endsOf(clue)) && resting.has(Lead.endsOf(clue), stamp)) {
                    more.add(Lead.resting(Lead.endsOf(clue), Lead.cornersOf(clue)));
                } else {
                    others.add(clue);
                }
            });
            unchecked = Clue.strongest(others.stream(), 2 * FETCHED_SCANS * tuning.clues);
            while (!secondLooks.isEmpty() && secondLooks.element().due <= stamp) {
                Lead lead = secondLooks.remove().lead;
                more.add(resting.has(lead.ends(), stamp) ? Lead.resting(lead.ends(), lead.corners()) : lead);
            }
            keep(more);
            dropLoweredThatNoLongerWait();
            return !unchecked.isEmpty() || !leads.isEmpty();
        });
    }

    /** Checks the strongest clues, and returns as many of the best leads as one scan can start from. */
    List<Lead> best(long stamp, Pace pace, int mostRows) {
        List<List<Link>> pairs = offload.run(
                () -> unchecked.stream().limit(tuning.clues).map(Lead::pairsOf).toList());
        Iterator<Link> dated = graph.datedPairs(
                        stamp, pairs.stream().flatMap(List::stream).toList())
                .iterator();
        return offload.run(() -> {
            List<Lead> found = pairs.stream()
                    .flatMap(some -> Lead.of(
                            Stream.generate(dated::next).limit(some.size()).toList(), pace)
                            .stream())
                    .toList();
            found.stream().filter(Lead::isEarly).forEach(lead -> lookAgain(lead, stamp + tuning.secondLookMillis));
            keep(found.stream().filter(lead -> !lead.isEarly()).toList());
            unchecked = unchecked.subList(pairs.size(), unchecked.size());
            Set<Long> rows = new HashSet<>();
            int taken = 0;
            while (taken < leads.size() && rows.size() < mostRows) {
                rows.addAll(leads.get(taken++).corners());
            }
            return leads.subList(0, taken);
        });
    }

    /** Whether the group has been found because one of its links got an earlier date. */
    boolean wasLowered(Group group) {
        return !lowered.isEmpty() && group.links().stream().map(Link::ends).anyMatch(lowered::contains);
    }

    /** Whether more leads are waiting than it can hold, so that the most doubtful are dropped. */
    boolean isFull() {
        return leads.size() == tuning.clues;
    }

    /** Only once their rings are saved, so that the scan after a failure starts from the same edges. */
    void done(Set<Link.Ends> searched) {
        leads = leads.stream().filter(lead -> !searched.contains(lead.ends())).toList();
    }

    /** Lets a group that has been read rest. One that may yet become a ring is then looked at again, since its last edges may give no clue. */
    void rest(Group group, boolean isUnfinished, long windowStart, long stamp) {
        Lead lead = Lead.backTo(group);
        long due = group.nextLook(isUnfinished);
        boolean isGrowing = due > stamp || group.links().stream().anyMatch(link -> link.stamp() > windowStart);
        if (isGrowing
                && !group.members().stream()
                        .allMatch(member ->
                                resting.has(Link.Ends.of(member, lead.ends().low()), stamp))) {
            long until = Math.max(due, stamp + tuning.secondLookMillis);
            resting.add(group.members(), until);
            if (isUnfinished) {
                lookAgain(lead, until);
            }
        }
    }

    void forget(Set<Long> erased) {
        secondLooks.removeIf(look -> !Collections.disjoint(look.lead.corners(), erased));
        leads = leads.stream()
                .filter(lead -> Collections.disjoint(lead.corners(), erased))
                .toList();
        unchecked = unchecked.stream()
                .filter(clue -> Collections.disjoint(Lead.cornersOf(clue), erased))
                .toList();
        dropLoweredThatNoLongerWait();
    }

    private void dropLoweredThatNoLongerWait() {
        if (!lowered.isEmpty()) {
            lowered.retainAll(Stream.concat(
                            unchecked.stream().map(Lead::endsOf), leads.stream().map(Lead::ends))
                    .collect(Collectors.toSet()));
        }
    }

    private void lookAgain(Lead lead, long due) {
        if (secondLooks.size() < MOST_SECOND_LOOKS) {
            secondLooks.add(new SecondLook(due, lead));
        }
    }

    private void keep(List<Lead> more) {
        leads = Stream.concat(more.stream(), leads.stream())
                .filter(lead -> lead.doubt() <= mostDoubt)
                .sorted(Comparator.comparingDouble(Lead::doubt))
                .limit(tuning.clues)
                .toList();
    }
}
