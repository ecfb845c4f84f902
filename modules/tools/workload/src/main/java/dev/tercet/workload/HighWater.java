package dev.tercet.workload;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The highest watermark that any analyst had received, over time. */
final class HighWater {
    private final NavigableMap<Long, Long> markByTime = new TreeMap<>();
    private final NavigableMap<Long, Long> timeByMark = new TreeMap<>();

    HighWater(Stream<History.Answer> answers) {
        answers.sorted(Comparator.comparingLong(History.Answer::receivedMs)).forEachOrdered(answer -> {
            if (timeByMark.isEmpty() || answer.watermark() > timeByMark.lastKey()) {
                markByTime.put(answer.receivedMs(), answer.watermark());
                timeByMark.put(answer.watermark(), answer.receivedMs());
            }
        });
    }

    /** 0 if nobody had an answer yet. */
    long before(long timeMs) {
        Map.Entry<Long, Long> entry = markByTime.lowerEntry(timeMs);
        return entry == null ? 0 : entry.getValue();
    }

    /** When an analyst first held an answer that includes the stamp. */
    long reached(long stamp, long ifNever) {
        Map.Entry<Long, Long> entry = timeByMark.ceilingEntry(stamp);
        return entry == null ? ifNever : entry.getValue();
    }
}
