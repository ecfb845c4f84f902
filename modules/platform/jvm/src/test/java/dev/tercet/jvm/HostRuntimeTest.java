package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.jvm.calls.HostNetwork;
import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Caller;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Wire;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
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
    void theTimeOfATurnMovesOnlyWhenItsTaskYields() {
        List<Long> readings = finish(near().scope().async(() -> {
            long first = scheduler().turnMillis();
            while (scheduler().monotonicMillis() < first + 20) {
                Thread.onSpinWait();
            }
            long second = scheduler().turnMillis();
            scheduler().sleep(1);
            return List.of(first, second, scheduler().turnMillis());
        }));
        assertThat(readings.get(1)).isEqualTo(readings.getFirst());
        assertThat(readings.getLast()).isGreaterThanOrEqualTo(readings.getFirst() + 20);
    }

    @Test
    void aRequestThatIsCancelledOrHasNoHandlerGivesItsRoomBack() {
        far.network().limitRequests(8 << 20);
        Blob large = new Blob(0, new byte[3 << 20]);
        for (int i = 0; i < 5; i++) {
            finish(near.network().call("b-1", RPC, large, 1).exceptionally(_ -> SMALL));
            Throwable refusal =
                    finish(near.network().call("b-1", RPC, large, LONG_MILLIS).handle((_, why) -> why));
            assertThat(refusal).hasMessageContaining("does not serve");
        }
    }

    @Test
    void requestsBeyondAConnectionsRoomAreRefusedUntilItsHandlersEnd() {
        Blob large = new Blob(0, new byte[1 << 20]);
        far.network().limitRequests(16 << 20);
        for (int round = 0; round < 2; round++) {
            CompletableFuture<Void> release = new CompletableFuture<>();
            Semaphore decided = new Semaphore(0);
            far.network().serve(RPC, blob -> {
                if (blob.bytes().length == large.bytes().length) {
                    decided.release();
                    far.scheduler().await(release);
                }
                return SMALL;
            });
            List<CompletableFuture<Blob>> calls = new ArrayList<>();
            do {
                assertThat(calls).hasSizeLessThan(16);
                calls.add(near.network().call("b-1", RPC, large, Scheduler.FOREVER));
                var _ = calls.getLast().whenComplete((_, _) -> decided.release());
                decided.acquireUninterruptibly();
            } while (!calls.getLast().isDone());

            assertThat(calls.removeLast().exceptionNow())
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY)
                    .hasMessageContaining("no room");
            assertThat(calls).hasSize(7);
            assertThat(answersWithin(30)).isTrue();
            release.complete(null);
            calls.forEach(this::finish);
        }
    }

    @Test
    void repliesBeyondAConnectionsRoomAreDroppedUntilItsCallerReads() throws IOException {
        Blob large = new Blob(0, new byte[2 << 20]);
        Semaphore handled = new Semaphore(0);
        far.network().limitRequests(16 << 20);
        far.network().serve(RPC, _ -> {
            handled.release();
            return large;
        });
        try (Socket caller =
                new Socket("localhost", topology.node("b-1").orElseThrow().port())) {
            DataOutputStream out = new DataOutputStream(caller.getOutputStream());
            DataInputStream in = new DataInputStream(caller.getInputStream());
            out.write(greetingOf(Build.PROTOCOL));
            for (int call = 1; call <= 60; call++) {
                writeCall(out, call);
                handled.acquireUninterruptibly();
            }
            assertThat(failuresAmong(60, in)).isBetween(20, 57);
            writeCall(out, 61);
            assertThat(failuresAmong(1, in)).isZero();
        }
    }

    @Test
    void aPeerThatFillsManyConnectionsLeavesRoomForTheOthers() throws IOException {
        far.network().limitRequests(16 << 20);
        far.network().serve(RPC, _ -> SMALL);
        List<Socket> callers = new ArrayList<>();
        try {
            for (int bytes = 4 << 20; bytes > 1 << 15; bytes -= bytes / 8) {
                callers.add(new Socket(
                        "localhost", topology.node("b-1").orElseThrow().port()));
                DataOutputStream out = new DataOutputStream(callers.getLast().getOutputStream());
                out.write(greetingOf(Build.PROTOCOL));
                writeCall(out, 1, bytes, new byte[16 << 10]);
                writeCall(out, 2);
                failuresAmong(1, new DataInputStream(callers.getLast().getInputStream()));
            }
            var call = near.network().call("b-1", RPC, new Blob(0, new byte[1 << 20]), LONG_MILLIS);
            assertThat(call).succeedsWithin(Duration.ofMinutes(1));
        } finally {
            for (Socket caller : callers) {
                caller.close();
            }
        }
    }

    private static void writeCall(DataOutputStream out, int call) throws IOException {
        byte[] request = Wire.encode(SMALL);
        writeCall(out, call, request.length, request);
    }

    private static void writeCall(DataOutputStream out, int call, int announcedBytes, byte[] request)
            throws IOException {
        out.writeByte('O');
        out.writeInt(call);
        out.writeInt(Long.BYTES + RPC.name().length());
        out.writeLong(LONG_MILLIS);
        out.writeBytes(RPC.name());
        out.writeByte('M');
        out.writeInt(call);
        out.writeInt(announcedBytes);
        out.write(request);
    }

    /** Reads frames until so many calls have ended. */
    private static int failuresAmong(int calls, DataInputStream in) throws IOException {
        int failures = 0;
        for (int ended = 0; ended < calls; ) {
            int kind = in.readByte();
            in.readInt();
            int value = in.readInt();
            in.skipNBytes("TPME".indexOf(kind) < 0 ? 0 : Math.min(value, 16 << 10));
            ended += kind == 'E' ? 1 : 0;
            failures += kind == 'E' && value > 0 ? 1 : 0;
        }
        return failures;
    }

    @Test
    void aCallerOfAnotherFormatIsToldThisOneAndIsNotServed() throws IOException {
        far.network().serve(RPC, blob -> blob);
        try (Socket caller =
                new Socket("localhost", topology.node("b-1").orElseThrow().port())) {
            caller.getOutputStream().write(greetingOf(Build.PROTOCOL + 1));
            DataInputStream in = new DataInputStream(caller.getInputStream());
            in.skipNBytes(5);
            assertThat(Wire.decode(in.readNBytes(in.readInt()), Object.class))
                    .isEqualTo(Map.of(
                            "protocol",
                            Build.PROTOCOL,
                            "format",
                            Build.FORMAT,
                            "release",
                            Build.VERSION,
                            "node",
                            "b-1",
                            "site",
                            "b"));
            caller.getOutputStream().write(new byte[] {'O', 0, 0, 0, 1, 0, 0, 0, 17});
            assertThat(in.read()).isEqualTo(-1);
        }
    }

    @Test
    void aCalleeOfAnotherFormatIsNamed() throws IOException {
        stopFar();
        assertThat(outcomeIfGreetedWith(greetingOf(Build.PROTOCOL + 1)))
                .endsWith("release 7.7.7 of format " + (Build.FORMAT + 1) + ", and " + Network.OTHER_FORMAT);
        byte[] settingsOfHttp2 = {0, 0, 0, 4, 0, 0, 0, 0, 0};
        assertThat(outcomeIfGreetedWith(settingsOfHttp2)).endsWith(Network.OTHER_FORMAT);
    }

    private static byte[] greetingOf(int protocol) {
        byte[] body = Wire.encode(Map.of(
                "protocol", protocol, "format", Build.FORMAT + 1, "release", "7.7.7", "node", "b-1", "site", "b"));
        return ByteBuffer.allocate(9 + body.length)
                .put((byte) 'T')
                .putInt(0)
                .putInt(body.length)
                .put(body)
                .array();
    }

    private String outcomeIfGreetedWith(byte[] greeting) throws IOException {
        try (ServerSocket callee = new ServerSocket(RealNode.freePort(), 1, InetAddress.getByName("localhost"));
                HostNetwork direct = HostNetwork.listen(
                        near.scheduler(),
                        RealNode.pair(RealNode.freePort(), callee.getLocalPort()),
                        "a-1",
                        Optional.empty(),
                        null)) {
            CompletableFuture<Blob> reply = direct.call("b-1", RPC, SMALL, LONG_MILLIS);
            try (Socket accepted = callee.accept()) {
                accepted.getOutputStream().write(greeting);
                inTask(() -> assertFails(ErrorCode.NOT_READY, () -> scheduler().await(reply)));
                return String.valueOf(reply.exceptionNow().getMessage());
            }
        }
    }

    @Test
    void callsOfAllSizesShareAConnectionWithAStalledStreamAndAbandonedCalls() throws Exception {
        Path certificates = TestCertificates.write(folder.resolve("ours"), "a-1", "b-1");
        for (Path tls : Arrays.asList(null, certificates)) {
            restartFar(tls);
            near.close();
            near = start("a-1", tls);
            assertThat(answersWithin(30)).isTrue();
            exchangeMany(far, "b-1");
            exchangeMany(near, "a-1");
        }
    }

    private void exchangeMany(RealNode callee, String name) {
        Rpc<Blob, Blob> endless = new Rpc<>("test.endless", Blob.class, Blob.class);
        callee.network().serve(RPC, blob -> blob);
        callee.network()
                .serveStream(
                        endless,
                        (_, out) ->
                                IntStream.iterate(0, number -> number + 1).forEach(number -> out.accept(blob(number))));
        inTask(() -> {
            try (Network.Inbound<Blob> stalled = near.network().open(name, endless, SMALL)) {
                List<CompletableFuture<Blob>> replies = new ArrayList<>();
                for (int number = 0; number < 300; number++) {
                    CompletableFuture<Blob> unwanted = near.network().call(name, RPC, blob(number + 1), LONG_MILLIS);
                    replies.add(near.network().call(name, RPC, blob(number), LONG_MILLIS));
                    Caller.abandon(unwanted);
                }
                for (int number = 0; number < 1_000; number++) {
                    byte[] expected = blob(number).bytes();
                    if (number < replies.size()) {
                        assertThat(Arrays.mismatch(
                                        scheduler().await(replies.get(number)).bytes(), expected))
                                .isEqualTo(-1);
                    }
                    assertThat(Arrays.mismatch(stalled.next(LONG_MILLIS).bytes(), expected))
                            .isEqualTo(-1);
                }
            }
        });
    }

    /** Its size is within one of a power of two, up to 1 MiB. */
    private static Blob blob(int number) {
        byte[] bytes = new byte[(1 << number % 21) - 1 + number / 21 % 3];
        new SplittableRandom(number).nextBytes(bytes);
        return new Blob(number, bytes);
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

        Topology.Node unnamed = new Topology.Node(
                "b-1", "127.0.0.1", topology.node("b-1").orElseThrow().port(), 0);
        near.network()
                .learn(new Topology(
                        List.of(topology.sites().getFirst(), new Topology.Site("b", "1", 1, 1, List.of(unnamed))),
                        List.of(),
                        null));
        assertThat(answersWithin(3))
                .as("at a host that its certificate does not name")
                .isFalse();
    }
}
