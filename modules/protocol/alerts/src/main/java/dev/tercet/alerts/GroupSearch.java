package dev.tercet.alerts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the groups in a {@link Neighbourhood}. Each starts as a new edge and the recent contacts that its ends share.
 * Then it gains whoever is linked to many members, and loses whoever is linked to few. Only links inside the group count,
 * so a member cannot hide among one-off contacts.
 */
final class GroupSearch {
    /** A member is linked to at least this share of the others. It is low, so that incomplete rings stay whole. */
    private static final double MIN_SHARE = 0.4;

    /** Growing a group is costly, so it needs this much surprise to begin with. */
    private static final double MIN_START_DIGITS = 2;

    private static final int GROWTH_ROUNDS = 3;

    /** The search follows the order of suspicion for this many edges, and then shares as many again among those left. */
    private static final long MAX_STEPS = 3_000_000;

    /** Each number is sure of this many, whatever the others cost. A ring of twelve takes about a thousand. */
    private static final long FIRST_SHARE = 10_000;

    /** A number with more new edges in one window calls a crowd. That says nothing about the pace of anybody else. */
    private static final int CROWD = 200;

    /** Ends the search of a group that needs more steps than its number has left. */
    private static final class OutOfSteps extends RuntimeException {
        private static final long serialVersionUID = 1;

        OutOfSteps() {
            super(null, null, false, false);
        }
    }

    private final Neighbourhood neighbourhood;
    private Pace pace;
    private final Set<Link.Ends> searched = new HashSet<>();
    private final List<Group> groups = new ArrayList<>();

    /** By number, the other ends of its new edges from which no search has finished yet. */
    private final Map<Long, Deque<Long>> waiting = new LinkedHashMap<>();

    private final Set<Long> crowdCallers = new HashSet<>();
    private Pace paceWithoutCrowds;
    private long steps;
    private long lastStep = Long.MAX_VALUE;

    GroupSearch(Neighbourhood neighbourhood, Pace pace) {
        this.neighbourhood = neighbourhood;
        this.pace = pace;
        this.paceWithoutCrowds = pace;
    }

    /** The groups that have gained an edge after the stamp, or have one of these. A costly group cannot hide the cheaper ones. */
    List<Group> groups(long after, Set<Link.Ends> seeds) {
        Set<Link> crowds = new HashSet<>();
        for (long number : neighbourhood.read()) {
            Deque<Long> others = new ArrayDeque<>();
            neighbourhood.recentOf(number).forEach((other, link) -> {
                if (link.stamp() > after || seeds.contains(link.ends())) {
                    others.add(other);
                }
            });
            waiting.put(number, others);
            if (others.size() > CROWD) {
                crowdCallers.add(number);
                others.forEach(other -> crowds.add(link(number, other)));
            }
        }
        paceWithoutCrowds = pace.without(crowds);
        pace = pace.with(crowds);
        waiting.forEach((number, others) -> search(number, others, MAX_STEPS));
        long end = steps + MAX_STEPS;
        for (long share = FIRST_SHARE; wasCutShort() && steps < end; share *= 4) {
            for (var entry : waiting.entrySet()) {
                if (share == FIRST_SHARE || steps < end) {
                    lastStep = steps + share;
                    search(entry.getKey(), entry.getValue(), lastStep);
                }
            }
        }
        return groups;
    }

    /**
     * What a live scan would have found at each link that has come late, so that a file hides no group which was a ring
     * only for a time. The smallest groups come first, and each one's latest stage.
     *
     * @param wasLowered whether earlier calls have changed a group's dates, so that even its old links may have come late
     */
    static List<Group> stagesOf(
            List<Group> groups, Predicate<Group> wasLowered, Neighbourhood neighbourhood, Pace pace) {
        Stream<Link> late = groups.stream()
                .sorted(Comparator.comparingInt(group -> group.links().size()))
                .flatMap(group -> {
                    boolean hasOldOnes = wasLowered.test(group);
                    return group.surprise().sudden().reversed().stream()
                            .filter(link -> (hasOldOnes || link.stamp() != Link.OLD) && !link.arrivedAtOnce());
                })
                .distinct();
        Set<Group> stages = new LinkedHashSet<>();
        long stepsLeft = MAX_STEPS;
        for (Iterator<Link> links = late.iterator(); links.hasNext() && stepsLeft > 0; ) {
            Link link = links.next();
            GroupSearch search = new GroupSearch(neighbourhood.until(link.date()), pace);
            search.lastStep = stepsLeft;
            search.search(link.low(), new ArrayDeque<>(List.of(link.high())), stepsLeft);
            stages.addAll(search.groups);
            stepsLeft -= search.steps;
        }
        return List.copyOf(stages);
    }

    /** Whether some new edges were left unsearched. */
    boolean wasCutShort() {
        return waiting.entrySet().stream()
                .anyMatch(entry -> entry.getValue().stream()
                        .anyMatch(other -> !searched.contains(Link.Ends.of(entry.getKey(), other))));
    }

    private void search(long number, Deque<Long> others, long untilStep) {
        try {
            for (; !others.isEmpty() && steps < untilStep; others.remove()) {
                Link.Ends ends = Link.Ends.of(number, others.element());
                if (!searched.contains(ends)) {
                    Group group = around(number, others.element());
                    searched.add(ends);
                    if (!group.members().isEmpty()) {
                        groups.add(group);
                    }
                }
            }
        } catch (OutOfSteps e) {
            steps = lastStep;
        }
    }

    private void spend(long more) {
        steps += more;
        if (steps > lastStep) {
            throw new OutOfSteps();
        }
    }

    private Group around(long one, long other) {
        NavigableSet<Long> members = start(one, other);
        List<Link> covered = List.of();
        if (!members.isEmpty()) {
            peel(members, recentLinks(members));
            for (int round = 0; round < GROWTH_ROUNDS && grow(members); round++) {
                peel(members, recentLinks(members));
            }
            covered = recentLinks(members);
            while (members.size() > Ring.MAX_MEMBERS) {
                members.removeLast();
            }
            // This drops the friends and services that a ring's members have in common by chance.
            peel(members, judge(members).surprise().sudden());
        }
        Group group = judge(members);
        covered.forEach(link -> searched.add(link.ends()));
        return group;
    }

    /** The corners of the triangles on this edge, or none if they formed at a usual pace, as those of friends do. */
    private NavigableSet<Long> start(long one, long other) {
        NavigableSet<Long> members = shared(one, other);
        if (!members.isEmpty()) {
            List<Link> sides = new ArrayList<>(List.of(link(one, other)));
            members.forEach(third -> sides.addAll(List.of(link(one, third), link(other, third))));
            if (surpriseOf(sides).digits() < MIN_START_DIGITS) {
                return new TreeSet<>();
            }
            members.addAll(List.of(one, other));
        }
        return members;
    }

    /** Those who call crowds are judged against each other too, or a load of many such numbers would look sudden. */
    private Surprise surpriseOf(List<Link> links) {
        boolean hasCrowdCaller = links.stream()
                .anyMatch(link -> crowdCallers.contains(link.low()) || crowdCallers.contains(link.high()));
        return Surprise.of(links, hasCrowdCaller ? pace : paceWithoutCrowds);
    }

    private Link link(long one, long other) {
        return Objects.requireNonNull(neighbourhood.recentOf(one).get(other));
    }

    private Group judge(NavigableSet<Long> members) {
        spend((long) members.size() * members.size());
        List<Link> links = neighbourhood.linksAmong(members);
        return new Group(List.copyOf(members), links, surpriseOf(links));
    }

    private NavigableSet<Long> shared(long one, long other) {
        Set<Long> fewer = neighbourhood.recentOf(one).keySet();
        Set<Long> more = neighbourhood.recentOf(other).keySet();
        if (fewer.size() > more.size()) {
            return shared(other, one);
        }
        spend(fewer.size());
        return new TreeSet<>(fewer.stream().filter(more::contains).toList());
    }

    private boolean grow(NavigableSet<Long> members) {
        Map<Long, Integer> ties = new HashMap<>();
        for (long member : members) {
            spend(neighbourhood.recentOf(member).size());
            neighbourhood.recentOf(member).keySet().forEach(other -> ties.merge(other, 1, Integer::sum));
        }
        ties.values().removeIf(count -> count < tiesNeeded(members.size()));
        return members.addAll(ties.keySet());
    }

    /** Drops the member with the fewest of these links, again and again, until all who are left have enough. */
    private void peel(NavigableSet<Long> members, List<Link> links) {
        Map<Long, Set<Long>> ties = new TreeMap<>();
        members.forEach(member -> ties.put(member, new HashSet<>()));
        for (Link link : links) {
            ties.computeIfAbsent(link.low(), _ -> new HashSet<>()).add(link.high());
            ties.computeIfAbsent(link.high(), _ -> new HashSet<>()).add(link.low());
        }
        while (!ties.isEmpty()) {
            spend(ties.size());
            var loosest = Collections.min(
                    ties.entrySet(),
                    Comparator.comparingInt(member -> member.getValue().size()));
            if (loosest.getValue().size() >= tiesNeeded(ties.size() - 1)) {
                return;
            }
            long number = loosest.getKey();
            loosest.getValue()
                    .forEach(other -> ties.getOrDefault(other, new HashSet<>()).remove(number));
            ties.remove(number);
            members.remove(number);
        }
    }

    private List<Link> recentLinks(NavigableSet<Long> members) {
        spend((long) members.size() * members.size());
        List<Link> links = new ArrayList<>();
        for (long low : members) {
            for (long high : members.tailSet(low, false)) {
                if (neighbourhood.recentOf(low).containsKey(high)) {
                    links.add(link(low, high));
                }
            }
        }
        return links;
    }

    private static double tiesNeeded(int others) {
        return Math.max(2, MIN_SHARE * others);
    }
}
