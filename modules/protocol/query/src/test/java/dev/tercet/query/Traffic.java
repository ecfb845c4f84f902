package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.model.Credits;
import dev.tercet.model.Numbers;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Made-up credits, the same whenever they are asked for, and the answers to them worked out the slow way. */
final class Traffic {
    static final int SHARES = 6;
    static final List<Long> NUMBERS = LongStream.range(0, 90)
            .map(i -> (1 + i % 4) * 1_000_000 + i)
            .boxed()
            .toList();

    private final long seed;
    private final long firstEpoch;
    private final TreeMap<Long, long[][]> totals = new TreeMap<>();

    Traffic(long seed, long firstEpoch) {
        this.seed = seed;
        this.firstEpoch = firstEpoch;
        totals.put(firstEpoch, new long[NUMBERS.size() + 1][2]);
    }

    /** One of the {@link #SHARES} that an epoch's credits come in. */
    Credits credits(long epoch, int share) {
        SplittableRandom random = new SplittableRandom(Numbers.hash(epoch * SHARES + share, seed));
        if (epoch <= firstEpoch || epoch % 7 == 0 || random.nextBoolean()) {
            return new Credits(0, 0, 0, new long[0], new long[0], new int[0]);
        }
        long[] subscribers = random.ints(6, 0, NUMBERS.size())
                .distinct()
                .mapToLong(NUMBERS::get)
                .toArray();
        int size = subscribers.length;
        return new Credits(
                random.nextInt(9),
                1 + random.nextInt(9),
                size,
                subscribers,
                random.longs(size, 0, 4).toArray(),
                random.ints(size, 0, 3).toArray());
    }

    /** The triangles and the contacts of a subscriber, or of the whole graph for 0. */
    List<Long> counts(long number, long epoch) {
        int index = number == 0 ? NUMBERS.size() : NUMBERS.indexOf(number);
        long[] counts = index < 0 ? new long[2] : totalsAt(epoch)[index];
        return List.of(counts[0], counts[1]);
    }

    List<Answers.Surge> surges(long since, long through, int limit) {
        return NUMBERS.stream()
                .sorted()
                .map(number -> new Answers.Surge(
                        number,
                        counts(number, through).getFirst()
                                - counts(number, since).getFirst()))
                .filter(surge -> surge.closed() > 0)
                .sorted(Comparator.comparingLong(surge -> -surge.closed()))
                .limit(limit)
                .toList();
    }

    private long[][] totalsAt(long epoch) {
        for (long next = totals.lastKey() + 1; next <= epoch; next++) {
            long[][] sums =
                    Arrays.stream(totals.get(next - 1)).map(long[]::clone).toArray(long[][]::new);
            for (int share = 0; share < SHARES; share++) {
                Credits credits = credits(next, share);
                sums[NUMBERS.size()][0] += credits.triangles();
                sums[NUMBERS.size()][1] += credits.edges();
                for (int row = 0; row < credits.size(); row++) {
                    sums[NUMBERS.indexOf(credits.subscribers()[row])][0] += credits.closed()[row];
                    sums[NUMBERS.indexOf(credits.subscribers()[row])][1] += credits.contacts()[row];
                }
            }
            totals.put(next, sums);
        }
        return totals.get(Math.max(epoch, firstEpoch));
    }
}
