package dev.tercet.alerts;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How alerts are raised, grow, are erased from and expire. Doing any of it twice changes nothing more. */
final class Lifecycle {
    private final Platform platform;
    private final AlertTuning tuning;
    private final AlertStore store;
    private final Ages ages;

    Lifecycle(Platform platform, AlertStore store) {
        this.platform = platform;
        this.tuning = platform.tuning().alerts();
        this.store = store;
        this.ages = new Ages(platform);
    }

    /**
     * Adds each ring to the alert that it belongs to, or raises a new one. The two are told apart inside the change, so
     * a ring is raised once even if two nodes scan the same time, or one scans it again after a failover.
     *
     * @param quietMillis an alert that has been quiet for longer takes nothing in
     */
    void raise(List<Ring> rings, long scannedAt, long quietMillis) {
        store.change(draft -> {
            requireNoErasureMissed(draft, rings, scannedAt);

            NavigableMap<Long, Summary> known = overlapping(draft.base(), rings, quietMillis);
            Set<Long> watched = draft.lists().numbers(Alerts.ListName.WATCH);
            for (Ring ring : rings) {
                List<StoredAlert> related = known.values().stream()
                        .filter(alert -> Growth.belongsTo(ring, alert))
                        .flatMap(alert -> draft.get(alert.id()).stream())
                        .filter(alert -> takesIn(alert, ring, watched, quietMillis))
                        .toList();
                for (StoredAlert alert : related.isEmpty() ? List.of(draft.add(ring)) : Growth.of(related, ring)) {
                    draft.put(alert);
                    known.put(alert.summary().id(), alert.summary());
                }
            }
            return true;
        });
    }

    /**
     * For erasures that are being made now, and so take everything that has been written, whatever its stamp.
     *
     * @param check may refuse the change, each time that it is worked out
     */
    void forget(List<Erasure> erasures, Runnable check) {
        forget(erasures, Long.MAX_VALUE, check);
    }

    private void forget(List<Erasure> erasures, long reachMillis, Runnable check) {
        if (erasures.isEmpty()) {
            return;
        }
        Erasures erased = platform.scheduler().offload(() -> new Erasures(erasures, reachMillis));
        // A large store takes seconds to go through, so a second attempt looks only at the pages that are new.
        Map<PageName, Boolean> touched = new HashMap<>();
        store.change(draft -> {
            check.run();
            draft.base()
                    .visit(
                            page -> !touched.containsKey(page.name()),
                            (name, page) -> touched.put(name, erased.touch(page)));
            forget(draft, erased, touched);
            return true;
        });
    }

    /** See {@link Alerting#forget}. The scans must have passed the stamp. Later notes and entries are spared. */
    void forget(long through, LongUnaryOperator erasedAt) {
        // This stops a scan that a deposed node still has under way.
        store.change(draft -> {
            draft.setErasedThrough(through);
            return true;
        });
        Set<Long> erased = store.change(draft -> {
            Lists lists = draft.lists();
            Set<Long> found = new TreeSet<>(
                    erasedAmong(new AlertArchive(List.of(), lists.allow(), lists.watch())::mentions, erasedAt));
            List<PageName> withoutSkeleton = new ArrayList<>();
            draft.base().visit(_ -> true, (name, page) -> {
                AlertArchive.mentions(page.members().toList(), Stream.ofNullable(page.skeleton()))
                        .filter(number -> erasedAt.applyAsLong(number) != 0)
                        .forEach(found::add);
                if (page.skeleton() == null) {
                    withoutSkeleton.add(name);
                }
            });
            for (PageName name : withoutSkeleton) {
                found.addAll(erasedAmong(store.page(name)::mentions, erasedAt));
            }

            return found;
        });
        forget(
                erased.stream()
                        .map(number -> new Erasure(number, erasedAt.applyAsLong(number)))
                        .toList(),
                tuning.stampErrorMillis,
                () -> {});
    }

    private List<Long> erasedAmong(Supplier<LongStream> numbers, LongUnaryOperator erasedAt) {
        return platform.scheduler()
                .offload(() -> numbers.get()
                        .filter(number -> erasedAt.applyAsLong(number) != 0)
                        .distinct()
                        .boxed()
                        .toList());
    }

    private void forget(Draft draft, Erasures erased, Map<PageName, Boolean> touched) {
        Scheduler scheduler = platform.scheduler();
        Index base = draft.base();
        draft.setLists(scheduler.offload(() -> base.lists().without(erased)));
        for (PageName name : base.names().stream()
                .filter(page -> touched.getOrDefault(page, false))
                .toList()) {
            draft.rewrite(
                    name.page(),
                    alerts -> scheduler
                            .offload(() ->
                                    alerts.map(alert -> alert.without(erased)).toList())
                            .stream());
        }
    }

    /** Deletes the alerts that are too old, and the erasures that the scans have passed. */
    void expire(long watermark, long scannedThrough) {
        long formedAfter = ages.keptFrom(
                watermark,
                () -> store.index().pages().stream()
                        .mapToLong(page -> page.formed().last())
                        .max()
                        .orElse(watermark));
        store.change(draft -> {
            draft.base().pages().forEach(page -> {
                if (page.formed().first() < formedAfter) {
                    draft.rewrite(
                            page.name().page(),
                            alerts -> alerts.filter(alert -> alert.summary().formed() >= formedAfter));
                }
            });
            List<Erasure> pending = draft.lists().erasures();
            List<Erasure> passed = pending.stream()
                    .filter(erasure -> erasure.stamp() <= scannedThrough)
                    .toList();
            passed.forEach(erasure -> draft.setErasedThrough(erasure.stamp()));

            draft.setLists(draft.lists()
                    .withErasures(pending.stream()
                            .filter(erasure -> erasure.stamp() > scannedThrough)
                            .toList()));
            return true;
        });
    }

    /** A scan that did not know of an erasure must be repeated, or it would bring the number back. */
    private static void requireNoErasureMissed(Draft draft, List<Ring> rings, long scannedAt) {
        if (scannedAt < draft.base().manifest().value().erasedThrough()
                || draft.lists().erasures().stream()
                        .anyMatch(erasure -> scannedAt < erasure.stamp()
                                && rings.stream()
                                        .anyMatch(ring -> ring.members().contains(erasure.number())))) {
            throw new TercetException(ErrorCode.CONFLICT, "a number was erased during the scan");
        }
    }

    private NavigableMap<Long, Summary> overlapping(Index index, List<Ring> rings, long quietMillis) {
        Set<Long> members = new HashSet<>();
        rings.stream().flatMap(Ring::reach).forEach(members::add);
        NavigableMap<Long, Summary> found = new TreeMap<>();
        long activeSince = rings.stream().mapToLong(Ring::lastCall).min().orElse(0) - quietMillis;
        index.visit(
                page -> page.active() >= activeSince,
                (_, page) -> page.alerts().stream()
                        .filter(alert -> alert.members().stream().anyMatch(members::contains))
                        .forEach(alert -> found.put(alert.id(), alert)));
        return found;
    }

    /**
     * An alert that has long been quiet, or is near its end, does not hide what its members do later. Nor does a closed
     * one hide members for whom it has no room, and no alert hides a watched one.
     */
    private boolean takesIn(StoredAlert alert, Ring ring, Set<Long> watched, long quietMillis) {
        Summary summary = alert.summary();
        long members = Stream.concat(summary.members().stream(), ring.members().stream())
                .distinct()
                .count();
        boolean needsRoom = summary.isClosed()
                || ring.members().stream()
                        .anyMatch(member ->
                                watched.contains(member) && !summary.members().contains(member));
        return alert.lastActive() >= ring.lastCall() - quietMillis
                && summary.formed() >= ring.formed() - tuning.keepMillis / 2
                && !(needsRoom && members > Ring.MAX_MEMBERS);
    }
}
