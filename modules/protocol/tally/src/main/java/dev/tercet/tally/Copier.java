package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.TallyTuning;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Fills a replica's empty folder by a {@link CopyPlan}. Each piece comes from the first replica that can supply it. */
final class Copier {
    private final Scheduler scheduler;
    private final TallyTuning tuning;
    private final Disk disk;
    private final Identity identity;
    private final OtherTallies others;
    private final FullDisk fullDisk;
    private final CopyPlan plan;
    private final ChangeLog log;

    Copier(Platform platform, Identity identity, Pool memory, OtherTallies others, CopyPlan plan) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().tally();
        this.disk = platform.disk();
        this.identity = identity;
        this.others = others;
        this.fullDisk = new FullDisk(platform);
        this.plan = plan;
        this.log = new ChangeLog(platform, identity, memory, plan.log().after());
    }

    /** The snapshot gets its name last, so that half a copy never loads. Fails if no replica has some piece. */
    void run() {
        String draft = identity.tablePath(Store.NEW_SNAPSHOT);
        try (log;
                Disk.File snapshot = scheduler.offload(() -> disk.open(draft))) {
            // The oldest entries come first, because their sources are about to drop them.
            copyLog(plan.log().through());
            long ended = 0;
            for (List<CopyPlan.Offer> offers : plan.byShard()) {
                ended = Math.max(ended, persist("a shard of the table", () -> copySection(offers, snapshot)));
            }
            copyLog(ended);
            fullDisk.retry(log::sync);
            scheduler.offload(snapshot::sync);
        }
        scheduler.offload(() -> disk.rename(draft, identity.tablePath(Store.SNAPSHOT)));
    }

    private void copyLog(long through) {
        for (long last; (last = log.span().lastEpoch()) < through; ) {
            long after = last;
            persist(
                    "the entry after epoch " + after,
                    () -> others.replicas().stream()
                            .filter(node -> copyEntries(node, after))
                            .findFirst());
        }
    }

    private boolean copyEntries(String node, long after) {
        others.entries(node, after, tail -> {
            Optional<Entry> large = tail.large();
            if (large.isPresent()) {
                return others.fetch(large.get(), "tail", entry -> fullDisk.retry(() -> log.add(log.writeLarge(entry))));
            }
            for (byte[] bytes : tail.entries()) {
                fullDisk.retry(log::makeRoom);
                log.add(log.next(bytes), bytes);
            }
            return true;
        });
        return log.span().lastEpoch() > after;
    }

    /** Returns the epoch at which the section ended, or nothing if no offer could be had. */
    private Optional<Long> copySection(List<CopyPlan.Offer> offers, Disk.File snapshot) {
        long start = scheduler.offload(snapshot::size);
        for (CopyPlan.Offer offer : offers) {
            OptionalLong ended = others.section(offer, bytes -> append(snapshot, bytes));
            if (ended.isPresent()) {
                return Optional.of(ended.getAsLong());
            }
            scheduler.offload(() -> snapshot.truncate(start));
        }
        return Optional.empty();
    }

    /** Giving up means copying everything again, so a link that fails for a moment is waited for. */
    private <T> T persist(String piece, Supplier<Optional<T>> attempt) {
        for (int attempts = 1; ; attempts++) {
            Optional<T> copied = attempt.get();
            if (copied.isPresent()) {
                return copied.get();
            }
            if (attempts == tuning.copyAttempts) {
                throw new TercetException(ErrorCode.NOT_READY, "no replica in reach has " + piece);
            }
            scheduler.sleep(tuning.maintenanceMillis);
        }
    }

    private void append(Disk.File snapshot, byte[] bytes) {
        long size = scheduler.offload(snapshot::size);
        fullDisk.retry(() -> scheduler.offload(() -> {
            if (snapshot.size() > size) {
                snapshot.truncate(size);
            }
            snapshot.append(bytes, 0, bytes.length);
        }));
    }
}
