package dev.tercet.tally;

import dev.tercet.platform.Disk;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The whole graph's counts at the epochs that have left the {@link ChangeLog}, as sorted {@link Interval}s. A file holds
 * the intervals that begin in one period of six hours, and is named after the period's first epoch.
 *
 * <p>It outlives the tally's other files. No intact record is ever removed, except as {@link Retention} allows. Damaged
 * records are set aside, and leave a gap for {@link HistoryScrub} to fill.
 *
 * <p>All calls block on the disk. Any number of threads may read while one writes.
 */
final class GlobalHistory {
    private static final long PERIOD_MILLIS = 6 * 3_600_000;
    private static final String DAMAGED = ".damaged";

    /** @param hadDamage whether damaged records were found, and set aside */
    record Tidied(List<Interval> intervals, boolean hadDamage) {}

    private final Disk disk;
    private final String folder;
    private final long origin;
    private final long periodEpochs;
    private final NavigableSet<Long> periods = new ConcurrentSkipListSet<>();

    GlobalHistory(Disk disk, Identity identity) {
        this.disk = disk;
        this.folder = identity.historyFolder();
        this.origin = identity.origin();
        this.periodEpochs = identity.epochs(PERIOD_MILLIS);
    }

    void scan() {
        disk.list(folder).stream()
                .filter(name -> name.matches("\\d{1,18}"))
                .map(Long::valueOf)
                .forEach(periods::add);
    }

    List<Long> periods() {
        return List.copyOf(periods);
    }

    /** Fails with CORRUPT if the epoch lies in a gap. Another tally is then asked. */
    Counts at(long epoch) {
        if (epoch < origin) {
            return Counts.ZERO;
        }
        return lastBeginningBy(epoch)
                .filter(interval -> epoch < interval.until())
                .orElseThrow(() -> Checksums.corrupt(folder + " lacks epoch " + epoch))
                .counts();
    }

    /** The intervals in a range of epochs, from the first file that has any. */
    List<Interval> firstIn(long from, long until) {
        long start = lastBeginningBy(from).map(Interval::from).orElse(from);
        for (long period : periods.subSet(periodOf(start), until)) {
            List<Interval> found = Interval.clip(Interval.decodeAll(read(period)), from, until);
            if (!found.isEmpty()) {
                return found;
            }
        }
        return List.of();
    }

    /** Durable once it returns. The intervals must be sorted, and may repeat or precede those that are stored. */
    void add(List<Interval> intervals, Retention retention) {
        intervals.stream()
                .collect(
                        Collectors.groupingBy(interval -> periodOf(interval.from()), TreeMap::new, Collectors.toList()))
                .forEach((period, added) -> {
                    if (!tryToAppend(period, thin(period, added, retention))) {
                        merge(period, added, retention);
                    }
                    periods.add(period);
                });
    }

    /** Verifies one file, sets its damaged records aside, and thins it if it is old enough. */
    Tidied tidy(long period, Retention retention) {
        try (Disk.File file = disk.open(path(period))) {
            file.dropCache();
        }
        return merge(period, List.of(), retention);
    }

    /** May be called only when the history has no gaps, because then every damaged record has been replaced. */
    void deleteDamagedRecords() {
        disk.list(folder).stream()
                .filter(name -> name.endsWith(DAMAGED))
                .forEach(name -> disk.delete(folder + "/" + name));
    }

    private boolean tryToAppend(long period, List<Interval> added) {
        try (Disk.File file = disk.open(path(period))) {
            long size = file.size();
            boolean follows = size == 0
                    || added.isEmpty()
                    || (size % Interval.BYTES == 0
                            && recordAt(file, size / Interval.BYTES - 1)
                                    .filter(last ->
                                            last.until() <= added.getFirst().from())
                                    .isPresent());
            if (follows) {
                appendAndSync(file, Interval.encode(added));
            }
            return follows;
        }
    }

    private Tidied merge(long period, List<Interval> added, Retention retention) {
        byte[] stored = read(period);
        List<Interval> intact = Interval.decodeAll(stored);
        List<Interval> merged = thin(period, union(intact, added), retention);
        boolean hadDamage = intact.size() * Interval.BYTES != stored.length;
        if (hadDamage) {
            try (Disk.File file = disk.open(path(period) + DAMAGED)) {
                appendAndSync(file, damagedRecords(stored));
            }
        }
        if (hadDamage || !merged.equals(intact)) {
            disk.replace(path(period), Interval.encode(merged));
        } else if (!added.isEmpty()) {
            // The records may be left from a process that was killed before it synced them.
            try (Disk.File file = disk.open(path(period))) {
                file.sync();
            }
        }
        return new Tidied(merged, hadDamage);
    }

    private static List<Interval> union(List<Interval> some, List<Interval> more) {
        List<Interval> union = new ArrayList<>();
        Stream.concat(some.stream(), more.stream())
                .sorted(Comparator.comparingLong(Interval::from).thenComparingLong(interval -> -interval.until()))
                .forEachOrdered(interval -> {
                    if (union.isEmpty() || interval.until() > union.getLast().until()) {
                        union.add(interval);
                    }
                });
        return union;
    }

    /** A period is thinned as a whole, so that its file is rewritten only once. */
    private List<Interval> thin(long period, List<Interval> intervals, Retention retention) {
        return retention.mayThinBefore(period + periodEpochs)
                ? intervals.stream()
                        .filter(interval -> retention.needsAnyOf(interval.from(), interval.until()))
                        .toList()
                : intervals;
    }

    private Optional<Interval> lastBeginningBy(long epoch) {
        for (long period : periods.headSet(epoch, true).reversed()) {
            try (Disk.File file = disk.open(path(period))) {
                Optional<Interval> found = search(file, epoch);
                if (found.isPresent()) {
                    return found;
                }
            }
        }
        return Optional.empty();
    }

    /** A binary search that steps over damaged records. */
    private static Optional<Interval> search(Disk.File file, long epoch) {
        Optional<Interval> found = Optional.empty();
        for (long low = 0, high = file.size() / Interval.BYTES; low < high; ) {
            long middle = (low + high) >>> 1;
            Optional<Interval> probe = Optional.empty();
            for (long index = middle; index >= low && probe.isEmpty(); index--) {
                probe = recordAt(file, index);
            }
            if (probe.isPresent() && probe.get().from() > epoch) {
                high = middle;
            } else {
                found = probe.isPresent() ? probe : found;
                low = middle + 1;
            }
        }
        return found;
    }

    private static Optional<Interval> recordAt(Disk.File file, long index) {
        return Interval.decode(file.read(index * Interval.BYTES, Interval.BYTES), 0);
    }

    private static byte[] damagedRecords(byte[] stored) {
        ByteArrayOutputStream damaged = new ByteArrayOutputStream();
        for (int offset = 0; offset < stored.length; offset += Interval.BYTES) {
            if (Interval.decode(stored, offset).isEmpty()) {
                damaged.writeBytes(Arrays.copyOfRange(stored, offset, offset + Interval.BYTES));
            }
        }
        return damaged.toByteArray();
    }

    private static void appendAndSync(Disk.File file, byte[] bytes) {
        file.append(bytes, 0, bytes.length);
        file.sync();
    }

    private byte[] read(long period) {
        return disk.readAll(path(period));
    }

    private long periodOf(long epoch) {
        return epoch - Math.floorMod(epoch, periodEpochs);
    }

    private String path(long period) {
        return folder + "/" + period;
    }
}
