package dev.tercet.alerts;

import dev.tercet.api.Answers;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ranks those who surged against their own past. A hub closes many triangles in every window, and so is no suspect. Nor
 * is somebody in an old circle, who closes several with one new contact. A ring's member gains both at once.
 */
record Suspects(Graph graph, AlertTuning tuning, int windowS, Detector.Offload offload) {
    /** The least growth that is expected of anybody in a window, so that a quiet network does not divide by zero. */
    private static final double MIN_GROWTH = 1e-3;

    /** @param lookAlikes null unless the network is growing fast */
    record Found(
            List<Answers.Subscriber> suspects, @Nullable LookAlikes lookAlikes) {}

    private record Suspect(Answers.Subscriber counts, double lead) {}

    /**
     * All watched numbers that have closed a triangle, and then those others who are furthest ahead. While the network grows
     * fast everybody is, so those with the fewest {@link LookAlikes} follow.
     *
     * @param redated the watched numbers that count as such, because a side of a triangle has got an earlier date
     */
    Found at(long stamp, Inflow inflow, Set<Long> leftOut, Set<Long> watched, Set<Long> redated) {
        long windowStart = stamp - windowS * 1000L;
        List<Answers.Surge> top = graph.surges(stamp, windowS, tuning.surgers);
        // Most who surge close one triangle, which says too little to be worth a look-up.
        List<Answers.Surge> surges = withRedated(withWatched(top, watched, stamp), redated)
                .filter(surge -> surge.closed() > 1 || watched.contains(surge.subscriber()))
                .filter(surge -> !leftOut.contains(surge.subscriber()))
                .toList();
        List<Long> numbers = surges.stream().map(Answers.Surge::subscriber).toList();
        boolean isLate = graph.isLongAgo(stamp);
        List<Answers.Subscriber> now = isLate ? graph.latestCounts(numbers) : graph.counts(stamp, numbers);
        List<Answers.Subscriber> before = isLate ? guessedBefore(surges, now) : graph.counts(windowStart, numbers);
        double growth = Math.max(MIN_GROWTH, inflow.share(windowStart + 1, stamp));
        long room = tuning.suspects + numbers.stream().filter(watched::contains).count();
        List<Answers.Subscriber> ahead = offload.run(() -> IntStream.range(0, numbers.size())
                .filter(i -> now.get(i).contacts() <= tuning.hubContacts)
                .mapToObj(i -> new Suspect(
                        now.get(i),
                        watched.contains(numbers.get(i))
                                ? Double.MAX_VALUE
                                : lead(surges.get(i).closed(), before.get(i), now.get(i), growth)))
                .sorted(Comparator.comparingDouble(Suspect::lead).reversed())
                .limit(room)
                .map(Suspect::counts)
                .toList());
        if (ahead.isEmpty() || !LookAlikes.areNeeded(inflow, stamp)) {
            return new Found(ahead, null);
        }
        long leastListed = top.size() < tuning.surgers ? 2 : top.getLast().closed();
        return offload.run(() -> {
            List<Answers.Subscriber> surged = now.stream()
                    .filter(one -> one.contacts() <= tuning.hubContacts)
                    .toList();
            LookAlikes lookAlikes = new LookAlikes(surged, leastListed);
            return new Found(
                    Stream.concat(ahead.stream(), lookAlikes.rarest(surged, tuning.suspects / 2).stream())
                            .distinct()
                            .toList(),
                    lookAlikes);
        });
    }

    /** On a busy network, a watched number that closes a few triangles is not among those who closed the most. */
    private List<Answers.Surge> withWatched(List<Answers.Surge> top, Set<Long> watched, long stamp) {
        if (top.size() < tuning.surgers || watched.isEmpty()) {
            return top;
        }
        Set<Long> others = new TreeSet<>(watched);
        top.forEach(surge -> others.remove(surge.subscriber()));
        return Stream.concat(top.stream(), graph.surgesOf(stamp, windowS, List.copyOf(others)).stream())
                .toList();
    }

    private static Stream<Answers.Surge> withRedated(List<Answers.Surge> surges, Set<Long> redated) {
        Set<Long> others = new TreeSet<>(redated);
        surges.forEach(surge -> others.remove(surge.subscriber()));
        return Stream.concat(surges.stream(), others.stream().map(number -> new Answers.Surge(number, 0)));
    }

    /** Past counts serve only to rank the suspects. A late scan that read them would fall ever further behind. */
    private static List<Answers.Subscriber> guessedBefore(List<Answers.Surge> surges, List<Answers.Subscriber> now) {
        return IntStream.range(0, now.size())
                .mapToObj(i -> new Answers.Subscriber(
                        now.get(i).subscriber(),
                        Math.max(0, now.get(i).triangles() - surges.get(i).closed()),
                        now.get(i).contacts(),
                        0))
                .toList();
    }

    /** Triangles grow three times as fast as edges, since any of their three edges may be the last. */
    private static double lead(long closed, Answers.Subscriber before, Answers.Subscriber now, double growth) {
        return excess(closed, 3 * growth * (before.triangles() + 1))
                + excess(now.contacts() - before.contacts(), growth * (before.contacts() + 1));
    }

    /** The log-likelihood ratio of a Poisson count against what was expected. */
    private static double excess(long count, double expected) {
        return count <= expected ? 0 : count * StrictMath.log(count / expected) - count + expected;
    }
}
