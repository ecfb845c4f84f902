package dev.tercet.alerts;

import dev.tercet.api.Answers;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Holds the watched numbers of one scan against their thresholds. That takes the contacts of all their contacts. Those
 * for which the search for rings had no room get further neighbourhoods, one after another, so that little is held at once.
 */
final class Thresholds {
    private final AlertTuning tuning;
    private final Detector.Offload offload;
    private final Map<Long, Integer> watched;
    private final long windowStart;
    private final Function<Neighbourhood, Reading> readingOf;
    private boolean wasCutShort;

    /** @param watched the threshold of each number on the watch-list */
    Thresholds(
            AlertTuning tuning,
            Detector.Offload offload,
            Map<Long, Integer> watched,
            long windowStart,
            Function<Neighbourhood, Reading> readingOf) {
        this.tuning = tuning;
        this.offload = offload;
        this.watched = watched;
        this.windowStart = windowStart;
        this.readingOf = readingOf;
    }

    /** @param rings those that the search has found. The triangles within them raise no second alert */
    List<Ring> passed(Neighbourhood searched, List<Ring> rings) {
        List<Ring> found = new ArrayList<>();
        List<Long> unfinished = new ArrayList<>();
        List<Long> finished = new ArrayList<>();
        offload.run(() -> {
            searched.read().stream()
                    .filter(watched::containsKey)
                    .forEach(number ->
                            (searched.read().containsAll(searched.rowOf(number)) ? finished : unfinished).add(number));
            return found.addAll(judge(finished, searched, rings));
        });
        List<List<Long>> rounds = inRounds(unfinished, searched);
        wasCutShort = rounds.size() > tuning.watchedRounds;
        for (int round = 0; round < rounds.size(); round++) {
            List<Long> numbers = rounds.get(round);
            Neighbourhood around = round < tuning.watchedRounds ? readAround(numbers, searched) : searched;
            found.addAll(offload.run(() -> judge(numbers, around, rings)));
        }
        return found;
    }

    boolean wasCutShort() {
        return wasCutShort;
    }

    private List<List<Long>> inRounds(List<Long> numbers, Neighbourhood searched) {
        List<List<Long>> rounds = new ArrayList<>();
        int room = 0;
        for (long number : numbers) {
            if (searched.contactsOf(number) > room) {
                rounds.add(new ArrayList<>());
                room = tuning.hubContacts;
            }
            rounds.getLast().add(number);
            room -= searched.contactsOf(number);
        }
        return rounds;
    }

    private Neighbourhood readAround(List<Long> numbers, Neighbourhood searched) {
        Neighbourhood around = searched.emptied();
        Reading reading = readingOf.apply(around);
        List<Answers.Subscriber> wanted = reading.counts(offload.run(() -> Stream.concat(
                        numbers.stream(), numbers.stream().flatMap(number -> searched.rowOf(number).stream()))
                .distinct()
                .toList()));
        reading.readAmong(wanted);
        wasCutShort |= reading.wasCutShort();
        return around;
    }

    private List<Ring> judge(List<Long> numbers, Neighbourhood around, List<Ring> rings) {
        return numbers.stream()
                .map(number -> WatchedTriangles.of(number, around, windowStart))
                .filter(closed ->
                        closed.countOutside(rings) >= watched.getOrDefault(closed.number(), Integer.MAX_VALUE))
                .map(closed -> closed.ring(around, Judge.MIN_SCORE))
                .toList();
    }
}
