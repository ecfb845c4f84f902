package dev.tercet.alerts;

import dev.tercet.api.Answers;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Holds the watched numbers of one scan against their thresholds. That takes the contacts of all their contacts. Those
 * for which the search for rings had no room get further neighbourhoods, one after another, so that little is held at once.
 */
final class Thresholds {
    private final AlertTuning tuning;
    private final Detector.Offload offload;
    private final Map<Long, Integer> watched;
    private final WatchedTriangles.News news;
    private final Function<Neighbourhood, Reading> readingOf;
    private boolean wasCutShort;

    /** @param watched the threshold of each number on the watch-list */
    Thresholds(
            AlertTuning tuning,
            Detector.Offload offload,
            Map<Long, Integer> watched,
            WatchedTriangles.News news,
            Function<Neighbourhood, Reading> readingOf) {
        this.tuning = tuning;
        this.offload = offload;
        this.watched = watched;
        this.news = news;
        this.readingOf = readingOf;
    }

    /**
     * @param closers the watched numbers that have closed a triangle, whether or not the search has read them
     * @param rings those that the search has found. The triangles within them raise no second alert
     * @param grant says how many of the further rounds may be read
     */
    List<Ring> passed(
            List<Answers.Subscriber> closers, Neighbourhood searched, List<Ring> rings, IntUnaryOperator grant) {
        List<Ring> found = new ArrayList<>();
        Map<Long, Long> unfinished = new LinkedHashMap<>();
        List<Long> finished = new ArrayList<>();
        offload.run(() -> {
            for (long number :
                    searched.read().stream().filter(watched::containsKey).toList()) {
                if (searched.read().containsAll(searched.rowOf(number))) {
                    finished.add(number);
                } else {
                    unfinished.put(number, (long) searched.contactsOf(number));
                }
            }
            closers.stream()
                    .filter(closer -> !searched.read().contains(closer.subscriber()))
                    .forEach(closer -> unfinished.put(closer.subscriber(), closer.contacts()));
            return found.addAll(judge(finished, searched, rings));
        });
        List<List<Long>> rounds = inRounds(unfinished);
        int granted = grant.applyAsInt(rounds.size());
        wasCutShort = rounds.size() > granted;
        for (int round = 0; round < rounds.size(); round++) {
            List<Long> numbers = rounds.get(round);
            Neighbourhood around = round < granted ? readAround(numbers, searched) : searched;
            found.addAll(offload.run(() -> judge(numbers, around, rings)));
        }
        return found;
    }

    boolean wasCutShort() {
        return wasCutShort;
    }

    private List<List<Long>> inRounds(Map<Long, Long> contactsByNumber) {
        List<List<Long>> rounds = new ArrayList<>();
        long room = -1;
        for (Map.Entry<Long, Long> number : contactsByNumber.entrySet()) {
            if (number.getValue() > room) {
                rounds.add(new ArrayList<>());
                room = tuning.hubContacts;
            }
            rounds.getLast().add(number.getKey());
            room -= number.getValue();
        }
        return rounds;
    }

    private Neighbourhood readAround(List<Long> numbers, Neighbourhood searched) {
        Neighbourhood around = searched.emptied();
        Reading reading = readingOf.apply(around);
        Neighbourhood own = searched.read().containsAll(numbers) ? searched : searched.emptied();
        if (own.read().isEmpty()) {
            readingOf.apply(own).read(reading.counts(numbers), numbers.size());
        }
        List<Answers.Subscriber> wanted = reading.counts(offload.run(() -> Stream.concat(
                        numbers.stream(), numbers.stream().flatMap(number -> own.rowOf(number).stream()))
                .distinct()
                .toList()));
        reading.readAmong(wanted);
        wasCutShort |= reading.wasCutShort();
        return around;
    }

    private List<Ring> judge(List<Long> numbers, Neighbourhood around, List<Ring> rings) {
        return numbers.stream()
                .flatMap(number -> WatchedTriangles.byHour(number, around, news))
                .filter(closed ->
                        closed.countOutside(rings) >= watched.getOrDefault(closed.number(), Integer.MAX_VALUE))
                .map(closed -> closed.ring(around, Judge.MIN_SCORE))
                .toList();
    }
}
