package dev.tercet.cluster;

import dev.tercet.platform.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The links that some feed, at either end, has lately found too slow. Otherwise each stage of the data's path would
 * find that out for itself, one after the other, and T would wait for them all.
 */
public final class SlowLinks {
    /** A complaint is repeated with every report, so one that is no longer heard has been withdrawn. */
    private static final long HEARSAY_MILLIS = 3_000;

    private final Scheduler scheduler;
    private final long[] ownUntilMillis;
    private final long[][] heardUntilMillis;

    SlowLinks(Scheduler scheduler, int sites) {
        this.scheduler = scheduler;
        ownUntilMillis = new long[sites];
        heardUntilMillis = new long[sites][sites];
        Arrays.fill(ownUntilMillis, Long.MIN_VALUE);
        Stream.of(heardUntilMillis).forEach(row -> Arrays.fill(row, Long.MIN_VALUE));
    }

    public void complain(int toSite, long forMillis) {
        ownUntilMillis[toSite] = Math.max(ownUntilMillis[toSite], scheduler.monotonicMillis() + forMillis);
    }

    public boolean isSlow(int one, int other) {
        return Math.max(heardUntilMillis[one][other], heardUntilMillis[other][one]) > scheduler.monotonicMillis();
    }

    List<Integer> complaints() {
        return IntStream.range(0, ownUntilMillis.length)
                .filter(site -> ownUntilMillis[site] > scheduler.monotonicMillis())
                .boxed()
                .toList();
    }

    void hear(int fromSite, List<Integer> complaints) {
        complaints.forEach(site -> heardUntilMillis[fromSite][site] = scheduler.monotonicMillis() + HEARSAY_MILLIS);
    }
}
