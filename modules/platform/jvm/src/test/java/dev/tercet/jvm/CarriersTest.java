package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

class CarriersTest {
    private static final CompletableFuture<Void> LOCK = new CompletableFuture<>();

    /** Its initializer waits, as one does for the lock of a jar. Every virtual thread that needs it keeps its carrier. */
    private static final class Slow {
        static {
            LOCK.join();
        }

        static void use() {}
    }

    @Test
    void aTaskRunsAlthoughEveryCarrierWaitsForItInAClassInitializer() {
        VirtualThreadSchedulerMXBean pool = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            // The first two threads that come to help get stuck too.
            int stuck = pool.getParallelism() + 2;
            CompletableFuture<?>[] users = new CompletableFuture<?>[stuck];
            for (int user = 0; user < stuck; user++) {
                users[user] = CompletableFuture.runAsync(Slow::use, Thread::startVirtualThread);
            }
            scheduler.scope().spawn("holder", () -> {
                scheduler.sleep(100);
                LOCK.complete(null);
            });
            try {
                assertThat(CompletableFuture.allOf(users)).succeedsWithin(Duration.ofSeconds(60));
            } finally {
                LOCK.complete(null);
            }
        }
    }
}
