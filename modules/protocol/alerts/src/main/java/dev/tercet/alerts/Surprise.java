package dev.tercet.alerts;

import dev.tercet.graph.Clue;
import dev.tercet.model.Dates;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * How unlikely it is that a group's edges came as close together as they did.
 *
 * <p>In a household or a circle of friends, edges are taken to arrive independently, at the pace of the whole network. Of
 * m such edges, k fall into a span that holds a share q of the network's edges with a probability of about
 * C(m, k) k q^(k - 1). Each burst is judged so, and a ring that was built in stages adds its bursts up.
 *
 * @param digits minus the decimal logarithm of that probability
 * @param bursts those that count, each oldest first
 */
record Surprise(double digits, List<List<Link>> bursts) {
    /** A pause this long ends a burst. All of them are tried, because rings are built at any speed. */
    private static final long[] PAUSES_MILLIS = {1_000, 4_000, 15_000, 60_000, 240_000, 3_600_000, 86_400_000};

    /** People who have just met call each other sooner than chance says, so no span counts as rarer than these allow. */
    private static final double MIN_SHARE = 1e-3;

    private static final double MIN_SHARE_PER_MILLI =
            1.0 / Duration.ofDays(Clue.TURNOVER_DAYS).toMillis();
    private static final long MINUTE_MILLIS = 60_000;

    private static final Comparator<Link> EARLIEST_FIRST = Comparator.comparingLong(Link::calledAt)
            .thenComparingLong(Link::low)
            .thenComparingLong(Link::high);

    static Surprise of(List<Link> links, Pace pace) {
        List<Link> dated = links.stream()
                .filter(link -> Dates.isLive(link.date()))
                .sorted(EARLIEST_FIRST)
                .toList();
        Surprise best = new Surprise(0, List.of());
        for (long pauseMillis : PAUSES_MILLIS) {
            Surprise found = of(split(dated, pauseMillis), links.size(), pace);
            best = found.digits > best.digits ? found : best;
        }
        return best;
    }

    /** The edges of all bursts, oldest first. */
    List<Link> sudden() {
        return bursts.stream().flatMap(List::stream).sorted(EARLIEST_FIRST).toList();
    }

    private static Surprise of(List<List<Link>> bursts, int links, Pace pace) {
        double digits = 0;
        int left = links;
        List<List<Link>> counted = new ArrayList<>();
        for (List<Link> burst : bursts) {
            int size = burst.size();
            long millis = burst.getLast().minute() - burst.getFirst().minute();
            double share = Math.max(pace.explaining(burst), Math.max(MIN_SHARE, MIN_SHARE_PER_MILLI * millis));
            double gain = -(size - 1) * StrictMath.log10(share) - StrictMath.log10(size) - logChoose(left, size);
            if (gain > 0) {
                digits += gain;
                left -= size;
                counted.add(burst);
            }
        }
        return new Surprise(digits, counted);
    }

    /** Largest first. */
    private static List<List<Link>> split(List<Link> dated, long pauseMillis) {
        List<List<Link>> bursts = new ArrayList<>();
        int start = 0;
        // Long pauses go by the minute, so that they are the same for calls that came late.
        ToLongFunction<Link> time = pauseMillis < MINUTE_MILLIS ? Link::calledAt : Link::minute;
        for (int end = 1; end <= dated.size(); end++) {
            if (end == dated.size()
                    || time.applyAsLong(dated.get(end)) - time.applyAsLong(dated.get(end - 1)) > pauseMillis) {
                bursts.add(dated.subList(start, end));
                start = end;
            }
        }
        bursts.sort(Comparator.comparingInt(burst -> -burst.size()));
        return bursts;
    }

    private static double logChoose(int all, int some) {
        double sum = 0;
        for (int i = 1; i <= Math.min(some, all - some); i++) {
            sum += StrictMath.log10((all - i + 1.0) / i);
        }
        return sum;
    }
}
