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
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Verifies the snapshot and the log from which a tally would restart, and repairs them while it goes on serving. A
 * damaged snapshot is written again from memory. A damaged entry of the log is fetched from the other replica.
 */
final class TableScrub {
    private final Scheduler scheduler;
    private final Disk disk;
    private final Counters counters;
    private final Store store;
    private final OtherTallies others;
    private final Consumer<TercetException> onLoss;

    /** @param onLoss is told if no replica has some entry intact, so that the tally must be rebuilt */
    TableScrub(Platform platform, Store store, OtherTallies others, Consumer<TercetException> onLoss) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.counters = platform.counters();
        this.store = store;
        this.others = others;
        this.onLoss = onLoss;
    }

    /** Fails with CORRUPT if damage remains. */
    void run(LongConsumer throttle, Consumer<String> onDamage) {
        try {
            store.verifySnapshot(throttle);
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            onDamage.accept(e.getMessage());
            store.takeSnapshot();
            store.verifySnapshot(throttle);
            counters.increment(Counter.TALLY_FILE_REPAIRS);
        }
        long last = store.lastEntryEpoch();
        for (long checked = store.log().span().floor(); checked < last; ) {
            long after = checked;
            checked = store.log().reading(after, span -> checkSegment(span.inNextSegment(after), throttle, onDamage));
        }
    }

    /** Returns the epoch of the segment's last entry. */
    private long checkSegment(List<Stored> entries, LongConsumer throttle, Consumer<String> onDamage) {
        Segment segment = entries.getFirst().segment();
        List<Stored> damaged = findDamaged(segment, entries, throttle);
        if (!damaged.isEmpty()) {
            onDamage.accept(segment.path + " has " + damaged.size() + " damaged entries");
            Map<Long, byte[]> replacements = new HashMap<>();
            damaged.forEach(stored -> replacements.put(stored.epoch(), goodCopy(stored)));
            store.rewrite(segment, replacements);
            counters.increment(Counter.TALLY_FILE_REPAIRS);
        }
        return entries.getLast().epoch();
    }

    /** Opens the file afresh, as a restart would. The log's own handle would not notice a lost name or label. */
    private List<Stored> findDamaged(Segment segment, List<Stored> entries, LongConsumer throttle) {
        // The newest file is left in the cache, since nearly every query reads it.
        if (entries.getLast().epoch() < store.lastEntryEpoch()) {
            scheduler.offload(segment.file()::dropCache);
        }
        List<Stored> damaged = new ArrayList<>();
        for (List<Stored> left = entries; !left.isEmpty(); ) {
            List<Stored> step = Stored.firstBytes(left, store.tuning().stepBytes);
            damaged.addAll(scheduler.offload(() -> {
                try (Disk.File file = disk.open(segment.path)) {
                    return step.stream()
                            .filter(stored -> stored.intactIn(file).isEmpty())
                            .toList();
                }
            }));
            throttle.accept(Stored.bytes(step));
            left = left.subList(step.size(), left.size());
        }
        return damaged;
    }

    private byte[] goodCopy(Stored stored) {
        Optional<byte[]> found = scheduler
                .offload(() -> stored.intactIn(stored.segment().file()))
                .or(() -> others.entry(stored.epoch()))
                .filter(stored::isEncodedBy);
        if (found.isEmpty()) {
            TercetException lost =
                    Checksums.corrupt("no replica has the entry for epoch " + stored.epoch() + " intact");
            onLoss.accept(lost);
            throw lost;
        }
        return found.get();
    }
}
