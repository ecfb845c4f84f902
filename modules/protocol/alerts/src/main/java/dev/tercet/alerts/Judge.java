package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says which of one scan's groups are rings. A {@link Group} must be sudden, tightly knit and whole, and have no {@link
 * Acquaintance}. Its score is its {@link Surprise}, less what chance gives in a network of this size.
 */
record Judge(
        Detector.Offload offload,
        Reading reading,
        Neighbourhood neighbourhood,
        Pace pace,
        long windowStart,
        long stamp) {
    /** Such a group has one chance in a thousand to appear anywhere by coincidence. */
    static final double MIN_SCORE = 3;

    /** It explains why a group that is no ring by itself was raised. */
    static final String WATCHED = " A member is on the watch-list.";

    /** About this many edges of a network make one group in which a coincidence could happen just now. */
    private static final int EDGES_PER_CHANCE = 10_000;

    /** @param clues learn which groups can rest */
    List<Ring> rings(List<Group> groups, Set<Long> watched, Clues clues) {
        List<Group> sudden =
                offload.run(() -> groups.stream().filter(this::canBeJudged).toList());
        List<Group> stages =
                offload.run(() -> GroupSearch.stagesOf(sudden, clues::wasLowered, neighbourhood, pace).stream()
                        .filter(stage -> canBeJudged(stage) && stage.isKnitEnough())
                        .toList());
        reading.sample(offload.run(() -> toSample(Stream.concat(sudden.stream(), stages.stream())
                .filter(group -> group.isKnitEnough() || group.hasAnyOf(watched)))));
        List<Acquaintance> pasts = offload.run(() -> {
            sudden.forEach(group -> clues.rest(group, !group.isWhole(neighbourhood), windowStart, stamp));
            return Stream.concat(
                            sudden.stream().filter(group -> standsOut(group, neighbourhood)),
                            stages.stream().filter(stage -> standsOut(stage, neighbourhood.until(stage.lastDate()))))
                    .map(group -> Acquaintance.of(group, neighbourhood))
                    .toList();
        });
        Map<Long, Long> contacts = reading.contactsOfFriends(pasts);
        return offload.run(() -> {
            Set<Group> ofStrangers = pasts.stream()
                    .filter(past -> past.areStrangers(contacts, pace.inflow().size()))
                    .map(Acquaintance::group)
                    .collect(Collectors.toSet());
            List<Ring> rings = sudden.stream()
                    .filter(group -> group.hasAnyOf(watched) || ofStrangers.contains(group))
                    .map(group -> ringOf(group, watched))
                    .collect(Collectors.toCollection(ArrayList::new));
            for (Group stage : stages) {
                if (ofStrangers.contains(stage)
                        && rings.stream().noneMatch(ring -> ring.members().containsAll(stage.members()))) {
                    rings.add(ringOf(stage, watched));
                }
            }
            rings.sort(Comparator.comparingDouble(Ring::score).reversed());
            return rings;
        });
    }

    private boolean canBeJudged(Group group) {
        return group.isMostlySudden() && neighbourhood.read().containsAll(group.members());
    }

    private boolean standsOut(Group group, Neighbourhood around) {
        return group.isWhole(around) && score(group) >= MIN_SCORE + group.choice(around);
    }

    /** Their members, and the others that were read and are tied to those. */
    private List<Long> toSample(Stream<Group> groups) {
        return groups.flatMap(group -> group.members().stream())
                .distinct()
                .flatMap(member -> Stream.concat(Stream.of(member), neighbourhood.recentOf(member).keySet().stream()))
                .filter(neighbourhood.read()::contains)
                .distinct()
                .toList();
    }

    private Ring ringOf(Group group, Set<Long> watched) {
        return new Ring(
                group.members(),
                group.links(),
                neighbourhood.linksOutOf(group.members()),
                group.surprise().sudden().stream()
                        .mapToLong(Link::stamp)
                        .filter(known -> known != Link.OLD)
                        .max()
                        .orElse(stamp),
                Math.round(10 * Math.max(score(group), MIN_SCORE)) / 10.0,
                group.closed(),
                group.reason(neighbourhood, pace) + (group.hasAnyOf(watched) ? WATCHED : ""));
    }

    private double score(Group group) {
        return group.surprise().digits()
                - StrictMath.log10(Math.max(1_000, (double) pace.inflow().size() / EDGES_PER_CHANCE));
    }
}
