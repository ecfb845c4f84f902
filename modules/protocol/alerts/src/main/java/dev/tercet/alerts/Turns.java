package dev.tercet.alerts;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Signal;
import java.util.function.Supplier;

/** Lets one task at a time do something that waits. A task that cannot get its turn in time fails with OVERLOADED. */
final class Turns {
    private final Signal freed;
    private final long patienceMillis;
    private boolean isTaken;

    Turns(Platform platform) {
        this.freed = new Signal(platform.scheduler());
        this.patienceMillis = platform.tuning().alerts().patienceMillis;
    }

    <T> T take(Supplier<T> work) {
        if (!freed.await(() -> !isTaken, patienceMillis)) {
            throw new TercetException(ErrorCode.OVERLOADED, "this node is busy with other alerts");
        }
        isTaken = true;
        try {
            return work.get();
        } finally {
            isTaken = false;
            freed.fire();
        }
    }

    void run(Runnable work) {
        take(() -> {
            work.run();
            return true;
        });
    }
}
