package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.Membership;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AssignmentTest {
    /** A real process can be paused in the middle of a turn, which the simulated runtime never does. */
    @Test
    void aPauseBetweenTwoReadingsOfTheClockMakesNoSiteAway() {
        try (Cluster cluster = new Cluster(1, Topologies.of(3, 1))) {
            Machine machine = cluster.world.machine("a-1");
            Platform platform = machine.platform();
            AtomicLong paused = new AtomicLong();
            Scheduler pausing = (Scheduler) Proxy.newProxyInstance(
                    Scheduler.class.getClassLoader(),
                    new Class<?>[] {Scheduler.class},
                    (_, method, arguments) -> method.getName().equals("monotonicMillis")
                            ? platform.scheduler().monotonicMillis() + paused.addAndGet(60_000)
                            : method.invoke(platform.scheduler(), arguments));
            Membership node = cluster.nodes.get("a-1").membership();
            Assignment assignment =
                    new Assignment(platform.withScheduler(pausing), node.state(), node.peers(), node.links());

            assertThat(machine.call(() -> assignment.wanted(true, false))).isEmpty();
        }
    }
}
