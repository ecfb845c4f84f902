package dev.tercet.checker;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The recount follows the pace of expiry that the cluster publishes, so the load must explain that pace. The limits
 * are those of docs/dev/recounting.md, with the whole graph in place of the edges that are due.
 */
final class PaceChecks {
    private static final long UNPACED_EDGES = 1_000_000;
    private static final long UNPACED_CONTACTS = 131_072;

    /** A pace takes three times the work, or under four times if it has been slowed. The estimate may be double. */
    private static final int TIMES_THE_WORK = 8;

    /** A hub gets a lap for twice as many, unless the pace has been slowed. */
    private static final long CONTACTS_PER_LAP = 32_768;

    private static final long LEAST_LAP_MS = 5_000;
    private static final long EDGES_PER_LAP_MS = 250;

    private record Size(long edges, long hubContacts) {}

    private final Timetable timetable;
    private final long beganMs;

    /** The largest that the graph has been up to each stamp. */
    private final NavigableMap<Long, Size> sizes = new TreeMap<>();

    /** @param beganMs when the first record was sent */
    PaceChecks(Timetable timetable, long beganMs) {
        this.timetable = timetable;
        this.beganMs = beganMs;
    }

    void note(long stamp, Recount recount) {
        long contacts = IntStream.range(0, Traffic.HUBS)
                .mapToLong(recount::contactsOf)
                .max()
                .orElseThrow();
        note(stamp, recount.edges(), contacts);
    }

    /** Stamps must rise. */
    void note(long stamp, long edges, long hubContacts) {
        Size before = largestBy(stamp);
        sizes.put(stamp, new Size(Math.max(before.edges, edges), Math.max(before.hubContacts, hubContacts)));
    }

    /** Only what came before a pace can explain it, since a slow pace makes the graph grow. */
    void run(Verdict verdict) {
        timetable.eras().forEach((epoch, visits) -> {
            long from = epoch * timetable.epochMs();
            long slackMs = visits.period() * timetable.epochMs();
            long allowedMs = Math.max(timetable.slackMs(), pacedSlackMs(from));
            verdict.check(
                    Promise.EXPIRY_IS_ON_TIME,
                    slackMs <= allowedMs,
                    () -> "from %d on, edges stay for up to %d ms too long, but %s explains only %d ms"
                            .formatted(from, slackMs, largestBy(from), allowedMs));
        });
    }

    /** Edges take about as long to remove as to count, and all of them have been counted since the run began. */
    private long pacedSlackMs(long from) {
        Size size = largestBy(from);
        if (size.edges <= UNPACED_EDGES && size.hubContacts <= UNPACED_CONTACTS) {
            return 0;
        }
        long laps = 1 + size.hubContacts / CONTACTS_PER_LAP;
        return timetable.slackMs()
                + TIMES_THE_WORK * (from - beganMs)
                + laps * (LEAST_LAP_MS + size.edges / EDGES_PER_LAP_MS);
    }

    private Size largestBy(long stamp) {
        var entry = sizes.floorEntry(stamp);
        return entry == null ? new Size(0, 0) : entry.getValue();
    }
}
