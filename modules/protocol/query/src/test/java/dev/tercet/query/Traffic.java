package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.model.Credits;
import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Made-up credits, the same whenever they are asked for, and the answers to them worked out the slow way. A third of the
 * subscribers at a time lose all that they have, and stay away for long enough to leave their tallies.
 */
final class Traffic {
    static final int SHARES = 6;
    static final List<Long> NUMBERS = LongStream.range(0, 90)
            .map(i -> (1 + i % 4) * 1_000_000 + i)
            .boxed()
            .toList();

    private static final int AWAY_EPOCHS = 40 * Rig.HISTORY_S;
    private static final int TRIANGLES = 0;
    private static final int CONTACTS = 1;
    private static final int CLOSED = 2;

    private final long seed;
    private final long firstEpoch;
    private final TreeMap<Long, long[][]> totals = new TreeMap<>();

    Traffic(long seed, long firstEpoch) {
        this.seed = seed;
        this.firstEpoch = firstEpoch;
        totals.put(firstEpoch, new long[NUMBERS.size() + 1][3]);
    }

    /** One of the {@link #SHARES} that an epoch's credits come in. */
    Credits arrivals(long epoch, int share) {
        SplittableRandom random = new SplittableRandom(Numbers.hash(epoch * SHARES + share, seed));
        if (epoch <= firstEpoch || epoch % 7 == 0 || random.nextBoolean()) {
            return Credits.NONE;
        }
        long[] subscribers = random.ints(6, 0, NUMBERS.size())
                .distinct()
                .filter(index -> !isAway(index, epoch))
                .mapToLong(NUMBERS::get)
                .toArray();
        int size = subscribers.length;
        return Credits.of(
                random.nextInt(9),
                1 + random.nextInt(9),
                subscribers,
                random.longs(size, 0, 4).toArray(),
                random.ints(size, 0, 3).toArray());
    }

    Credits departures(long epoch, int share) {
        if (epoch <= firstEpoch || share != 0 || (epoch - firstEpoch) % AWAY_EPOCHS != 0) {
            return Credits.NONE;
        }
        long[][] before = totalsAt(epoch - 1);
        int[] leaving = IntStream.range(0, NUMBERS.size())
                .filter(index -> isAway(index, epoch))
                .toArray();
        return Credits.of(
                -before[NUMBERS.size()][TRIANGLES] / 3,
                -before[NUMBERS.size()][CONTACTS] / 3,
                Arrays.stream(leaving).mapToLong(NUMBERS::get).toArray(),
                Arrays.stream(leaving).mapToLong(i -> -before[i][TRIANGLES]).toArray(),
                Arrays.stream(leaving).map(i -> (int) -before[i][CONTACTS]).toArray());
    }

    /** The triangles and the contacts of a subscriber, or of the whole graph for 0. */
    List<Long> counts(long number, long epoch) {
        int index = number == 0 ? NUMBERS.size() : NUMBERS.indexOf(number);
        long[] counts = index < 0 ? new long[2] : totalsAt(epoch)[index];
        return List.of(counts[TRIANGLES], counts[CONTACTS]);
    }

    List<Answers.Surge> surges(long since, long through, int limit) {
        return IntStream.range(0, NUMBERS.size())
                .mapToObj(i ->
                        new Answers.Surge(NUMBERS.get(i), totalsAt(through)[i][CLOSED] - totalsAt(since)[i][CLOSED]))
                .filter(surge -> surge.closed() > 0)
                .sorted(Comparator.<Answers.Surge>comparingLong(surge -> -surge.closed())
                        .thenComparingLong(Answers.Surge::subscriber))
                .limit(limit)
                .toList();
    }

    private boolean isAway(int index, long epoch) {
        long turn = (epoch - firstEpoch) / AWAY_EPOCHS;
        return turn > 0 && turn % 3 == index % 3;
    }

    private long[][] totalsAt(long epoch) {
        for (long next = totals.lastKey() + 1; next <= epoch; next++) {
            long[][] sums =
                    Arrays.stream(totals.get(next - 1)).map(long[]::clone).toArray(long[][]::new);
            for (int share = 0; share < SHARES; share++) {
                add(departures(next, share), sums);
                add(arrivals(next, share), sums);
            }
            totals.put(next, sums);
        }
        return totals.get(Math.max(epoch, firstEpoch));
    }

    private static void add(Credits credits, long[][] sums) {
        sums[NUMBERS.size()][TRIANGLES] += credits.triangles();
        sums[NUMBERS.size()][CONTACTS] += credits.edges();
        credits.forEach((subscriber, triangles, contacts) -> {
            long[] sum = sums[NUMBERS.indexOf(subscriber)];
            sum[TRIANGLES] += triangles;
            sum[CONTACTS] += contacts;
            sum[CLOSED] += Math.max(0, triangles);
        });
    }
}
