package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.cluster.Document;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * One version of the store. It never changes. Its questions may read files, and so belong in {@link AlertStore#read}.
 *
 * @param names of all pages, in ascending order
 * @param pages those of alerts, oldest first
 * @param held the outlines of the newest ones
 */
record Index(
        Document.Versioned<Manifest> manifest,
        List<PageName> names,
        Lists lists,
        List<Extent> pages,
        Map<PageName, Page.Outline> held,
        Outlines outlines) {
    /**
     * Goes through the outlines of some pages, oldest first, and a few at a time. The visitor runs off the turn. What it
     * has found so far may decide which of the later pages are wanted.
     */
    void visit(Predicate<Extent> isWanted, BiConsumer<PageName, Page.Outline> visitor) {
        List<PageName> some = new ArrayList<>();
        for (Extent page : pages) {
            if (isWanted.test(page)) {
                some.add(page.name());
            }
            if (some.size() == outlines.platform().tuning().alerts().outlinesAtOnce) {
                visitAll(some, visitor);
                some.clear();
            }
        }
        if (!some.isEmpty()) {
            visitAll(some, visitor);
        }
    }

    private void visitAll(List<PageName> some, BiConsumer<PageName, Page.Outline> visitor) {
        Map<PageName, Page.Outline> read = outlines.read(
                some.stream().filter(name -> !held.containsKey(name)).toList());
        outlines.platform()
                .scheduler()
                .offload(() -> some.forEach(
                        name -> visitor.accept(name, Objects.requireNonNull(held.getOrDefault(name, read.get(name))))));
    }

    /** The highest scores among those that lists show, each with the verdict that it has outgrown. */
    NavigableMap<Summary, Optional<Alerts.State>> highest(Predicate<Summary> isWanted, long formedSince, int limit) {
        NavigableMap<Summary, Optional<Alerts.State>> found = new TreeMap<>(Summary.HIGHEST_FIRST);
        visit(
                page -> page.formed().last() >= formedSince
                        && (found.size() < limit
                                || page.topScore() >= found.lastKey().score()),
                (_, page) -> {
                    page.listed()
                            .filter(isWanted)
                            .forEach(alert -> found.put(
                                    alert, Optional.ofNullable(page.outgrown().get(alert.id()))));
                    keepFirst(found, limit);
                });
        return found;
    }

    long listedAs(Alerts.State state) {
        return pages.stream()
                .mapToLong(page -> page.listed().getOrDefault(state, 0L))
                .sum();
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
        NavigableMap<Long, Found> found = new TreeMap<>();
        visit(
                page -> page.positions().last() > after
                        && (found.size() < limit
                                || found.ceilingKey(page.positions().first()) != null),
                (_, page) -> {
                    for (int i = 0; i < page.alerts().size(); i++) {
                        for (Change change : page.changes().get(i)) {
                            if (change.position() > after) {
                                found.put(
                                        change.position(),
                                        new Found(change, page.alerts().get(i)));
                            }
                        }
                    }
                    keepFirst(found, limit);
                });
        Set<Long> watched = found.isEmpty() ? Set.of() : lists.numbers(Alerts.ListName.WATCH);
        return found.values().stream()
                .map(one -> new Alerts.Event(one.change.what(), one.change.position(), one.alert.shown(watched)))
                .toList();
    }

    int countEvents(long after) {
        AtomicInteger count = new AtomicInteger();
        visit(
                page -> page.positions().last() > after,
                (_, page) -> page.changes().stream()
                        .flatMap(List::stream)
                        .filter(change -> change.position() > after)
                        .forEach(_ -> count.incrementAndGet()));
        return count.get();
    }

    /** The stamp of the latest erasure that has reached the store, or 0. */
    long lastErasure() {
        return lists.erasures().stream()
                .mapToLong(Erasure::stamp)
                .reduce(manifest.value().erasedThrough(), Math::max);
    }

    /** In the order in which they were raised. */
    List<Summary> after(long id, int limit) {
        NavigableMap<Long, Summary> found = new TreeMap<>();
        visit(page -> page.ids().last() > id && found.size() < limit, (_, page) -> {
            page.alerts().stream().filter(alert -> alert.id() > id).forEach(alert -> found.put(alert.id(), alert));
            keepFirst(found, limit);
        });
        return List.copyOf(found.values());
    }

    private static void keepFirst(NavigableMap<?, ?> found, int limit) {
        while (found.size() > limit) {
            found.pollLastEntry();
        }
    }
}
