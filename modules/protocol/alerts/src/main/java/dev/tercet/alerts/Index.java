package dev.tercet.alerts;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.cluster.Document;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One version of the store, as it is held in memory. It never changes.
 *
 * @param pages the pages of alerts, oldest first
 * @param ranked every alert, highest score first
 */
record Index(
        Document.Versioned<Manifest> manifest,
        Lists lists,
        SequencedMap<PageName, Page.Outline> pages,
        List<Summary> ranked) {
    static Index of(Document.Versioned<Manifest> manifest, Lists lists, SequencedMap<PageName, Page.Outline> pages) {
        return new Index(
                manifest,
                lists,
                pages,
                pages.values().stream()
                        .flatMap(page -> page.alerts().stream())
                        .sorted(Summary.HIGHEST_FIRST)
                        .toList());
    }

    /** Those that lists show, highest score first. A part of another alert is among them once an analyst has worked on it. */
    List<Summary> listed() {
        Set<Long> hidden = pages.values().stream()
                .flatMap(page -> page.alerts().stream()
                        .filter(alert -> !alert.isListed())
                        .map(Summary::id)
                        .filter(page.untouched()::contains))
                .collect(Collectors.toSet());
        return ranked.stream().filter(alert -> !hidden.contains(alert.id())).toList();
    }

    long lastId() {
        return manifest.value().lastId();
    }

    /** Positions go on from the ids, which a restore takes from the time. */
    long lastPosition() {
        return Math.max(lastId(), manifest.value().lastPosition());
    }

    List<Alerts.Event> events(long after, int limit) {
        record Found(Change change, Summary alert) {}
        Set<Long> watched = lists.numbers(Alerts.ListName.WATCH);
        return pages.values().stream()
                .flatMap(page -> IntStream.range(0, page.alerts().size())
                        .boxed()
                        .flatMap(i -> page.changes().get(i).stream()
                                .filter(change -> change.position() > after)
                                .map(change -> new Found(change, page.alerts().get(i)))))
                .sorted(Comparator.comparingLong(found -> found.change.position()))
                .limit(limit)
                .map(found ->
                        new Alerts.Event(found.change.what(), found.change.position(), found.alert.shown(watched)))
                .toList();
    }

    /** The stamp of the latest erasure that has reached the store, or 0. */
    long lastErasure() {
        return lists.erasures().stream()
                .mapToLong(Erasure::stamp)
                .reduce(manifest.value().erasedThrough(), Math::max);
    }

    /** Every number that the lists and the outlines may name, some more than once. */
    LongStream mentions() {
        return LongStream.concat(
                new AlertArchive(List.of(), lists.allow(), lists.watch()).mentions(),
                pages.values().stream()
                        .flatMapToLong(page ->
                                AlertArchive.mentions(page.members().toList(), Stream.ofNullable(page.skeleton()))));
    }

    /** The pages whose text has too many digits for an outline. */
    List<PageName> withoutSkeleton() {
        return pages.entrySet().stream()
                .filter(page -> page.getValue().skeleton() == null)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** In the order in which they were raised. */
    List<Summary> after(long id, int limit) {
        return pages.values().stream()
                .filter(page -> page.alerts().getLast().id() > id)
                .flatMap(page -> page.alerts().stream())
                .filter(alert -> alert.id() > id)
                .limit(limit)
                .toList();
    }
}
