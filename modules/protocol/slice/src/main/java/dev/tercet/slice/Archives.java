package dev.tercet.slice;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.SliceReport;
import dev.tercet.feed.FeedId;
import dev.tercet.model.Generation;
import dev.tercet.model.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Finds the other first-seen logs that hold a slice's edges. Sifting first sights again changes nothing, so any holder's
 * log will do, of any generation.
 */
final class Archives {
    /** Parts of one site and generation whose logs, together, have all of the slice's edges in these classes. */
    record Holder(int site, List<Part> parts, long classes) {}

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

    /** The slice's own part first, and then the nearest. */
    List<Holder> holders() {
        ClusterRecord record = membership.state().record();
        List<Holder> holders = new ArrayList<>(List.of(new Holder(part.site(), List.of(part), held)));
        List<Integer> nearestFirst = IntStream.range(0, record.sites())
                .boxed()
                .sorted(Comparator.comparingDouble(site -> record.topology().roundTripMs(part.site(), site)))
                .toList();
        for (int site : nearestFirst) {
            for (Generation generation : record.generations()) {
                // Sites that are split into as many slices are split alike.
                boolean isAlike = generation.parts(site) == slices;
                List<Part> parts = generation.allParts().stream()
                        .filter(other -> other.site() == site && (!isAlike || other.index() == part.index()))
                        .toList();
                if (!parts.isEmpty() && !parts.contains(part)) {
                    holders.add(new Holder(site, parts, generation.plan().held().get(site) & held));
                }
            }
        }
        return holders;
    }

    /**
     * The feeds to read, each with its classes, all reaching the epoch; empty if some class is not to be had. Logs with
     * gaps are the last resort, since a reader may have to wait there for the repair.
     */
    Map<FeedId, Long> reaching(long epoch) {
        Map<FeedId, Long> feeds = new LinkedHashMap<>();
        long missing = choose(feeds, held, other -> reaches(other, epoch, SliceReport::durable));
        return choose(feeds, missing, other -> reaches(other, epoch)) == 0 ? feeds : Map.of();
    }

    boolean reaches(Part other, long epoch) {
        return reaches(other, epoch, SliceReport::deduplicated);
    }

    /** Whether each of the slice's classes has a verified copy through the epoch at some other site. */
    boolean isVerifiedElsewhere(long epoch) {
        long missing = held;
        for (Holder holder : holders()) {
            if (holder.site != part.site()
                    && holder.parts.stream()
                            .allMatch(other -> membership.peers().hasVerifiedCopy(other, epoch))) {
                missing &= ~holder.classes;
            }
        }
        return missing == 0;
    }

    /** Adds feeds for the wanted classes, and returns those classes that no usable holder has. */
    private long choose(Map<FeedId, Long> feeds, long wanted, Predicate<Part> isUsable) {
        long missing = wanted;
        for (Holder holder : holders()) {
            long classes = holder.classes & missing;
            if (classes != 0 && holder.parts.stream().allMatch(isUsable)) {
                holder.parts.forEach(other -> feeds.put(FeedId.firstSeen(other), classes));
                missing &= ~classes;
            }
        }
        return missing;
    }

    private boolean reaches(Part other, long epoch, ToLongFunction<SliceReport> extent) {
        return membership.peers().slices(other).stream()
                .anyMatch(replica -> extent.applyAsLong(replica.report()) >= epoch
                        && !(other.equals(part)
                                && replica.node().equals(membership.state().self())));
    }
}
