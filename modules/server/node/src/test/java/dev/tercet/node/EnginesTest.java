package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.engine.Engine;
import dev.tercet.http.Backend;
import dev.tercet.jvm.FileDisk;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.jvm.calls.HostNetwork;
import dev.tercet.model.Edges;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real threads, sockets and files, with the registry and the ledgers in memory. */
@Tag("slow")
@Timeout(300)
class EnginesTest {
    private static final Rpc<String, String> ECHO = new Rpc<>("echo", String.class, String.class);

    private record Host(String name, HostScheduler scheduler, HostNetwork network, Bridge bridge) {}

    private final Registry registry = new ScratchRegistry();
    private final Ledgers ledgers = new ScratchLedgers();
    private final List<Host> hosts = new ArrayList<>();
    private final CountDownLatch retired = new CountDownLatch(2);
    private final CountDownLatch restored = new CountDownLatch(1);

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        hosts.forEach(host -> host.scheduler.close());
        hosts.forEach(host -> host.network.close());
    }

    @Test
    void aRetiredNodeServesNothingAndWorksAgainOnceItIsRestored() throws Exception {
        Topology topology = WarmUp.topology();
        for (String name : topology.nodeNames()) {
            start(topology, name);
        }
        Host staying = hosts.getFirst();
        Host leaving = hosts.getLast();
        String site = topology.siteName(topology.siteOf(leaving.name));
        assertThat(trianglesAfter(leaving, 1, 2)).isZero();

        succeed(staying, backend -> {
            backend.operations().retire(site);
            return true;
        });
        retired.await();
        assertThatThrownBy(() -> leaving.bridge.run(_ -> {})).isInstanceOf(TercetException.class);
        assertThatThrownBy(() -> staying.network
                        .call(leaving.name, ECHO, "hello", 60_000)
                        .get())
                .hasMessageContaining("does not serve");
        assertThat(trianglesAfter(staying, 2, 3)).isZero();

        succeed(staying, backend -> {
            backend.operations().restore(site);
            return true;
        });
        restored.countDown();
        assertThat(trianglesAfter(leaving, 3, 1)).isOne();
        assertThat(staying.network.call(leaving.name, ECHO, "hello", 60_000).get())
                .isEqualTo("hello");
    }

    private static long trianglesAfter(Host host, long one, long other) throws InterruptedException {
        Ingest.Batch batch = new Ingest.Batch(null, 0, Edges.wrap(new long[] {one, other}));
        long stamp = succeed(host, backend -> backend.ingest().save(batch)).stamp();
        return succeed(host, backend -> backend.answers().count(Moment.asOf(stamp)))
                .triangles();
    }

    /** Repeats the call until it succeeds. */
    private static <T> T succeed(Host host, Function<Backend, T> call) throws InterruptedException {
        while (true) {
            try {
                return host.bridge.call(call);
            } catch (TercetException notYet) {
                Thread.sleep(100);
            }
        }
    }

    private void start(Topology topology, String name) throws IOException {
        HostScheduler scheduler = new HostScheduler(() -> 0);
        HostNetwork network = HostNetwork.listen(scheduler, topology, name, Optional.empty(), null);
        Bridge bridge = new Bridge(UnaryOperator.identity());
        hosts.add(new Host(name, scheduler, network, bridge));
        Function<Scope, Engine> join = scope -> {
            network.serve(ECHO, text -> text);
            FileDisk disk = new FileDisk(folder.resolve(name));
            Platform platform =
                    new Platform(scheduler, scope, network, registry, ledgers, disk, 1, 256 << 20, network::bytesSent);
            Engine engine = new Engine(platform, topology, name);
            engine.start();
            return engine;
        };
        Engines.Retirement retirement = () -> {
            retired.countDown();
            restored.await();
            return true;
        };
        Thread.ofPlatform()
                .daemon()
                .start(new FutureTask<>(() -> Engines.run(scheduler, network, bridge, join, retirement)));
    }
}
