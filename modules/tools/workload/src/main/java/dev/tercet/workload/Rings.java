package dev.tercet.workload;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Plants a clique of 12 to 16 new subscribers from three homes every 20 seconds. Its edges arrive within two seconds,
 * dealt out among all sites. They take only odd places in a site's stream; the even ones are left for {@link Hubs}.
 */
final class Rings {
    /** The first of a home's extra subscribers that rings may use. The earlier ones are hubs. */
    private static final int FIRST_EXTRA = Hubs.HUBS;

    private static final int MIN_MEMBERS = 12;
    private static final int MAX_MEMBERS = 16;
    private static final int MAX_EDGES = MAX_MEMBERS * (MAX_MEMBERS - 1) / 2;
    private static final int HOMES = 3;
    private static final int EVERY_S = 20;
    private static final int SPAN_S = 2;

    private final Spec spec;
    private final Society society;
    private final int sites;
    private final long spanRecords;
    private final long everyRecords;

    Rings(Spec spec, Society society) {
        this.spec = spec;
        this.society = society;
        sites = spec.sites().size();
        double total = spec.sites().stream().mapToDouble(Spec.Site::weight).sum();
        double lightest =
                spec.sites().stream().mapToDouble(Spec.Site::weight).min().orElseThrow();
        long roomAtEverySite = (long) (4 * edgesPerSite() * total / lightest);
        spanRecords = Math.max(SPAN_S * spec.paceRecordsPerS(), roomAtEverySite);
        everyRecords = spanRecords * EVERY_S / SPAN_S;
    }

    Workload.Ring ring(long index) {
        long roll = Dice.roll(Dice.key(spec.seed(), "rings"), index);
        List<Long> members = IntStream.range(0, MIN_MEMBERS + (int) Dice.below(roll, MAX_MEMBERS - MIN_MEMBERS + 1))
                .mapToObj(member -> society.extra(
                        (int) ((index + member % HOMES) % sites), FIRST_EXTRA + index * MAX_MEMBERS + member))
                .sorted()
                .toList();
        return new Workload.Ring(members, start(index), start(index) + spanRecords);
    }

    List<Workload.Ring> within(long fromRecord, long untilRecord) {
        return LongStream.rangeClosed(fromRecord / everyRecords, untilRecord / everyRecords)
                .mapToObj(this::ring)
                .filter(ring -> ring.fromRecord() >= fromRecord && ring.untilRecord() <= untilRecord)
                .toList();
    }

    void plant(int site, long firstRecord, long[] ends) {
        long untilRecord = firstRecord + ends.length / 2;
        long index = firstRecord / (spec.partOf(site, everyRecords) + 1);
        for (; spec.partOf(site, start(index)) < untilRecord; index++) {
            if (spec.partOf(site, start(index) + spanRecords) > firstRecord) {
                plant(ring(index), site, firstRecord, ends);
            }
        }
    }

    private void plant(Workload.Ring ring, int site, long firstRecord, long[] ends) {
        long start = spec.partOf(site, ring.fromRecord());
        long stride = spec.partOf(site, spanRecords) / (edgesPerSite() + 1);
        int edge = 0;
        for (int a = 0; a < ring.members().size(); a++) {
            for (int b = 0; b < a; b++, edge++) {
                long at = 2 * ((start + edge / sites * stride | 1) - firstRecord);
                if (edge % sites == site && at >= 0 && at < ends.length) {
                    ends[(int) at] = ring.members().get(a);
                    ends[(int) at + 1] = ring.members().get(b);
                }
            }
        }
    }

    /** The first ring comes early, so that even a short run has one. */
    private long start(long index) {
        return index * everyRecords + 2 * spanRecords;
    }

    private int edgesPerSite() {
        return Math.ceilDiv(MAX_EDGES, sites);
    }
}
