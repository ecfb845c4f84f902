package dev.tercet.alerts;

import dev.tercet.model.Dates;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Whether a group's members had met before it formed. Colleagues, classmates and the guests of one host have friends in
 * common, while the numbers of a ring have no more than chance gives them.
 *
 * @param friends each number that several members had called over a day earlier, with those members
 * @param oldLinks how many such links the members have in all
 */
record Acquaintance(Group group, Map<Long, List<Long>> friends, long oldLinks) {
    /** Of the friends that are taken to tell something, this share may be chance. */
    private static final double FALSE_SHARE = 0.05;

    private record Friend(List<Long> members, double expected) {}

    /** All members must have been read. */
    static Acquaintance of(Group group, Neighbourhood neighbourhood) {
        Link start = group.surprise().sudden().getFirst();
        Map<Long, List<Long>> friends = new TreeMap<>();
        long oldLinks = 0;
        for (long member : group.members()) {
            for (Link link : neighbourhood.linksOf(member)) {
                if (isOld(link, start)) {
                    friends.computeIfAbsent(link.otherThan(member), _ -> new ArrayList<>())
                            .add(member);
                    oldLinks++;
                }
            }
        }
        friends.values().removeIf(members -> members.size() < 2);
        return new Acquaintance(group, friends, oldLinks);
    }

    /**
     * Whether at most half of the members knew another, or shared a friend with one. In a small network anybody may
     * share one, so friends count only as far as there are more than chance explains, by Benjamini and Hochberg's rule.
     *
     * @param contacts of those friends who are no hubs
     * @param edges in the whole network
     */
    boolean areStrangers(Map<Long, Long> contacts, long edges) {
        List<Friend> rarestFirst = friends.entrySet().stream()
                .filter(friend -> contacts.containsKey(friend.getKey()))
                .map(friend -> new Friend(
                        friend.getValue(),
                        expected(friend.getValue().size(), contacts.getOrDefault(friend.getKey(), 0L), edges)))
                .sorted(Comparator.comparingDouble(Friend::expected))
                .toList();
        int telling = rarestFirst.size();
        while (telling > 0 && rarestFirst.get(telling - 1).expected > FALSE_SHARE * telling) {
            telling--;
        }
        Link start = group.surprise().sudden().getFirst();
        long acquainted = Stream.concat(
                        rarestFirst.stream().limit(telling).flatMap(friend -> friend.members.stream()),
                        group.links().stream()
                                .filter(link -> isOld(link, start))
                                .flatMap(link -> Stream.of(link.low(), link.high())))
                .distinct()
                .count();
        return 2 * acquainted <= group.members().size();
    }

    private static boolean isOld(Link link, Link start) {
        return link.date() < start.date() - Dates.DAY || !Dates.isLive(link.date());
    }

    /** How many numbers with so many contacts would know so many members, if links were dealt at random. */
    private double expected(int members, long contacts, long edges) {
        double each = (double) contacts * oldLinks / (2 * Math.max(1, edges));
        double expected = (double) oldLinks;
        for (int known = 2; known <= members; known++) {
            expected *= each / known;
        }
        return expected;
    }
}
