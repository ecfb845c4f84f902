package dev.tercet.alerts;

import dev.tercet.api.Answers;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Fills the {@link Neighbourhood} of one scan, within its limits. A date lies in the row of its link's smaller end, so
 * dating all contacts of a number would read a hundred rows. Only the few that can matter are dated.
 */
final class Reading {
    private final Graph graph;
    private final AlertTuning tuning;
    private final Detector.Offload offload;
    private final Neighbourhood neighbourhood;
    private final long stamp;
    private final long since;
    private boolean wasCutShort;

    /** @param since links that arrived after this get their stamps */
    Reading(
            Graph graph,
            AlertTuning tuning,
            Detector.Offload offload,
            Neighbourhood neighbourhood,
            long stamp,
            long since) {
        this.graph = graph;
        this.tuning = tuning;
        this.offload = offload;
        this.neighbourhood = neighbourhood;
        this.stamp = stamp;
        this.since = since;
    }

    /** @param wanted the most important first */
    void read(List<Answers.Subscriber> wanted, int mostRows) {
        List<Long> numbers = new ArrayList<>();
        long room = tuning.extraContacts;
        for (Answers.Subscriber one : wanted) {
            long extra = Math.max(0, one.contacts() - tuning.usualContacts);
            if (one.contacts() > tuning.hubContacts) {
                neighbourhood.leaveOut(one.subscriber());
            } else if (extra <= room && neighbourhood.read().size() + numbers.size() < mostRows) {
                room -= extra;
                numbers.add(one.subscriber());
            } else {
                wasCutShort = true;
            }
        }
        List<List<Link>> rows = graph.contacts(stamp, since, numbers, tuning.hubContacts);
        date(offload.run(() -> {
            IntStream.range(0, rows.size()).forEach(i -> neighbourhood.add(numbers.get(i), rows.get(i)));
            return neighbourhood.toDate();
        }));
    }

    /** Reads all of these but the hubs, a piece at a time, and keeps only their links to one another. */
    void readAmong(List<Answers.Subscriber> wanted) {
        Set<Long> among = wanted.stream().map(Answers.Subscriber::subscriber).collect(Collectors.toSet());
        List<List<Long>> pieces = new ArrayList<>();
        long room = -1;
        for (Answers.Subscriber one : wanted) {
            if (one.contacts() > tuning.hubContacts) {
                neighbourhood.leaveOut(one.subscriber());
                continue;
            } else if (one.contacts() > room) {
                pieces.add(new ArrayList<>());
                room = tuning.extraContacts;
            }
            pieces.getLast().add(one.subscriber());
            room -= one.contacts();
        }
        long kept = 0;
        for (List<Long> piece : pieces) {
            if (kept > tuning.extraContacts) {
                wasCutShort = true;
                break;
            }
            List<List<Link>> rows = graph.contacts(stamp, since, piece, tuning.hubContacts);
            kept += offload.run(() -> {
                for (int i = 0; i < rows.size(); i++) {
                    long number = piece.get(i);
                    neighbourhood.add(
                            number,
                            rows.get(i).stream()
                                    .filter(link -> among.contains(link.otherThan(number)))
                                    .toList());
                }
                return piece.stream().mapToInt(neighbourhood::contactsOf).sum();
            });
        }
        date(offload.run(neighbourhood::toDate));
    }

    /** Finds out about how many recent links these numbers have. */
    void sample(List<Long> numbers) {
        date(offload.run(() -> neighbourhood.toSample(numbers)));
    }

    List<Answers.Subscriber> counts(List<Long> numbers) {
        return numbers.isEmpty()
                ? List.of()
                : graph.isLongAgo(stamp) ? graph.latestCounts(numbers) : graph.counts(stamp, numbers);
    }

    /** The counts of the friends that are shared the most. One question serves all groups, so a scan that has found many does not fall behind. */
    Map<Long, Long> contactsOfFriends(List<Acquaintance> pasts) {
        List<Long> friends = offload.run(() -> pasts.stream()
                .flatMap(past -> past.friends().entrySet().stream()
                        .sorted(Comparator.comparingInt(
                                friend -> -friend.getValue().size()))
                        .limit(tuning.surgers / pasts.size()))
                .map(Map.Entry::getKey)
                .distinct()
                .toList());
        return counts(friends).stream()
                .filter(friend -> friend.contacts() <= tuning.hubContacts)
                .collect(Collectors.toMap(Answers.Subscriber::subscriber, Answers.Subscriber::contacts));
    }

    boolean wasCutShort() {
        return wasCutShort;
    }

    private void date(List<Link> links) {
        if (!links.isEmpty()) {
            List<Link> dated = graph.dated(stamp, links);
            offload.run(() -> {
                dated.forEach(neighbourhood::date);
                return true;
            });
        }
    }
}
