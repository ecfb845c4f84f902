package dev.tercet.tally;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The pieces of a tally that one replica can supply.
 *
 * @param log the stretches of the log that it has without a gap
 * @param isLive the sections are yet to be taken from a running table, so they will begin and end later than they say
 */
record Inventory(List<Range> log, List<Snapshot.Section> sections, boolean isLive) {
    /** All entries in (after, through]. Both are the epochs of entries, unless the first is the cluster's origin. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Range(long after, long through) {
        static Range of(Entry entry) {
            return new Range(entry.previous(), entry.epoch());
        }

        /** Joins the ranges that touch or overlap, and sorts the result. */
        static List<Range> join(Stream<Range> ranges) {
            List<Range> joined = new ArrayList<>();
            ranges.sorted(Comparator.comparingLong(Range::after)).forEachOrdered(next -> {
                if (joined.isEmpty() || next.after > joined.getLast().through) {
                    joined.add(next);
                } else if (next.through > joined.getLast().through) {
                    joined.add(new Range(joined.removeLast().after, next.through));
                }
            });
            return joined;
        }

        boolean covers(Snapshot.Section section) {
            return after <= section.began() && section.ended() <= through;
        }
    }
}
