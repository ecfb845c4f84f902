package dev.tercet.alerts;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.api.Spellings;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A few alerts in the order of their ids, as they are stored in one file. */
record Page(List<StoredAlert> alerts) {
    /** This keeps the skeletons in memory within 32 MB. */
    private static final int MAX_SKELETON_LENGTH = 4_000;

    /**
     * What lists and feeds need of a page.
     *
     * @param skeleton the digits in its free text, so that an erasure reads only pages that name its number; null if
     *     there are too many to be held, so that every erasure reads the page
     * @param untouched the ids of the alerts on which no analyst has worked
     * @param changes those of each alert in turn
     * @param outgrown by id, the last verdict of each alert that was reopened by its growth
     */
    record Outline(
            List<Summary> alerts,
            @Nullable String skeleton,
            List<Long> untouched,
            List<List<Change>> changes,
            Map<Long, Alerts.State> outgrown,
            long lastActive) {
        /** Those that lists show. A part of another alert is among them once an analyst has worked on it. */
        Stream<Summary> listed() {
            return alerts.stream().filter(alert -> alert.isListed() || !untouched.contains(alert.id()));
        }

        Stream<Long> members() {
            return alerts.stream().flatMap(alert -> alert.members().stream());
        }
    }

    /** Every number that it may name, some more than once. */
    LongStream mentions() {
        return alerts.stream()
                .flatMapToLong(alert -> AlertArchive.mentions(alert.summary().members(), alert.texts()));
    }

    Outline outline() {
        String skeleton = alerts.stream()
                .flatMap(StoredAlert::texts)
                .map(Spellings::skeletonOf)
                .collect(Collectors.joining("x"));
        return new Outline(
                alerts.stream().map(StoredAlert::summary).toList(),
                skeleton.length() > MAX_SKELETON_LENGTH ? null : skeleton,
                alerts.stream()
                        .filter(StoredAlert::isUntouched)
                        .map(alert -> alert.summary().id())
                        .toList(),
                alerts.stream().map(StoredAlert::changes).toList(),
                alerts.stream()
                        .filter(alert ->
                                !alert.verdicts().isEmpty() && !alert.summary().isClosed())
                        .collect(Collectors.toMap(
                                alert -> alert.summary().id(),
                                alert -> alert.verdicts().getLast().state())),
                alerts.stream().mapToLong(StoredAlert::lastActive).max().orElse(0));
    }
}
