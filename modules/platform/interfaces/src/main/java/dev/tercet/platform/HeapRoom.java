package dev.tercet.platform;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The heap that all large reads on a node share. Each reserves the most that it can need, and waits until that is free. */
public final class HeapRoom {
    /** A read may wait for those of later levels. So one of each level can always run, and none waits in a circle. */
    public enum Level {
        ANSWER,
        DUTY,
        PART
    }

    private static final class Claim {
        private final Level level;
        private final long bytes;
        private boolean isGranted;

        Claim(Level level, long bytes) {
            this.level = level;
            this.bytes = bytes;
        }
    }

    private final HeapBudget account;
    private final Signal granted;
    /** In the order in which they came. */
    private final List<Claim> claims = new ArrayList<>();

    private long freeBytes;

    HeapRoom(Scheduler scheduler, HeapBudget account, long bytes) {
        this.account = account;
        this.granted = new Signal(scheduler);
        this.freeBytes = bytes;
    }

    /** Fails with TOO_COSTLY if the read's time runs out before there is room. */
    public <T> T holding(Level level, long bytes, Read read, Supplier<T> work) {
        Claim claim = new Claim(level, bytes);
        claims.add(claim);
        try {
            grant();
            if (!claim.isGranted) {
                read.await(granted, () -> claim.isGranted);
            }
            return work.get();
        } finally {
            claims.remove(claim);
            if (claim.isGranted) {
                freeBytes += bytes;
                account.take(HeapBudget.Use.READS, -bytes);
            }
            grant();
        }
    }

    /** Later levels come first, since they let the earlier ones end. */
    private void grant() {
        for (Level level : List.of(Level.values()).reversed()) {
            List<Claim> queue =
                    claims.stream().filter(claim -> claim.level == level).toList();
            for (int i = 0; i < queue.size(); i++) {
                Claim claim = queue.get(i);
                if (!claim.isGranted) {
                    if (i == 0) {
                        account.take(HeapBudget.Use.READS, claim.bytes);
                    } else if (claim.bytes > freeBytes || !account.tryTake(HeapBudget.Use.READS, claim.bytes)) {
                        break;
                    }
                    claim.isGranted = true;
                    freeBytes -= claim.bytes;
                    granted.fire();
                }
            }
        }
    }
}
