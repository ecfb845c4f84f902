package dev.tercet.platform;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The heap that a node's large jobs of one kind share, such as its reads. Each reserves the most that it can need, and
 * waits until that is free. The first in the queue never waits.
 */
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
    private final HeapBudget.Use use;
    private final Signal granted;
    /** In the order in which they came. */
    private final List<Claim> claims = new ArrayList<>();

    private long freeBytes;

    public HeapRoom(Scheduler scheduler, HeapBudget account, HeapBudget.Use use, long bytes) {
        this.use = use;
        this.account = account;
        this.granted = new Signal(scheduler);
        this.freeBytes = bytes;
    }

    /** Fails with TOO_COSTLY if the read's time runs out before there is room. */
    public <T> T holding(Level level, long bytes, Read read, Supplier<T> work) {
        return holding(new Claim(level, bytes), claim -> read.await(granted, () -> claim.isGranted), work);
    }

    /** For a job that waits for no other. Fails with NO_REPLY if the time runs out before there is room. */
    public <T> T holding(long bytes, long timeoutMillis, Supplier<T> work) {
        Consumer<Claim> wait = claim -> {
            if (!granted.await(() -> claim.isGranted, timeoutMillis)) {
                throw new TercetException(ErrorCode.NO_REPLY, "the heap had no room in time");
            }
        };
        return holding(new Claim(Level.PART, bytes), wait, work);
    }

    private <T> T holding(Claim claim, Consumer<Claim> wait, Supplier<T> work) {
        claims.add(claim);
        try {
            grant();
            if (!claim.isGranted) {
                wait.accept(claim);
            }
            return work.get();
        } finally {
            claims.remove(claim);
            if (claim.isGranted) {
                freeBytes += claim.bytes;
                account.take(use, -claim.bytes);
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
                        account.take(use, claim.bytes);
                    } else if (claim.bytes > freeBytes || !account.tryTake(use, claim.bytes)) {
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
