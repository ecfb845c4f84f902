package dev.tercet.jvm;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.platform.Platform;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

class FakeRuntimeTest extends RuntimeContract {
    private final World world = new World(1, Topologies.of(2, 1)).bootAll();

    @AfterEach
    void close() {
        world.close();
    }

    @Override
    Platform near() {
        return world.machine("a-1").platform();
    }

    @Override
    Platform far() {
        return world.machine("b-1").platform();
    }

    @Override
    void stopFar() {
        world.machine("b-1").kill();
    }

    @Override
    <T> T finish(CompletableFuture<T> future) {
        return world.await(future);
    }
}
