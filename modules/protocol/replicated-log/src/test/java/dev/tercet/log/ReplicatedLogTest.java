package dev.tercet.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tercet.fakes.KnownBug;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Tuning;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicatedLogTest {
    private static Topology farApart() {
        Topology near = Topologies.of(3, 2);
        return new Topology(
                near.sites(),
                near.links().stream()
                        .map(link -> new Topology.Link(link.between(), 250, 300))
                        .toList(),
                null);
    }

    @Test
    void aLedgerThatItsWriterNeverListedIsCollectedByTheNext() {
        try (Writers writers = new Writers(1, Topologies.of(3, 2))) {
            Writers.Writer first = writers.takeOver("a-1");
            writers.write(first, 0, 20);
            Ledgers ledgers = writers.world.machine("a-2").platform().ledgers();
            Ledgers.Author successor = new Ledgers.Author(Writers.KEY, 2);
            long stray = writers.world
                    .await(ledgers.create(new Ledgers.Author(Writers.KEY, 1), "a-1", "b-1"))
                    .id();
            Writers.Writer second = writers.takeOver("a-2");
            assertThat(writers.world.await(ledgers.leftBefore(successor))).contains(stray);

            writers.world.runFor(25_000);

            assertThat(writers.world.await(ledgers.leftBefore(successor)))
                    .isNotEmpty()
                    .doesNotContain(stray);
            assertThat(writers.marks(second, 0)).isEqualTo(Writers.range(0, 20));
        }
    }

    @Test
    void aTakeoverFencesTheOldWriterAndKeepsWhatItConfirmed() {
        try (Writers writers = new Writers(1, Topologies.of(3, 2))) {
            Writers.Writer old = writers.takeOver("a-1");
            writers.write(old, 0, 700);
            Writers.Writer successor = writers.takeOver("a-2");
            assertThat(successor.log().term()).isGreaterThan(old.log().term());
            assertThat(successor.log().mark()).isEqualTo(699);
            assertThatThrownBy(() -> writers.world.await(old.append(700))).hasMessageContaining("no longer writes");
            for (long from : new long[] {0, 49, 333, 650, 699, 700}) {
                assertThat(writers.marks(successor, from)).isEqualTo(Writers.range(from, 700));
            }
        }
    }

    @Test
    void aTakeoverDoesNotWaitForTheDeadBookie() {
        try (Writers writers = new Writers(2, farApart())) {
            Writers.Writer old = writers.takeOver("a-2");
            writers.write(old, 0, 100);
            old.machine().losePower();
            long startMillis = writers.world.nowMillis();
            Writers.Writer successor = writers.takeOver("a-1");
            assertThat(writers.world.nowMillis() - startMillis)
                    .as("virtual milliseconds")
                    .isLessThan(3_000);
            assertThat(writers.marks(successor, 0)).isEqualTo(Writers.range(0, 100));
        }
    }

    @Test
    void tenMinutesAreReadFromTheFarCopyInUnderOne() {
        try (Writers writers = new Writers(8, farApart())) {
            Writers.Writer old = writers.takeOver("a-2");
            writers.write(old, 0, 12_000);
            old.machine().wipe();
            Writers.Writer successor = writers.takeOver("a-1");
            long startMillis = writers.world.nowMillis();
            assertThat(writers.marks(successor, 0)).isEqualTo(Writers.range(0, 12_000));
            assertThat(writers.world.nowMillis() - startMillis)
                    .as("virtual milliseconds")
                    .isLessThan(60_000);
        }
    }

    @Test
    void manyShortSegmentsAreReadFromTheFarCopyInAFewRoundTrips() {
        try (Writers writers = new Writers(8, farApart())) {
            for (long mark = 0; mark < 300; mark += 5) {
                writers.write(writers.takeOver("a-1"), mark, mark + 5);
            }
            Writers.Writer successor = writers.takeOver("c-1");
            long startMillis = writers.world.nowMillis();
            assertThat(writers.marks(successor, 0)).isEqualTo(Writers.range(0, 300));
            assertThat(writers.world.nowMillis() - startMillis)
                    .as("virtual milliseconds")
                    .isLessThan(2_000);
        }
    }

    /** An entry is known to be confirmed only if the next was sent after that, which the last ones of a stream are not. */
    @ParameterizedTest
    @ValueSource(ints = {20, 1})
    void oneEntryThatBothBookiesHaveLostDoesNotStopATakeoverOrCutTheLogShort(int streamed) {
        for (long entry = 15; entry < 20; entry++) {
            try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
                Writers.Writer old = writers.takeOver("a-2");
                for (long mark = 0; mark < 20; mark += streamed) {
                    writers.write(old, mark, mark + streamed);
                }
                assertThat(markAfterLosing(entry, writers, old))
                        .as("without entry %d", entry)
                        .isEqualTo(19);
            }
        }
    }

    /** None of the last ten is known to be confirmed. Record 14 is entry 15. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aHoleIsToldToItsReaderAndWhatFollowsItGetsNewCopies(int width) {
        try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
            Writers.Writer old = writeTenAtOnce(writers);
            Machine partner = writers.world.machine(old.log().partner());
            List<Machine> holders = List.of(old.machine(), writers.world.machine("a-1"), partner);
            holders.forEach(holder -> holder.disk().damageLedgers(id -> id >= 15 && id < 15 + width));
            holders.forEach(writers::boot);

            Writers.Writer successor = writers.takeOver("a-1");
            LogReader reader = successor.log().read(0);
            for (long mark = 0; mark < 14; mark++) {
                assertThat(successor.machine().call(reader::next).mark()).isEqualTo(mark);
            }
            assertThatThrownBy(() -> successor.machine().call(reader::next)).hasMessageContaining("have lost entry 15");

            successor
                    .machine()
                    .call(() -> successor
                            .log()
                            .giveUp(reader.segmentNumber(), lost -> new Loss(-1, lost.toMark(), false, lost.nodes())));
            partner.wipe();
            assertThat(writers.marks(successor, 0)).isEqualTo(Writers.range(14 + width, 20));
        }
    }

    /** A loss of power may tear one journal, so that it keeps an entry but not the one before. Neither was confirmed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoleIsHarmlessIfAnUndamagedCopyEndsBeforeIt(boolean isSpareEmpty) {
        try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
            Writers.Writer old = writeTenAtOnce(writers);
            Machine partner = writers.world.machine(old.log().partner());
            Machine spare = writers.world.machine("a-1");
            old.machine().disk().damageLedgers(id -> id == 15);
            List.of(spare, partner).forEach(holder -> holder.disk().damageLedgers(id -> id >= 15));
            if (isSpareEmpty) {
                spare.wipe();
            }
            List.of(old.machine(), spare, partner).forEach(writers::boot);

            assertThat(writers.marks(writers.takeOver("a-1"), 0)).isEqualTo(Writers.range(0, 14));
            assertThat(writers.lastEnd.hasVanished()).isFalse();
        }
    }

    /** The entry never reached the only disk that is left, and later ones did. */
    @Test
    void aHoleThatLeftNoTraceEndsTheLogInDoubt() {
        try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
            Writers.Writer old = writeTenAtOnce(writers);
            Machine partner = writers.world.machine(old.log().partner());
            partner.disk().damageLedgers(id -> id == 15);
            // A copy of a disk does not say which entries it once had.
            partner.rollBack(partner.backUp());
            writers.world.machines(0).forEach(Machine::wipe);
            writers.world.machines(0).forEach(writers::boot);
            writers.boot(partner);

            assertThat(writers.marks(writers.takeOver("a-1"), 0)).isEqualTo(Writers.range(0, 14));
            assertThat(writers.lastEnd.hasVanished()).isFalse();
            assertThat(writers.lastEnd.spoilt()).isNotEmpty();
        }
    }

    @Test
    void anOldCopyThatLacksConfirmedEntriesDoesNotMakeAHoleHarmless() {
        try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
            Writers.Writer old = writeTenAtOnce(writers);
            Machine partner = writers.world.machine(old.log().partner());
            Machine spare = writers.world.machine("a-1");
            partner.disk().damageLedgers(id -> id == 15);
            List.of(old.machine(), spare).forEach(holder -> holder.disk().damageLedgers(id -> id >= 5));
            List.of(old.machine(), spare, partner).forEach(writers::boot);

            assertThat(writers.takeOver("a-1").log().mark()).isEqualTo(19);
        }
    }

    /** The disk that is left may lack the last records, which no bookmark names yet. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEndIsDoubtfulIfItRestsOnOneRestartedDiskBesideEmptyOnes(boolean areOthersEmpty) {
        try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
            Writers.Writer old = writeTenAtOnce(writers);
            Machine partner = writers.world.machine(old.log().partner());
            if (areOthersEmpty) {
                partner.disk().damageLedgers(id -> id >= 15);
                writers.world.machines(0).forEach(Machine::wipe);
            }
            writers.world.machines(0).forEach(writers::boot);
            writers.boot(partner);

            writers.takeOver("a-1");
            assertThat(writers.lastEnd.spoilt()).isEqualTo(areOthersEmpty ? List.of("a-2", "a-1") : List.of());
        }
    }

    private static Writers.Writer writeTenAtOnce(Writers writers) {
        Writers.Writer writer = writers.takeOver("a-2");
        writers.write(writer, 0, 10);
        LongStream.range(10, 19).forEach(writer::append);
        writers.world.await(writer.append(19));
        return writer;
    }

    private static long markAfterLosing(long entry, Writers writers, Writers.Writer old) {
        writers.world.machine(old.log().partner()).disk().damageLedgers(id -> id == entry);
        writers.world.machines(0).forEach(Machine::wipe);
        writers.world.machines(0).forEach(writers::boot);

        CompletableFuture<Writers.Writer> successor = writers.startTakeover("a-1");
        writers.world.runFor(20_000);
        assertThat(successor).as("without entry %d", entry).isDone();
        return successor.join().log().mark();
    }

    @Test
    void aLostRecordKeepsNoReaderFromTheRecordsBeforeOrAfterIt() {
        for (long lost = 100; lost < 125; lost++) {
            try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
                Writers.Writer writer = writers.takeOver("a-2");
                writers.write(writer, 0, 300);
                long entry = lost;
                writers.world.machines().forEach(machine -> machine.disk().damageLedgers(id -> id == entry));

                assertThat(writers.marks(writer, lost + 2)).isEqualTo(Writers.range(lost + 2, 300));
                LogReader before = writer.log().read(lost - 10);
                assertThat(writer.machine().call(before::next).mark()).isEqualTo(lost - 10);
                assertThatThrownBy(() -> writers.marks(writer, entry - 10)).hasMessageContaining("have lost entry");
            }
        }
    }

    /** Whoever is told that a record is lost may give it up. */
    @Test
    void aRecordIsNotLostWhileItsLastCopyIsOnANodeThatMayReturn() {
        try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
            Writers.Writer writer = writers.takeOver("a-2");
            writers.write(writer, 0, 20);
            Machine partner = writers.world.machine(writer.log().partner());
            partner.kill();
            writers.world.machines(0).forEach(local -> local.disk().damageLedgers(entry -> entry == 10));
            writers.world.runFor(10_000);

            assertThatThrownBy(() -> writers.marks(writer, 0))
                    .isInstanceOfSatisfying(
                            TercetException.class, e -> assertThat(e.code()).isNotEqualTo(ErrorCode.NOT_FOUND));
            writers.boot(partner);
            writers.world.runFor(5_000);
            assertThat(writers.marks(writer, 0)).isEqualTo(Writers.range(0, 20));
        }
    }

    @Test
    void anOldDiskAloneCannotEndTheLog() {
        try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
            Writers.Writer old = writers.takeOver("a-2");
            writers.write(old, 0, 100);
            Machine.Backup backup = old.machine().backUp();
            Machine spare = writers.world.machine("a-1");
            Machine.Backup spareBackup = spare.backUp();
            writers.write(old, 100, 200);
            Machine partner = writers.world.machine(old.log().partner());
            partner.pause();
            old.machine().rollBack(backup);
            writers.boot(old.machine());
            spare.rollBack(spareBackup);
            writers.boot(spare);
            CompletableFuture<Writers.Writer> successor = writers.startTakeover("a-1");
            writers.world.runFor(20_000);
            assertThat(successor).isNotDone();
            writers.boot(partner);
            assertThat(writers.marks(writers.world.await(successor), 0)).isEqualTo(Writers.range(0, 200));
        }
    }

    @Test
    void twoBadDisksAtTwoSitesCannotEndTheLogWhileTheWriterIsAway() {
        for (boolean isEmpty : new boolean[] {true, false}) {
            try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
                Writers.Writer old = writers.takeOver("a-2");
                writers.write(old, 0, 100);
                List<Machine> others = List.of(
                        writers.world.machine("a-1"),
                        writers.world.machine(old.log().partner()));
                List<Machine.Backup> backups =
                        others.stream().map(Machine::backUp).toList();
                writers.write(old, 100, 200);
                old.machine().losePower();
                others.getFirst().rollBack(backups.getFirst());
                others.getLast().rollBack(backups.getLast());
                if (isEmpty) {
                    others.getLast().wipe();
                }
                others.forEach(writers::boot);
                writers.world.runFor(3_000);

                CompletableFuture<Writers.Writer> successor = writers.startTakeover("a-1");
                writers.world.runFor(20_000);
                assertThat(successor).isNotDone();
                writers.boot(old.machine());
                assertThat(writers.marks(writers.world.await(successor), 0)).isEqualTo(Writers.range(0, 200));
            }
        }
    }

    @Test
    void norCanAnOldAndAnEmptyDiskWhileTheSpareIsAway() {
        assertTheSpareIsWaitedFor(true, 200);
    }

    @Test
    void norCanTwoOldDisks() {
        assertTheSpareIsWaitedFor(false, 200);
    }

    @Test
    void norCanTwoDisksThatLackOnlyTheLastMoment() {
        assertTheSpareIsWaitedFor(false, 102);
    }

    /** Its bookie answers before the others have heard that its node is back. */
    @Test
    void aSpareThatIsStillStartingIsReadToItsEnd() {
        assertTheSpareIsWaitedFor(false, 200, true);
    }

    private static void assertTheSpareIsWaitedFor(boolean isPartnerEmpty, long records) {
        assertTheSpareIsWaitedFor(isPartnerEmpty, records, false);
    }

    /** Answers each read at a-1 later than the one before. */
    private static Ledgers slowAtTheSpare(Ledgers real, Platform reader) {
        long[] delayMillis = {0};
        return (Ledgers) Proxy.newProxyInstance(
                Ledgers.class.getClassLoader(), new Class<?>[] {Ledgers.class}, (_, method, arguments) -> {
                    Object reply = method.invoke(real, arguments);
                    if (!method.getName().equals("read") || !arguments[0].equals("a-1") || delayMillis[0] > 5_000) {
                        return reply;
                    }
                    delayMillis[0] += 500;
                    long millis = delayMillis[0];
                    return reader.scope().async(() -> {
                        reader.scheduler().sleep(millis);
                        return reader.scheduler().await((CompletableFuture<?>) reply);
                    });
                });
    }

    private static void assertTheSpareIsWaitedFor(boolean isPartnerEmpty, long records, boolean startsSlowly) {
        try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
            Writers.Writer old = writers.takeOver("a-2");
            writers.write(old, 0, 100);
            Machine partner = writers.world.machine(old.log().partner());
            Machine.Backup ours = old.machine().backUp();
            Machine.Backup theirs = partner.backUp();
            writers.write(old, 100, records);
            Machine spare = writers.world.machine("a-1");
            spare.losePower();
            old.machine().rollBack(ours);
            partner.rollBack(theirs);
            if (isPartnerEmpty) {
                partner.wipe();
            }
            List.of(old.machine(), partner).forEach(writers::boot);
            writers.world.runFor(3_000);
            if (startsSlowly) {
                writers.interceptLedgers =
                        real -> slowAtTheSpare(real, old.machine().platform());
            }

            CompletableFuture<Writers.Writer> successor = writers.startTakeover("a-2");
            writers.world.runFor(20_000);
            assertThat(successor).as("the takeover").isNotDone();
            if (startsSlowly) {
                spare.boot();
            } else {
                writers.boot(spare);
            }
            assertThat(writers.marks(writers.world.await(successor), 0)).isEqualTo(Writers.range(0, records));
        }
    }

    @Test
    void aTakeoverGoesOnWhenTheWriterDiesWhileItsPartnerRestarts() {
        try (Writers writers = new Writers(3, Topologies.of(3, 2))) {
            Writers.Writer old = writers.takeOver("a-2");
            writers.write(old, 0, 100);
            old.machine().losePower();
            writers.boot(writers.world.machine(old.log().partner()));
            writers.world.runFor(3_000);

            CompletableFuture<Writers.Writer> successor = writers.startTakeover("a-1");
            writers.world.runFor(2_000);
            assertThat(successor).isDone();
            assertThat(writers.marks(successor.join(), 0)).isEqualTo(Writers.range(0, 100));
        }
    }

    @Test
    void theWriterLeavesADeadSpareButNotItsPartnerAndTakesTheSpareBack() {
        try (Writers writers = new Writers(3, Topologies.of(3, 3))) {
            Writers.Writer writer = writers.takeOver("a-2");
            String partner = writer.log().partner();
            writers.world.machines(0).stream()
                    .filter(other -> other != writer.machine())
                    .forEach(Machine::losePower);
            // One of them votes. The simulated voters notice that only at a request, and here nobody publishes T.
            writer.platform().registry().read(Writers.KEY);
            assertThat(writers.write(writer, 0, 100)).as("virtual milliseconds").isLessThan(3_000);
            assertThat(writer.log().partner()).isEqualTo(partner);

            writers.boot(writers.world.machine("a-3"));
            writers.world.runFor(2_000);
            assertThat(writers.world.await(writer.append(100)).place().nodes()).containsExactly("a-2", "a-3", partner);
        }
    }

    /** The writer moves several times a second here, so the faults meet every step of a move. */
    @Test
    void lostDisksAreToldFromARestartAtEveryMomentOfAMove() {
        for (int moment = 0; moment < 40; moment++) {
            try (Writers writers = new Writers(3, Topologies.of(3, 1))) {
                writers.rolling = new ReplicatedLog.Rolling(100, 1 << 20);
                Writers.Writer old = writers.takeOver("a-1");
                writers.write(old, 0, 10);
                writers.world.runFor(15L * (moment / 2));
                List<Machine> holders =
                        List.of(old.machine(), writers.world.machine(old.log().partner()));
                boolean areLost = moment % 2 == 0;
                holders.forEach(areLost ? Machine::wipe : Machine::losePower);
                holders.forEach(writers::boot);
                writers.world.runFor(3_000);

                writers.takeOver("a-1");
                assertThat(writers.lastEnd.hasVanished())
                        .as("at moment %d", moment)
                        .isEqualTo(areLost);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairLetsTheLogOutliveBothOfItsFirstDisks(boolean isDeathKnown) {
        try (Writers writers = new Writers(4, Topologies.of(3, 2))) {
            Writers.Writer writer = writers.takeOver("a-2");
            writers.write(writer, 0, 700);
            Machine partner = writers.world.machine(writer.log().partner());
            partner.wipe();
            writers.boot(partner);
            writers.awaitRedundant(writer);
            writer.machine().wipe();
            Bookies seenByNeighbour = writers.bookiesOf(writers.world.machine("a-1"));
            assertThat(writers.world.runUntil(() -> seenByNeighbour.isDown("a-2") == isDeathKnown, 3_000))
                    .isTrue();
            Writers.Writer successor = writers.takeOver("a-1");
            assertThat(writers.world.runUntil(() -> !successor.log().isRedundant(), isDeathKnown ? 0 : 3_000))
                    .as("the loss is noticed")
                    .isTrue();
            writers.awaitRedundant(successor);
            partner.wipe();
            assertThat(writers.marks(successor, 0)).isEqualTo(Writers.range(0, 700));
        }
    }

    /** Neither copy is whole, in the closed segment or the open one, and no node restarts. */
    @Test
    void aReaderFollowsASegmentThatIsRepairedWhileItWaits() {
        try (Writers writers = new Writers(9, Topologies.of(3, 2))) {
            boolean[] isReplaced = {false};
            writers.interceptLedgers = real -> (Ledgers) Proxy.newProxyInstance(
                    Ledgers.class.getClassLoader(), new Class<?>[] {Ledgers.class}, (_, method, arguments) -> {
                        boolean hangs =
                                !isReplaced[0] && writers.world.whoRuns().endsWith(" reader");
                        return hangs ? new CompletableFuture<>() : method.invoke(real, arguments);
                    });
            writers.rolling = new ReplicatedLog.Rolling(3_600_000, 2L * Tuning.SHIPPED.log().entryBytes);
            Writers.Writer writer = writers.takeOver("a-2");
            writers.write(writer, 0, 70);
            writer.machine().disk().damageLedgers(entry -> entry == 40);
            assertThat(writers.world.runUntil(() -> !writer.log().isRedundant(), 40_000))
                    .isTrue();

            writers.world.onDeletion((_, _) -> isReplaced[0] = true);
            CompletableFuture<LogRecord> first = new CompletableFuture<>();
            writer.platform()
                    .scope()
                    .spawn("reader", () -> first.complete(writer.log().read(0).next()));
            assertThat(writers.world.await(first).mark()).isZero();
        }
    }

    @Test
    void aScrubRepairsEachCopyFromTheOther() {
        try (Writers writers = new Writers(9, Topologies.of(3, 2))) {
            writers.rolling = new ReplicatedLog.Rolling(3_600_000, 4L * Tuning.SHIPPED.log().entryBytes);
            Writers.Writer writer = writers.takeOver("a-2");
            writers.write(writer, 0, 140);
            Machine partner = writers.world.machine(writer.log().partner());
            writer.machine().disk().damageLedgers(entry -> entry % 10 == 1);
            partner.disk().damageLedgers(entry -> entry % 10 == 2);

            assertThat(writers.world.runUntil(() -> !writer.log().isRedundant(), 40_000))
                    .as("the damage is noticed")
                    .isTrue();
            writers.awaitRedundant(writer);
            writer.machine().wipe();
            assertThat(writers.marks(writers.takeOver("a-1"), 0)).isEqualTo(Writers.range(0, 140));
        }
    }

    @Test
    void theWriterLeavesAPausedOrStarvedPartnerAndComesBack() {
        try (Writers writers = new Writers(5, Topologies.of(3, 2))) {
            Writers.Writer writer = writers.takeOver("a-2");
            assertThat(writers.write(writer, 0, 1_400))
                    .as("a roll costs one more round trip at most")
                    .isLessThan(100);
            Machine partner = writers.world.machine(writer.log().partner());
            partner.pause();
            long pausedMillis = writers.write(writer, 1_400, 1_500);
            partner.resume();
            writers.write(writer, 1_500, 2_900);
            assertThat(writer.log().partner()).isEqualTo(partner.name());
            writers.world.starveLink(0, 1, 0.5);
            long starvedMillis = writers.write(writer, 2_900, 3_100);
            assertThat(List.of(pausedMillis, starvedMillis))
                    .as("virtual milliseconds")
                    .allMatch(millis -> millis < 3_000);
            assertThat(writer.log().partner()).startsWith("c");
            assertThat(writers.marks(writer, 0)).isEqualTo(Writers.range(0, 3_100));
        }
    }

    @Test
    @KnownBug(page = "spare-dies-without-a-quorum", failsWith = "still waiting after 600000 ms")
    void thePresentLedgerGoesOnWhileTheRegistryIsAway() {
        try (Writers writers = new Writers(6, Topologies.of(3, 2))) {
            Writers.Writer writer = writers.takeOver("a-2");
            writers.world.machine("a-1").kill();
            writers.world.machine("c-1").kill();
            Throwable standstill = catchThrowable(() -> assertThat(writers.write(writer, 0, 1_400))
                    .as("virtual milliseconds")
                    .isLessThan(100));

            // The bug ends when a quorum is back.
            writers.boot(writers.world.machine("c-1"));
            CompletableFuture<LogRecord> next = writer.append(1_400);
            assertThat(writers.world.runUntil(next::isDone, 15_000))
                    .as("the log goes on")
                    .isTrue();
            assertThat(writers.marks(writer, 0)).isEqualTo(Writers.range(0, 1_401));
            assertThat(standstill).isNull();
        }
    }

    @Test
    void itDoesSoIfTheVotersThatDieHoldNoCopyOfIt() {
        try (Writers writers = new Writers(6, Topologies.of(3, 2))) {
            Writers.Writer writer = writers.takeOver("a-2");
            writers.world.machine("b-1").kill();
            writers.world.machine("c-1").kill();
            assertThat(writers.write(writer, 0, 1_400))
                    .as("virtual milliseconds")
                    .isLessThan(100);
        }
    }

    @Test
    void trimmingDeletesLedgersAndTheDocumentStaysSmallWithout() {
        try (Writers writers = new Writers(7, Topologies.of(2, 1))) {
            writers.rolling = new ReplicatedLog.Rolling(100, 64 << 20);
            Writers.Writer writer = writers.takeOver("a-1");
            writers.write(writer, 0, 3_000);
            assertThat(writers.world.document(Writers.KEY).bytes().length).isLessThan(20_000);
            LogReader overtaken = writer.log().read(0);
            long bytesBefore = writer.machine().ledgerBytes();
            writer.log().trimBelow(2_000);
            writers.world.runFor(3_000);
            assertThat(writer.log().trimmedMark()).isBetween(1_500L, 1_999L);
            assertThat(writer.machine().ledgerBytes()).isLessThan(bytesBefore / 2);
            assertThatThrownBy(() -> writer.machine().call(overtaken::next)).hasMessageContaining("trimmed");
            assertThat(writers.marks(writer, 2_000)).isEqualTo(Writers.range(2_000, 3_000));
        }
    }

    @Test
    void noiseIsAnEntryOrCorrupt() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 50_000; round++) {
            byte[] noise = new byte[random.nextInt(40)];
            for (int i = 0; i < noise.length; i++) {
                noise[i] = (byte) random.nextInt(-1, 2);
            }
            try {
                Entry entry = Entry.decode(noise);
                assertThat(entry.isOpening() ? noise.length == Entry.HEADER_BYTES + 8 : entry.part() < entry.parts())
                        .isTrue();
            } catch (TercetException rejected) {
                assertThat(rejected.code()).isEqualTo(ErrorCode.CORRUPT);
            }
        }
    }
}
