package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static dev.tercet.bookkeeper.Outcomes.failure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Topology;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Ledgers.Presence;
import dev.tercet.platform.Ledgers.Writer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 writes to its own bookie and to node 1's, whose disk suffers. */
@Tag("slow")
class LedgersTest {
    private static TestCluster cluster;
    private static Ledgers ledgers;

    @BeforeAll
    static void start(@TempDir Path root) throws Exception {
        cluster = new TestCluster(3, root, null);
        cluster.start(0, 1, 2);
        ledgers = cluster.node(0).ledgers();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aFenceStopsTheWriterAndMakesAbsenceCertain() throws Exception {
        Writer writer = written(3);
        assertThat(ledgers.fence("host-1", writer.id()).join()).isEqualTo(1);
        assertThat(failure(writer.append(payload(3)))).isEqualTo(ErrorCode.FENCED);
        assertThat(failure(writer.append(payload(4)))).isEqualTo(ErrorCode.FENCED);
        assertThat(ledgers.read("host-1", writer.id(), 2).join().bytes()).isEqualTo(payload(2));
        assertThat(presence(writer, 3)).isEqualTo(Presence.ABSENT);
    }

    @Test
    void aBookieAtAnothersAddressNeitherTakesItsCopiesNorSpeaksForIt() throws Exception {
        Writer earlier = written(1);
        Topology.Node other = cluster.topology.node("host-2").orElseThrow();
        List<Topology.Site> sites = new ArrayList<>(cluster.topology.sites());
        sites.set(1, sites.get(1).withNodes(List.of(new Topology.Node("host-1", other.host(), other.port(), 0))));
        ((BookieLedgers) ledgers).learn(new Topology(sites, cluster.topology.links(), null));
        try {
            assertThat(failure(written(0).append(payload(0)))).isEqualTo(ErrorCode.NO_REPLY);
            assertThat(failure(ledgers.read("host-1", earlier.id(), 0))).isEqualTo(ErrorCode.NO_REPLY);
            assertThat(failure(ledgers.fence("host-1", earlier.id()))).isEqualTo(ErrorCode.NO_REPLY);
        } finally {
            ((BookieLedgers) ledgers).learn(cluster.topology);
        }
    }

    @Test
    void aLedgerCanBeFencedBeforeItsFirstEntry() throws Exception {
        Writer writer = written(0);
        assertThat(ledgers.fence("host-1", writer.id()).join()).isEqualTo(-1);
        assertThat(presence(writer, 0)).isEqualTo(Presence.ABSENT);
        assertThat(failure(writer.append(payload(0)))).isEqualTo(ErrorCode.FENCED);
    }

    @Test
    void largeAppendsInFlightAreConfirmedInOrderAndTheirSpaceComesBack() throws Exception {
        Writer kept = written(1);
        Writer writer = written(0);
        List<Integer> order = Collections.synchronizedList(new ArrayList<>());
        IntStream.range(0, 100)
                .mapToObj(entry ->
                        writer.append(new byte[Ledgers.MAX_ENTRY_BYTES]).thenRun(() -> order.add(entry)))
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(order).isSorted().hasSize(100);
        assertThat(cluster.node(0).bytesSent().get("site1")).isGreaterThan(100L << 20);
        assertThat(ledgers.read("host-1", writer.id(), 99).join().bytes()).hasSize(Ledgers.MAX_ENTRY_BYTES);

        assertThat(bookieBytes()).isGreaterThan(100L << 20);
        ledgers.delete(writer.id()).join();
        for (int waited = 0; waited < 600 && bookieBytes() > 60L << 20; waited++) {
            Thread.sleep(100);
        }
        assertThat(bookieBytes()).isLessThanOrEqualTo(60L << 20);
        assertThat(presence(writer, 0)).isEqualTo(Presence.UNSURE);
        assertThat(presence(kept, 0)).isEqualTo(Presence.FOUND);
    }

    @Test
    void anOldDiskIsUnsureOfWhatItLostAndStaysFenced() throws Exception {
        Writer writer = written(2);
        cluster.backUp(1);
        writer.append(payload(2)).join();
        ledgers.fence("host-1", writer.id()).join();
        cluster.stop(1);
        cluster.rollBack(1);
        cluster.start(1);

        assertThat(presence(writer, 1)).isEqualTo(Presence.FOUND);
        assertThat(presence(writer, 2)).isEqualTo(Presence.UNSURE);
        assertThat(failure(writer.append(payload(3)))).isEqualTo(ErrorCode.FENCED);
        assertThat(presence(written(1), 1)).isEqualTo(Presence.ABSENT);
    }

    @Test
    void anEmptyDiskIsUnsureOfEverything() throws Exception {
        Writer writer = written(1);
        cluster.stop(1);
        assertThat(failure(writer.append(payload(1)))).isEqualTo(ErrorCode.NO_REPLY);
        Folders.delete(cluster.data(1));
        cluster.start(1);

        assertThat(answer(() -> ledgers.fence("host-1", writer.id()))).isEqualTo(-1);
        assertThat(presence(writer, 0)).isEqualTo(Presence.UNSURE);
        assertThat(presence(written(1), 0)).isEqualTo(Presence.FOUND);
    }

    /** The bookie's open files would go on taking entries, which no later start could find. */
    @Test
    void aNodeStopsWhenItsJournalIsReplacedWhileItRuns() throws Exception {
        Writer writer = written(1);
        Path journal = bookie().resolve(LocalBookie.JOURNAL);
        Folders.delete(journal);
        Files.createDirectories(journal);
        try {
            assertThat(cluster.node(1).failure().get(20, TimeUnit.SECONDS)).contains("deleted or replaced");
            assertThat(failure(writer.append(payload(1)))).isNotNull();
        } catch (TimeoutException unnoticed) {
            throw new AssertionError(
                    "it runs on, and an append gives " + failure(writer.append(payload(1))), unnoticed);
        } finally {
            cluster.stop(1);
            cluster.start(1);
        }
    }

    @Test
    void aDamagedEntryIsUnsureAndItsNeighboursAreFound() throws Exception {
        Writer writer = written(3);
        cluster.stop(1);
        for (Path file : cluster.files(1, "bookie")) {
            String content = Files.readString(file, StandardCharsets.ISO_8859_1);
            Files.writeString(file, content.replace("payload 2", "PAYLOAD 2"), StandardCharsets.ISO_8859_1);
        }
        cluster.start(1);

        assertThat(presence(writer, 1)).isEqualTo(Presence.FOUND);
        assertThat(presence(writer, 2)).isEqualTo(Presence.UNSURE);
        assertThat(ledgers.fence("host-1", writer.id()).join()).isEqualTo(-1);
    }

    @Test
    void whatWasSyncedSurvivesThePiecesThatAPowerCutLeaves() throws Exception {
        Writer writer = written(3);
        cluster.backUp(1);
        cluster.stop(1);
        cluster.rollBack(1);
        for (Path journal : cluster.files(1, bookie() + "/journal")) {
            String content = Files.readString(journal, StandardCharsets.ISO_8859_1);
            int tear = content.lastIndexOf("load 2");
            Files.writeString(journal, tear < 0 ? content : content.substring(0, tear), StandardCharsets.ISO_8859_1);
        }
        for (String unsynced :
                List.of("journal/current/fffffffffff.txn", "ledgers/current/ff.log", "ledgers/current/lastMark")) {
            Files.write(bookie().resolve(unsynced), new byte[0]);
        }
        cluster.start(1);

        assertThat(presence(writer, 1)).isEqualTo(Presence.FOUND);
        assertThat(presence(writer, 2)).isNotEqualTo(Presence.ABSENT);
        assertThat(presence(written(1), 0)).isEqualTo(Presence.FOUND);
    }

    @Test
    void anEntryThatCouldNotBeFlushedIsKeptInTheJournal() throws Exception {
        cluster.stop(1);
        cluster.start(1);
        // With a folder in this file's place the first entry log cannot be made, as on a full disk.
        Path obstacle = bookie().resolve("ledgers/current/lastId");
        Files.deleteIfExists(obstacle);
        Files.createDirectory(obstacle);
        Writer writer = written(1);
        cluster.stop(1);
        Files.delete(obstacle);
        cluster.start(1);

        assertThat(presence(writer, 0)).isEqualTo(Presence.FOUND);
    }

    @Test
    void aDamagedIndexIsSetAside() throws Exception {
        Writer writer = written(1);
        cluster.stop(1);
        Files.writeString(bookie().resolve("ledgers/current/locations/CURRENT"), "noise");
        cluster.start(1);

        assertThat(presence(writer, 0)).isEqualTo(Presence.UNSURE);
        assertThat(presence(written(1), 0)).isEqualTo(Presence.FOUND);
    }

    /** A folder in a file's place makes the operating system refuse to open it, as a lack of descriptors would. */
    @Test
    void anIoErrorIsNotTakenForDamage() throws Exception {
        Writer writer = written(1);
        cluster.stop(1);
        Path folder = bookie();
        Path index = folder.resolve("ledgers/current/locations/CURRENT");
        Disks.obstruct(index);
        cluster.launch(1);
        Thread.sleep(3000);
        assertThat(cluster.hasStarted(1)).isFalse();
        assertThat(bookie()).isEqualTo(folder);

        Disks.clear(index);
        cluster.node(1);
        cluster.stop(1);
        Path entryLog = entryLogWith("payload 0");
        Disks.obstruct(entryLog);
        cluster.start(1);
        answer(() -> ledgers.read("host-1", Integer.MAX_VALUE, 0));
        assertThat(failure(ledgers.read("host-1", writer.id(), 0))).isEqualTo(ErrorCode.NO_REPLY);
        assertThat(failure(ledgers.countIntact("host-1", writer.id(), 0))).isEqualTo(ErrorCode.NO_REPLY);

        Disks.clear(entryLog);
        assertThat(presence(writer, 0)).isEqualTo(Presence.FOUND);
    }

    @Test
    void aScrubFindsDamageThatTheReadCacheHides() throws Exception {
        Writer writer = written(3);
        // This pushes the entries out of the small buffer that the bookie keeps for each file.
        writer.append(new byte[100_000]).join();
        cluster.stop(1);
        cluster.start(1);
        assertThat(presence(writer, 1)).isEqualTo(Presence.FOUND);
        assertThat(ledgers.countIntact("host-1", writer.id(), 0).join()).isEqualTo(4);
        Path entryLog = entryLogWith("payload 1");
        Disks.flipBit(entryLog, Disks.text(entryLog).lastIndexOf("payload 1"));

        assertThat(ledgers.countIntact("host-1", writer.id(), 0).join()).isEqualTo(1);
        assertThat(ledgers.countIntact("host-1", writer.id(), 1).join()).isZero();
        assertThat(ledgers.countIntact("host-1", writer.id(), 2).join()).isEqualTo(2);
        assertThat(ledgers.countIntact("host-0", writer.id(), 0).join()).isEqualTo(4);
    }

    /** BookKeeper would allocate as much as each says, here 2 GB. For the journal, that fails in any JVM. */
    @Test
    void aDamagedLengthDoesNotExhaustTheMemory() throws Exception {
        Writer flushed = written(2);
        cluster.stop(1);
        cluster.start(1);
        cluster.stop(1);
        Path entryLog = entryLogWith("payload 1");
        spoilLengthOf("payload 1", entryLog);
        cluster.start(1);
        assertThat(presence(flushed, 0)).isEqualTo(Presence.FOUND);
        assertThat(presence(flushed, 1)).isEqualTo(Presence.UNSURE);

        Writer journalled = written(3);
        cluster.stop(1);
        Files.deleteIfExists(bookie().resolve("ledgers/current/lastMark"));
        for (Path journal : cluster.files(1, bookie() + "/journal")) {
            spoilLengthOf("payload 2", journal);
        }
        cluster.start(1);
        assertThat(presence(journalled, 1)).isEqualTo(Presence.FOUND);
    }

    /** In both kinds of file, four bytes of length and 36 of header come before a payload. */
    private static void spoilLengthOf(String payload, Path file) throws IOException {
        int at = Disks.text(file).lastIndexOf(payload);
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            if (at >= 0) {
                bytes.seek(at - 40);
                bytes.writeInt(Integer.MAX_VALUE);
            }
        }
    }

    @Test
    void nothingIsUnpackedInTheTemporaryFolder() throws Exception {
        written(1);
        String unpacked =
                Path.of(System.getProperty("java.io.tmpdir"), "native").toString();
        assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(unpacked);
    }

    @Test
    void ledgersAreFoundByTheirAuthor() throws Exception {
        List<Long> ids = new ArrayList<>();
        for (long term = 1; term <= 3; term++) {
            Ledgers.Author author = new Ledgers.Author("sought", term);
            ids.add(answer(() -> ledgers.create(author, "host-0", "host-1")).id());
        }
        written(0);
        answer(() -> ledgers.delete(ids.getFirst()));

        assertThat(answer(() -> ledgers.leftBefore(new Ledgers.Author("sought", 3))))
                .contains(ids.get(1))
                .doesNotContain(ids.get(0), ids.get(2));
        assertThat(answer(() -> ledgers.leftBefore(new Ledgers.Author("other", 3))))
                .isEmpty();
    }

    @Test
    void aDiskFullOfNoiseIsSetAside() throws Exception {
        Writer writer = written(1);
        cluster.stop(1);
        Random random = new Random(1);
        for (String folder : List.of("bookie", "voter")) {
            for (Path file : cluster.files(1, folder)) {
                byte[] noise = new byte[(int) Files.size(file)];
                random.nextBytes(noise);
                Files.write(file, noise);
            }
        }
        cluster.start(1);

        Outcomes.await(
                "the voter's files are set aside",
                () -> Files.exists(cluster.data(1).resolve("voter.damaged")));
        assertThat(presence(writer, 0)).isEqualTo(Presence.UNSURE);
        assertThat(presence(written(1), 0)).isEqualTo(Presence.FOUND);
    }

    private static Writer written(int entries) throws InterruptedException {
        Writer writer = answer(() -> ledgers.create(new Ledgers.Author("log", 1), "host-0", "host-1"));
        for (int entry = 0; entry < entries; entry++) {
            writer.append(payload(entry)).join();
        }
        return writer;
    }

    private static byte[] payload(int entry) {
        return ("payload " + entry).getBytes(StandardCharsets.UTF_8);
    }

    private static Presence presence(Writer writer, long entry) throws InterruptedException {
        return answer(() -> ledgers.read("host-1", writer.id(), entry)).presence();
    }

    /** The newest of node 1's entry logs that holds the text. */
    private static Path entryLogWith(String text) throws IOException {
        return cluster.files(1, bookie() + "/ledgers").stream()
                .filter(file -> file.getFileName().toString().matches("\\p{XDigit}+\\.log"))
                .filter(file ->
                        file.getParent().endsWith("current") && Disks.text(file).contains(text))
                .max(Comparator.comparing(
                        file -> Long.parseLong(file.getFileName().toString().replace(".log", ""), 16)))
                .orElseThrow();
    }

    private static Path bookie() throws IOException {
        return new BookieFolders(cluster.data(1).resolve("bookie")).current();
    }

    private static long bookieBytes() throws IOException {
        return cluster.files(1, bookie().toString()).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }
}
