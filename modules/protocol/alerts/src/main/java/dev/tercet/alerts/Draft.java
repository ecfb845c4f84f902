package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.platform.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Changes to one version of the store, which nobody else sees until {@link AlertStore} commits them. */
final class Draft {
    /** The next version, and the pages that are new in it. */
    record Next(Manifest manifest, List<PageFiles.Copy> copies) {}

    private final Index base;
    private final Function<PageName, Page> reader;
    private final int alertsPerPage;
    private final NavigableMap<Long, List<StoredAlert>> loaded = new TreeMap<>();
    private final NavigableMap<Long, List<StoredAlert>> changed = new TreeMap<>();

    private Lists lists;
    private long lastId;
    private long lastPosition;
    private long erasedThrough;

    Draft(Index base, Function<PageName, Page> reader, int alertsPerPage) {
        this.base = base;
        this.reader = reader;
        this.alertsPerPage = alertsPerPage;
        this.lists = base.lists();
        this.lastId = base.lastId();
        this.lastPosition = base.lastPosition();
        this.erasedThrough = base.manifest().value().erasedThrough();
    }

    Index base() {
        return base;
    }

    Lists lists() {
        return lists;
    }

    void setLists(Lists others) {
        lists = others;
    }

    void setErasedThrough(long stamp) {
        erasedThrough = Math.max(erasedThrough, stamp);
    }

    Optional<StoredAlert> get(long id) {
        return alertsOf(pageOf(id)).stream()
                .filter(alert -> alert.summary().id() == id)
                .findFirst();
    }

    StoredAlert add(Ring ring) {
        return add(id -> StoredAlert.raise(id, ring));
    }

    StoredAlert add(LongFunction<StoredAlert> withId) {
        StoredAlert alert = withId.apply(++lastId).with(List.of(new Change(++lastPosition, Alerts.Happening.RAISED)));
        rewrite(PageName.pageOf(lastId, alertsPerPage), alerts -> Stream.concat(alerts, Stream.of(alert)));
        return alert;
    }

    /** Replaces the alert that has the same id, and notes what has happened to it. */
    void put(StoredAlert alert) {
        long id = alert.summary().id();
        rewrite(pageOf(id), alerts -> alerts.map(other -> other.summary().id() == id ? noted(other, alert) : other));
    }

    private StoredAlert noted(StoredAlert before, StoredAlert after) {
        return after.with(Change.between(before.summary(), after.summary())
                .map(what -> new Change(++lastPosition, what).after(before.changes()))
                .orElse(before.changes()));
    }

    /** A page that is left empty goes. */
    void rewrite(long page, UnaryOperator<Stream<StoredAlert>> change) {
        List<StoredAlert> before = alertsOf(page);
        List<StoredAlert> after = change.apply(before.stream()).toList();
        if (!after.equals(before)) {
            changed.put(page, after);
        }
        // An erasure may go through more pages than the heap holds.
        loaded.remove(page);
    }

    boolean hasChanges() {
        return !changed.isEmpty()
                || base.manifest().value().pages().stream().anyMatch(PageName::holdsStages)
                || !lists.equals(base.lists())
                || erasedThrough != base.manifest().value().erasedThrough();
    }

    Next next() {
        int version = base.manifest().version() + 1;
        NavigableMap<Long, PageName> pages = new TreeMap<>();
        base.names().stream().filter(name -> !name.holdsStages()).forEach(name -> pages.put(name.page(), name));
        List<PageFiles.Copy> copies = new ArrayList<>();
        changed.forEach((page, alerts) -> {
            pages.remove(page);
            if (!alerts.isEmpty()) {
                copies.add(encode(page, version, new Page(alerts)));
            }
        });

        if (!lists.equals(base.lists())) {
            copies.add(encode(PageName.LISTS, version, lists));
        }
        copies.forEach(copy -> pages.put(copy.name().page(), copy.name()));
        return new Next(
                new Manifest(Manifest.FORMAT, lastId, lastPosition, erasedThrough, List.copyOf(pages.values())),
                copies);
    }

    private List<StoredAlert> alertsOf(long page) {
        List<StoredAlert> alerts = changed.get(page);
        PageName name = nameAtMost(page).filter(found -> found.page() == page).orElse(null);
        if (alerts != null || name == null) {
            return alerts == null ? List.of() : alerts;
        }
        return loaded.computeIfAbsent(page, _ -> reader.apply(name).alerts());
    }

    /** The page that an alert was put on, or else the earlier one into which an older release has merged that. */
    private long pageOf(long id) {
        long first = PageName.pageOf(id, alertsPerPage);
        return changed.containsKey(first)
                ? first
                : nameAtMost(first)
                        .map(PageName::page)
                        .filter(page -> page != PageName.LISTS)
                        .orElse(first);
    }

    private Optional<PageName> nameAtMost(long page) {
        int found = Collections.binarySearch(
                base.names(), new PageName(page, 0, ""), Comparator.comparingLong(PageName::page));
        int place = found >= 0 ? found : -found - 2;
        return place < 0 ? Optional.empty() : Optional.of(base.names().get(place));
    }

    static PageFiles.Copy encode(long page, int version, Object content) {
        byte[] bytes = Wire.encode(content);
        return new PageFiles.Copy(PageName.of(page, version, bytes), bytes);
    }
}
