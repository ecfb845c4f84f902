package dev.tercet.fakes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorldTest {
    record Text(String text) {}

    private static final Rpc<Text, Text> ECHO = new Rpc<>("echo", Text.class, Text.class);
    private static final byte[] BYTES = {1, 2, 3};

    private final World world = new World(1, Topologies.of(3, 2)).bootAll();
    private final Machine a = world.machine("a-2");
    private final Machine b = world.machine("b-2");

    @AfterEach
    void close() {
        world.close();
    }

    private ErrorCode failureOf(CompletableFuture<?> future) {
        world.runUntil(future::isDone, 60_000);
        return ((TercetException) future.exceptionNow()).code();
    }

    private CompletableFuture<Text> echo() {
        return a.platform().network().call("b-2", ECHO, new Text("hello"), 1_000);
    }

    @Test
    void aCallTakesTheLinksRoundTripAndTellsADeadNodeFromASilentOne() {
        b.platform().network().serve(ECHO, text -> text);
        assertThat(world.await(echo())).isEqualTo(new Text("hello"));
        assertThat(world.elapsedMillis()).isBetween(40L, 80L);
        world.cutOneWay(1, 0);
        assertThat(failureOf(echo())).isEqualTo(ErrorCode.NO_REPLY);
        world.heal();
        b.kill();
        assertThat(failureOf(echo())).isEqualTo(ErrorCode.NOT_READY);
        b.losePower();
        assertThat(failureOf(echo())).isEqualTo(ErrorCode.NO_REPLY);
    }

    @Test
    void aKilledTaskUnwindsWithoutTouchingTheDisk() {
        Platform platform = a.platform();
        List<String> steps = new ArrayList<>();
        platform.scope().spawn("holder", () -> {
            try {
                platform.scheduler().sleep(Scheduler.FOREVER);
            } finally {
                steps.add("freed");
                platform.disk().open("farewell");
            }
        });
        world.runFor(10);
        assertThat(a.boot().disk().list("")).isEmpty();
        assertThat(steps).containsExactly("freed");
    }

    @Test
    void aPausedNodeDoesNothingUntilItWakes() {
        CompletableFuture<Boolean> woke = a.start(() -> true);
        a.pause();
        assertThat(world.runUntil(woke::isDone, 5_000)).isFalse();
        a.resume();
        assertThat(world.await(woke)).isTrue();
    }

    @Test
    void anEscapedExceptionEndsTheRun() {
        a.platform().scope().spawn("broken", () -> List.of().getFirst());
        assertThatThrownBy(() -> world.runFor(1)).hasMessageContaining("'broken' halted a-2");
    }

    @Test
    void powerLossSparesOnlyWhatWasSynced() {
        Set<Long> sizes = new TreeSet<>();
        for (int round = 0; round < 40; round++) {
            Disk.File file = a.platform().disk().open("log/" + round);
            file.append(BYTES, 0, 3);
            file.sync();
            file.append(BYTES, 0, 3);
            a.losePower();
            Disk.File after = a.boot().disk().open("log/" + round);
            assertThat(after.read(0, 3)).isEqualTo(BYTES);
            sizes.add(after.size());
        }
        assertThat(sizes).containsExactly(3L, 4L, 5L, 6L);
    }

    @Test
    void theBytesOfAFailedSyncAreLostAlthoughALaterSyncSucceeds() {
        Disk.File file = a.platform().disk().open("log");
        file.append(BYTES, 0, 3);
        a.disk().fail(100, DiskOperation.SYNC);
        assertThatThrownBy(file::sync).hasMessageContaining("input/output error");
        a.disk().heal();
        file.append(BYTES, 0, 3);
        file.sync();
        assertThat(a.disk().read("log")).containsExactly(0, 0, 0, 1, 2, 3);

        a.losePower();
        assertThat(a.disk().read("log")).containsExactly(0, 0, 0, 1, 2, 3);
    }

    @Test
    void otherTasksRunDuringASlowSync() {
        a.disk().slowSyncs(4_000);
        CompletableFuture<Boolean> synced =
                a.start(() -> a.platform().scheduler().offload(() -> {
                    a.platform().disk().open("log").sync();
                    return true;
                }));
        world.runFor(1_000);
        assertThat(a.call(synced::isDone)).isFalse();
        assertThat(world.runUntil(synced::isDone, 4_000)).isTrue();
    }

    @Test
    void aRunningBookieNeverCallsADamagedEntryAbsent() {
        Ledgers ledgers = a.platform().ledgers();
        Ledgers.Writer writer = world.await(ledgers.create(new Ledgers.Author("log", 1), "a-2", "b-2"));
        world.await(writer.append(BYTES));
        while (b.ledgerBytes() > 0) {
            b.disk().damageLedgers();
        }
        assertThat(world.await(ledgers.read("b-2", writer.id(), 0)).presence()).isEqualTo(Ledgers.Presence.UNSURE);
    }

    @Test
    void theRegistryNeedsAMajorityOfSites() {
        assertThat(world.await(a.platform().registry().write("key", BYTES, Registry.ABSENT)))
                .isTrue();
        assertThat(world.await(b.platform().registry().write("key", BYTES, Registry.ABSENT)))
                .isFalse();
        world.cutSite(0);
        assertThat(failureOf(a.platform().registry().read("key"))).isEqualTo(ErrorCode.NO_QUORUM);
        assertThat(world.await(b.platform().registry().read("key")).version()).isZero();
    }

    @Test
    void votersThatTrustAnOldDiskEndTheRun() {
        try (World fallible = new World(1, Topologies.of(3, 1))) {
            fallible.makeVotersFallible((_, _, _) -> true);
            Machine first = fallible.bootAll().machine("a-1");
            Machine.Backup old = first.backUp();
            fallible.machine("c-1").kill();
            fallible.await(first.platform().registry().write("key", BYTES, Registry.ABSENT));

            fallible.machine("b-1").kill();
            first.rollBack(old);
            fallible.machine("c-1").boot();
            assertThatThrownBy(() -> fallible.await(first.boot().registry().read("key")))
                    .hasMessageContaining("was committed");
        }
    }

    @Test
    void aFencedOrRestartedBookieTakesNoAppendsAndARestartedOneVouchesForNoGap() {
        Ledgers ledgers = a.platform().ledgers();
        Ledgers.Writer writer = world.await(ledgers.create(new Ledgers.Author("log", 1), "a-2", "b-2"));
        Machine.Backup empty = b.backUp();
        world.await(writer.append(BYTES));
        world.await(writer.append(BYTES));
        assertThat(world.await(ledgers.fence("b-2", writer.id()))).isZero();
        assertThat(failureOf(writer.append(BYTES))).isEqualTo(ErrorCode.FENCED);
        assertThat(world.await(ledgers.read("a-2", writer.id(), 2)).presence()).isEqualTo(Ledgers.Presence.FOUND);
        assertThat(world.await(ledgers.read("b-2", writer.id(), 2)).presence()).isEqualTo(Ledgers.Presence.ABSENT);
        b.rollBack(empty);
        b.boot();
        assertThat(world.await(ledgers.read("b-2", writer.id(), 0)).presence()).isEqualTo(Ledgers.Presence.UNSURE);
    }

    @Test
    void aStreamKeepsItsOrderAndStopsItsHandlerWhenClosed() {
        int[] sent = {0};
        boolean[] stopped = {false};
        b.platform().network().serveStream(ECHO, (_, out) -> {
            try {
                while (true) {
                    out.accept(new Text("" + sent[0]++));
                }
            } finally {
                stopped[0] = true;
            }
        });
        a.run(() -> {
            try (Network.Inbound<Text> in = a.platform().network().open("b-2", ECHO, new Text(""))) {
                for (int i = 0; i < 500; i++) {
                    assertThat(in.next(1_000).text()).isEqualTo("" + i);
                }
            }
        });
        assertThat(world.runUntil(() -> stopped[0], 1_000)).isTrue();
        assertThat(sent[0]).isLessThan(600);
    }
}
