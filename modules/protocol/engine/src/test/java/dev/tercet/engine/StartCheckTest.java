package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StartCheckTest {
    @Test
    void aNodeCanRefuseThePartsOfTheFoundingThoughItsFileLeavesThemOut() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 1))).startAll()) {
            cluster.awaitWhole();
            Machine machine = cluster.world.machine("b-1");
            machine.kill();
            Topology file = cluster.topology.with(Settings.DEFAULT.withParts(0, 1));
            Engine engine = new Engine(machine.boot(), file, "b-1");
            CompletableFuture<Boolean> started = machine.start(() -> {
                engine.startChecked(founded -> {
                    throw new TercetException(ErrorCode.BAD_REQUEST, "no room for " + founded.parts() + " part");
                });
                return true;
            });
            cluster.world.runFor(10_000);
            assertThat(started.exceptionNow()).hasMessage("no room for 1 part");
        }
    }

    @Test
    void aRestoredSiteIsNotAwaitedForANodeThatHasRefused() {
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, Settings.DEFAULT.withParts(1, 1))).startAll()) {
            cluster.awaitWhole();
            Machine machine = cluster.world.machine("c-1");
            machine.wipe();
            cluster.world.runFor(5_000);
            cluster.operate(operations -> operations.retire("c"));
            cluster.awaitWhole();
            cluster.operate(operations -> operations.restore("c"));
            Engine engine = new Engine(machine.boot(), cluster.topology, "c-1");
            CompletableFuture<Boolean> started = machine.start(() -> {
                engine.startChecked(_ -> {
                    throw new TercetException(ErrorCode.BAD_REQUEST, "no room");
                });
                return true;
            });
            cluster.world.runFor(5_000);
            assertThat(started).isCompletedExceptionally();
            assertThat(cluster.record().isAwaited(2)).isFalse();
        }
    }
}
