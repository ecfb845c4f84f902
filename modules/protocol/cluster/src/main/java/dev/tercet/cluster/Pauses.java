package dev.tercet.cluster;

import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * The pauses of this process whose backlog of requests it may still be taking up. Each counts until the process has run
 * for a while since, so further pauses put that off only by their own length.
 */
final class Pauses {
    private record Pause(long beganMillis, long millis, long backlogUntilMillis) {}

    private final long backlogMillis;
    private final long roundMillis;
    private final List<Pause> oldestFirst = new ArrayList<>();

    Pauses(Tuning tuning) {
        this.backlogMillis = tuning.deadlines().freshMillis;
        this.roundMillis = tuning.cluster().longestRoundMillis;
    }

    /** Notes a long gap between two rounds of gossip. The usual gap counts as running, which bounds the list. */
    void add(long beganMillis, long endedMillis) {
        long lostMillis = endedMillis - beganMillis - roundMillis;
        oldestFirst.removeIf(pause -> pause.backlogUntilMillis < beganMillis);
        oldestFirst.replaceAll(
                pause -> new Pause(pause.beganMillis, pause.millis, pause.backlogUntilMillis + lostMillis));
        oldestFirst.add(new Pause(beganMillis, endedMillis - beganMillis, endedMillis + backlogMillis));
    }

    /** The second longest of those that still count, or 0. One pause is no reason to expect another. */
    long likelyMillis(long nowMillis) {
        return oldestFirst.stream()
                .filter(pause -> nowMillis <= pause.backlogUntilMillis)
                .map(Pause::millis)
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0L);
    }

    /** When the first pause began that a request which was taken up at the given moment may have waited through. */
    OptionalLong firstBefore(long takenUpMillis) {
        return oldestFirst.stream()
                .filter(pause -> takenUpMillis <= pause.backlogUntilMillis)
                .mapToLong(Pause::beganMillis)
                .findFirst();
    }
}
