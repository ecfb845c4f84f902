package dev.tercet.slice;

import dev.tercet.membership.ClusterRecord;
import dev.tercet.membership.Membership;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import dev.tercet.route.FeedId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds first-seen logs from which a slice can get its next epochs without the lanes. Sifting first sights again
 * changes nothing, so any holder's log will do, of any generation.
 */
final class Archives {
    private final Membership membership;
    private final Part part;
    private final int slices;
    private final long held;

    Archives(Membership membership, Part part, int slices, long held) {
        this.membership = membership;
        this.part = part;
        this.slices = slices;
        this.held = held;
    }

    /** The feeds to read, each with its classes, all reaching the epoch; empty if some class is not to be had. */
    Map<FeedId, Long> reaching(long needed) {
        Map<FeedId, Long> feeds = new LinkedHashMap<>();
        if (reaches(part, needed)) {
            feeds.put(FeedId.firstSeen(part), held);
            return feeds;
        }
        ClusterRecord record = membership.record();
        List<Integer> nearestFirst = IntStream.range(0, record.sites())
                .boxed()
                .sorted(Comparator.comparingDouble(site -> record.topology().roundTripMs(part.site(), site)))
                .toList();
        long missing = held;
        for (int site : nearestFirst) {
            for (Generation generation : record.generations()) {
                long classes = generation.plan().held().get(site) & missing;
                // Sites that are split into as many slices are split alike.
                boolean isAlike = generation.parts(site) == slices;
                List<Part> parts = generation.allParts().stream()
                        .filter(other -> other.site() == site && (!isAlike || other.index() == part.index()))
                        .toList();
                if (classes != 0 && !parts.isEmpty() && parts.stream().allMatch(other -> reaches(other, needed))) {
                    parts.forEach(other -> feeds.put(FeedId.firstSeen(other), classes));
                    missing &= ~classes;
                }
            }
        }
        return missing == 0 ? feeds : Map.of();
    }

    boolean reaches(Part other, long epoch) {
        return membership.slices(other).stream()
                .anyMatch(twin -> twin.report().sifted() >= epoch
                        && !(other.equals(part) && twin.node().equals(membership.self())));
    }
}
