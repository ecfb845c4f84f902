package dev.tercet.ingest;

import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Regions;
import dev.tercet.platform.Scheduler;
import java.util.Arrays;

/** How many edges of each class a lane has lately taken, for the planner. */
final class TrafficMix {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Scheduler scheduler;
    private final long halfLifeMillis;
    private final long[] edgesByClass;
    private long sinceMillis;

    TrafficMix(Scheduler scheduler, long halfLifeMillis, int regions) {
        this.halfLifeMillis = halfLifeMillis;
        this.scheduler = scheduler;
        edgesByClass = new long[Regions.classes(regions)];
        sinceMillis = scheduler.monotonicMillis();
    }

    void add(byte[] edges) {
        long ageMillis = scheduler.monotonicMillis() - sinceMillis;
        if (ageMillis > 2 * halfLifeMillis) {
            Arrays.setAll(edgesByClass, edgeClass -> edgesByClass[edgeClass] / 2);
            sinceMillis += ageMillis / 2;
        }
        EdgeCodec.countByClass(edges, edgesByClass);
    }

    /** It is a rate, because lanes have been with their leaders for different times. */
    long[] perHour() {
        double hours = Math.max(1_000.0, scheduler.monotonicMillis() - sinceMillis) / HOUR_MILLIS;
        return Arrays.stream(edgesByClass)
                .map(edges -> Math.round(edges / hours))
                .toArray();
    }
}
