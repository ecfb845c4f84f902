package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Verifies the files from which a tally would restart, and repairs them while it goes on serving. A damaged snapshot is
 * written again from memory. A damaged entry of the log is fetched from any replica.
 *
 * <p>If none has the entry, a new snapshot makes it unnecessary for a restart. Questions that need it then fail, and the
 * replica counts as damaged, until a copy turns up or the entry leaves the history.
 */
final class TableScrub {
    private final Scheduler scheduler;
    private final Disk disk;
    private final Counters counters;
    private final Store store;
    private final OtherTallies others;

    /** The epochs of the entries that are known to be damaged. */
    private final NavigableSet<Long> damagedEntries = new TreeSet<>();

    private boolean isSnapshotDamaged;

    TableScrub(Platform platform, Store store, OtherTallies others) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.counters = platform.counters();
        this.store = store;
        this.others = others;
    }

    /** False while known damage would keep a restart from reaching the store's durable epoch. */
    boolean canRestart() {
        return !isSnapshotDamaged && damagedEntries.higher(store.snapshotEpoch()) == null;
    }

    boolean isDamaged(Stored stored) {
        return damagedEntries.contains(stored.epoch());
    }

    /** The epoch of the last entry through this one that is known to be damaged, or 0. */
    long lastDamagedThrough(long epoch) {
        return Objects.requireNonNullElse(damagedEntries.floor(epoch), 0L);
    }

    /** Fails with CORRUPT if damage remains. */
    void run(LongConsumer throttle, Consumer<String> onDamage) {
        checkSnapshot(throttle, onDamage);
        if (!store.isQuietMarkIntact()) {
            onDamage.accept("the mark of its quiet time was damaged");
            store.rewriteQuietMark();
        }
        long last = store.log().written();
        for (long checked = store.log().span().floor(); checked < last; ) {
            long after = checked;
            checked = store.log()
                    .reading(after, _ -> checkSegment(store.log().writtenInNextSegment(after), throttle, onDamage));
        }
        damagedEntries.headSet(store.log().span().floor(), true).clear();
        if (!canRestart()) {
            store.takeSnapshot();
        }
        if (!damagedEntries.isEmpty()) {
            throw Checksums.corrupt(
                    "no replica in reach has the entry for epoch " + damagedEntries.first() + " intact");
        }
    }

    private void checkSnapshot(LongConsumer throttle, Consumer<String> onDamage) {
        try {
            store.verifySnapshot(throttle);
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            isSnapshotDamaged = true;
            onDamage.accept(e.getMessage());
            store.takeSnapshot();
            store.verifySnapshot(throttle);
            counters.increment(Counter.TALLY_FILE_REPAIRS);
        }
        isSnapshotDamaged = false;
    }

    /** Returns the epoch of the segment's last entry. */
    private long checkSegment(List<Stored> entries, LongConsumer throttle, Consumer<String> onDamage) {
        Segment segment = entries.getFirst().segment();
        List<Stored> damaged = findDamaged(segment, entries, throttle);
        damagedEntries
                .subSet(entries.getFirst().epoch(), true, entries.getLast().epoch(), true)
                .clear();
        if (!damaged.isEmpty()) {
            damaged.forEach(stored -> damagedEntries.add(stored.epoch()));
            onDamage.accept(segment.path + " has " + damaged.size() + " damaged entries");
            Map<Boolean, List<Stored>> byLargeness =
                    damaged.stream().collect(Collectors.partitioningBy(stored -> others.isLarge(stored.entry())));
            repair(segment, goodCopies(byLargeness.getOrDefault(false, List.of())));
            for (Stored large : byLargeness.getOrDefault(true, List.of())) {
                others.fetch(large.entry(), "repair", good -> repair(segment, Map.of(large.epoch(), good::appendTo)));
            }
        }
        return entries.getLast().epoch();
    }

    private void repair(Segment segment, Map<Long, Consumer<Disk.File>> replacements) {
        if (!replacements.isEmpty()) {
            store.log().rewrite(segment, replacements);
            damagedEntries.removeAll(replacements.keySet());
            counters.increment(Counter.TALLY_FILE_REPAIRS);
        }
    }

    /** Opens the file afresh, as a restart would. The log's own handle would not notice a lost name or label. */
    private List<Stored> findDamaged(Segment segment, List<Stored> entries, LongConsumer throttle) {
        scheduler.offload(segment.file()::dropCache);
        List<Stored> damaged = new ArrayList<>();
        for (List<Stored> left = entries; !left.isEmpty(); ) {
            List<Stored> step = Stored.firstBytes(left, store.tuning().stepBytes);
            damaged.addAll(scheduler.offload(() -> {
                try (Disk.File file = disk.open(segment.path)) {
                    return step.stream()
                            .filter(stored -> !stored.isIntactIn(file))
                            .toList();
                }
            }));
            throttle.accept(Stored.bytes(step));
            left = left.subList(step.size(), left.size());
        }
        return damaged;
    }

    /** By epoch. One call brings several entries, so a run of damaged ones does not cost a round trip each. */
    private Map<Long, Consumer<Disk.File>> goodCopies(List<Stored> damaged) {
        Map<Long, Stored> wanted = damaged.stream().collect(Collectors.toMap(Stored::epoch, stored -> stored));
        Map<Long, Consumer<Disk.File>> found = new HashMap<>();
        Consumer<byte[]> offer = bytes -> {
            Stored stored = wanted.get(Entry.decode(bytes).epoch());
            if (stored != null && stored.isEncodedBy(bytes)) {
                found.put(stored.epoch(), file -> file.append(bytes, 0, bytes.length));
            }
        };
        for (Stored stored : damaged) {
            scheduler.offload(stored::intact).ifPresent(offer);
            for (String node : others.replicas()) {
                if (!found.containsKey(stored.epoch())) {
                    others.entries(node, stored.entry().previous(), tail -> {
                        tail.entries().forEach(offer);
                        return false;
                    });
                }
            }
        }
        return found;
    }
}
