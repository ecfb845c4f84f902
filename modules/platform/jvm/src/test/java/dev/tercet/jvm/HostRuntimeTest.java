package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Wire;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class HostRuntimeTest extends RuntimeContract {
    private final Topology topology = RealNode.pair(RealNode.freePort(), RealNode.freePort());

    @TempDir
    Path folder;

    private RealNode near;
    private RealNode far;

    /** A JVM's first call loads so many classes that the caller may give its peer up as silent. */
    @BeforeAll
    static void loadClasses(@TempDir Path scratch) {
        Topology pair = RealNode.pair(RealNode.freePort(), RealNode.freePort());
        try (RealNode a = RealNode.start(pair, "a-1", scratch, Optional.empty());
                RealNode b = RealNode.start(pair, "b-1", scratch, Optional.empty())) {
            b.network().serve(RPC, blob -> blob);
            a.network()
                    .call("b-1", RPC, SMALL, LONG_MILLIS)
                    .exceptionally(_ -> null)
                    .join();
        }
    }

    @BeforeEach
    void start() {
        near = start("a-1", null);
        far = start("b-1", null);
    }

    private RealNode start(String name, Path tls) {
        return RealNode.start(topology, name, folder, Optional.ofNullable(tls));
    }

    @AfterEach
    void stop() {
        near.close();
        far.close();
    }

    @Override
    Platform near() {
        return near.platform();
    }

    @Override
    Platform far() {
        return far.platform();
    }

    @Override
    void stopFar() {
        far.close();
    }

    @Override
    <T> T finish(CompletableFuture<T> future) {
        return future.orTimeout(2 * LONG_MILLIS, TimeUnit.MILLISECONDS).join();
    }

    private void restartFar(Path tls) {
        far.close();
        far = start("b-1", tls);
        far.network().serve(RPC, blob -> blob);
    }

    private boolean answersWithin(int attempts) {
        return finish(near().scope().async(() -> {
            for (int attempt = 0; attempt < attempts; attempt++) {
                try {
                    return call(SMALL, 1_000) != null;
                } catch (TercetException notYet) {
                    scheduler().sleep(100);
                }
            }
            return false;
        }));
    }

    @Test
    void aCallerOfAnotherFormatIsToldWhyItIsRefused() {
        far.network().serve(RPC, blob -> blob);
        MethodDescriptor<byte[], byte[]> method = Protocol.method(RPC.name()).toBuilder()
                .setFullMethodName("tercet.v" + (Build.FORMAT + 1) + "/" + RPC.name())
                .build();
        ManagedChannel channel = Grpc.newChannelBuilderForAddress(
                        "localhost", topology.node("b-1").orElseThrow().port(), InsecureChannelCredentials.create())
                .build();
        try {
            CompletableFuture<Status> end = new CompletableFuture<>();
            ClientCall<byte[], byte[]> call = channel.newCall(method, CallOptions.DEFAULT);
            call.start(
                    new ClientCall.Listener<>() {
                        @Override
                        public void onClose(Status status, Metadata trailers) {
                            end.complete(status);
                        }
                    },
                    new Metadata());
            call.request(1);
            call.sendMessage(Wire.encode(SMALL));
            call.halfClose();
            assertThat(finish(end).getDescription())
                    .startsWith("b-1 runs release " + Build.VERSION + " of format " + Build.FORMAT);
        } finally {
            channel.shutdownNow();
        }
    }

    /** Nodes on one host have the same names in their certificates, so TLS would not tell them apart. */
    @Test
    void aNodeDoesNotAnswerForAnother() {
        far.close();
        Topology.Node place = topology.node("b-1").orElseThrow();
        Topology.Node other = new Topology.Node("b-2", place.host(), place.port(), 0);
        List<Topology.Site> sites =
                List.of(topology.sites().getFirst(), new Topology.Site("b", "1", 1, 1, List.of(other)));
        far = RealNode.start(new Topology(sites, List.of(), null), "b-2", folder, Optional.empty());
        far.network().serve(RPC, blob -> blob);
        String outcome =
                finish(near.network().call("b-1", RPC, SMALL, LONG_MILLIS).handle((_, failure) -> "" + failure));
        assertThat(outcome).contains("a call to b-1 reached b-2");
    }

    @Test
    void aTimedOutWaitLeavesNothingOnTheFuture() {
        CompletableFuture<Void> longLived = new CompletableFuture<>();
        inTask(() -> IntStream.range(0, 50)
                .forEach(_ -> assertFails(ErrorCode.NO_REPLY, () -> scheduler().await(longLived, 1))));
        assertThat(longLived.getNumberOfDependents()).isZero();
    }

    @Test
    void anEscapedExceptionHaltsTheNode() {
        CompletableFuture<Boolean> halted = new CompletableFuture<>();
        try (HostScheduler scheduler = new HostScheduler(() -> 0, () -> halted.complete(true))) {
            scheduler.scope().spawn("broken", () -> List.of().getFirst());
            assertThat(finish(halted)).isTrue();
        }
    }

    @Test
    void anInterruptClosesNoFile() {
        try (Disk.File file = near().disk().open("log/1")) {
            Thread.currentThread().interrupt();
            file.append(SMALL.bytes(), 0, 3);
            file.sync();
            assertThat(file.read(0, 3)).isEqualTo(SMALL.bytes());
        } finally {
            Thread.interrupted();
        }
    }

    @Test
    void aRestartedPeerIsReachedWithoutBackoff() {
        stopFar();
        assertThat(answersWithin(30)).isFalse();
        restartFar(null);
        assertThat(answersWithin(5)).isTrue();
    }

    @Test
    void aConnectionThatSwallowsEverythingIsReplaced() throws IOException {
        stopFar();
        ServerSocket blackHole = new ServerSocket(
                topology.node("b-1").orElseThrow().tunnelPort(), 1, InetAddress.getByName("localhost"));
        near().network().call("b-1", RPC, SMALL, LONG_MILLIS);
        try (var _ = blackHole.accept()) {
            blackHole.close();
            restartFar(null);
            assertThat(answersWithin(10)).isTrue();
        }
    }

    @Test
    void withTlsOnlyHoldersOfTheAuthoritysCertificatesAreServed() throws Exception {
        Path ours = TestCertificates.write(folder.resolve("ours"), "a-1", "b-1");
        restartFar(ours);
        assertThat(answersWithin(2)).as("in the clear").isFalse();

        Path theirs = TestCertificates.write(folder.resolve("theirs"), "a-1");
        Files.write(theirs.resolve("ca.pem"), Files.readAllBytes(ours.resolve("ca.pem")));
        near.close();
        near = start("a-1", theirs);
        assertThat(answersWithin(3)).as("with another authority's certificate").isFalse();

        near.close();
        near = start("a-1", ours);
        assertThat(answersWithin(10)).isTrue();
    }
}
