package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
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
     */
    void raise(List<Ring> rings, long scannedAt) {
        store.change(draft -> {
            requireNoErasureMissed(draft, rings, scannedAt);

            NavigableMap<Long, Summary> known = platform.scheduler().offload(() -> overlapping(draft.base(), rings));
            Set<Long> watched = draft.lists().numbers(Alerts.ListName.WATCH);
            for (Ring ring : rings) {
                List<StoredAlert> related = known.values().stream()
                        .filter(alert -> Growth.belongsTo(ring, alert))
                        .flatMap(alert -> draft.get(alert.id()).stream())
                        .filter(alert -> takesIn(alert, ring, watched))
                        .toList();
                for (StoredAlert alert : related.isEmpty() ? raised(draft, ring) : Growth.of(related, ring)) {
                    draft.put(alert);
                    known.put(alert.summary().id(), alert.summary());
                }
            }
            return true;
        });
    }

    private List<StoredAlert> raised(Draft draft, Ring ring) {
        return makeRoom(draft) ? List.of(draft.add(ring)) : List.of();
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
        store.change(draft -> {
            check.run();
            forget(draft, erased);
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
            Set<Long> found = new TreeSet<>(erasedAmong(draft.base()::mentions, erasedAt));
            for (PageName name : draft.base().withoutSkeleton()) {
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

    private void forget(Draft draft, Erasures erased) {
        Scheduler scheduler = platform.scheduler();
        Index base = draft.base();
        draft.setLists(scheduler.offload(() -> base.lists().without(erased)));
        for (PageName name : scheduler.offload(() -> base.pages().entrySet().stream()
                .filter(page -> erased.touch(page.getValue()))
                .map(Map.Entry::getKey)
                .toList())) {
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
                () -> store.index().ranked().stream()
                        .mapToLong(Summary::formed)
                        .max()
                        .orElse(watermark));
        store.change(draft -> {
            draft.base().pages().forEach((name, page) -> {
                if (page.alerts().stream().anyMatch(alert -> alert.formed() < formedAfter)) {
                    draft.rewrite(
                            name.page(),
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

    private static NavigableMap<Long, Summary> overlapping(Index index, List<Ring> rings) {
        Set<Long> members = new HashSet<>();
        rings.stream().flatMap(Ring::reach).forEach(members::add);
        NavigableMap<Long, Summary> found = new TreeMap<>();
        index.ranked().stream()
                .filter(alert -> alert.members().stream().anyMatch(members::contains))
                .forEach(alert -> found.put(alert.id(), alert));
        return found;
    }

    /**
     * An alert that has long been quiet, or is near its end, does not hide what its members do later. Nor does a closed
     * one hide members for whom it has no room, and no alert hides a watched one.
     */
    private boolean takesIn(StoredAlert alert, Ring ring, Set<Long> watched) {
        Summary summary = alert.summary();
        long members = Stream.concat(summary.members().stream(), ring.members().stream())
                .distinct()
                .count();
        boolean needsRoom = summary.isClosed()
                || ring.members().stream()
                        .anyMatch(member ->
                                watched.contains(member) && !summary.members().contains(member));
        return alert.lastActive() >= ring.formed() - tuning.quietMillis
                && summary.formed() >= ring.formed() - tuning.keepMillis / 2
                && !(needsRoom && members > Ring.MAX_MEMBERS);
    }

    /** A full store drops its oldest alert on which no analyst has worked. If there is none, the new alert is dropped. */
    private boolean makeRoom(Draft draft) {
        if (draft.size() < tuning.maxAlerts) {
            return true;
        }
        Optional<Long> oldest = draft.base().pages().values().stream()
                .flatMap(page -> page.untouched().stream())
                .filter(id -> draft.get(id).isPresent())
                .findFirst();
        oldest.ifPresent(draft::remove);
        platform.counters().increment(Counter.ALERTS_DROPPED);
        return oldest.isPresent();
    }
}
