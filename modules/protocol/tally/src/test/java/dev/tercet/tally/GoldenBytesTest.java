package dev.tercet.tally;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Credits;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** If one of these fails, a format has changed, and this release cannot read what the last one stored or sends. */
class GoldenBytesTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final Identity IDENTITY = OneTally.identity("tally", 8);

    @Test
    void theFilesOfATally() throws IOException {
        try (World world = new World(1, Topologies.of(2, 1))) {
            Machine machine = world.machine("a-1");
            try (Store store = OneTally.store(machine.boot(), IDENTITY)) {
                machine.run(() -> fill(store));
            }
            assertThat(hexOfFiles(machine, "")).isEqualTo(golden("files.hex"));
        }
    }

    @Test
    void theDaysOfATally() throws IOException {
        try (World world = new World(1, Topologies.of(2, 1))) {
            Machine machine = world.machine("a-1");
            Platform platform = machine.boot();
            try (Store store = OneTally.store(platform, IDENTITY)) {
                machine.run(() -> {
                    fill(store);
                    new Days(platform, store, () -> OptionalLong.of(100_000), OneTally.ORIGIN)
                            .keepUp(1_400, Long.MAX_VALUE);
                });
            }
            DayFile file = new DayFile(20_000, 3, 70, -5);
            Stream<Record> messages = Stream.of(
                    new TallyCalls.AskRanks(new Part(2, 3), 7, 600, true, 47, 20),
                    new ReplicaCopy.DayOffer(new DayList(600, 7, List.of(file)), 6, true),
                    new ReplicaCopy.AskDayFile(new Part(2, 3), file, 8));
            assertThat(hexOfFiles(machine, IDENTITY.dayFolder()) + hexOf(messages))
                    .isEqualTo(golden("days.hex"));
        }
    }

    @Test
    void theMessagesOfATally() throws IOException {
        Part part = new Part(2, 3);
        TallyCalls.Epochs epochs = new TallyCalls.Epochs(List.of(7L, 8L), 1);
        Counts counts = new Counts(5, 300);
        Snapshot.Section section = new Snapshot.Section(1, 7, 8);
        byte[] bytes = {1, 2};
        assertThat(hexOf(Stream.of(
                        new TallyCalls.AskGlobal(part, epochs),
                        new TallyCalls.Global(List.of(counts)),
                        new TallyCalls.AskSubscribers(part, epochs, List.of(47L)),
                        new TallyCalls.Subscribers(List.of(List.of(counts))),
                        new TallyCalls.AskSurges(part, epochs, 600, 20, true),
                        new TallyCalls.Surges(List.of(List.of(new Rank(47, 4, 6)))),
                        new TallyCalls.AskScan(part, 7, 1, 2, 20),
                        new TallyCalls.Scanned(new long[] {47, 5, 3}, new long[] {1, 3}),
                        new ReplicaCopy.AskEntries(part, 7, 8),
                        new ReplicaCopy.Tail(List.of(bytes), 8),
                        new ReplicaCopy.AskSection(part, section, true, 8),
                        new ReplicaCopy.Piece(bytes, 9),
                        new ReplicaCopy.Inventories(
                                List.of(new Inventory(List.of(new Inventory.Range(7, 9)), List.of(section), false))),
                        new ReplicaCopy.AskHistory(part, 7, 9),
                        new ReplicaCopy.History(bytes))))
                .isEqualTo(golden("messages.hex"));
    }

    /** Leaves one file of each kind: a log with a new, a returning and a leaving subscriber, a snapshot, a mark and a history. */
    private static void fill(Store store) {
        store.recover();
        store.apply(1_001, credits(0, 1, new long[] {11, 12}, new long[] {0, 0}, new int[] {1, 1}));
        store.apply(1_003, credits(1, 2, new long[] {11, 13}, new long[] {1, 1}, new int[] {1, 2}));
        store.apply(1_004, credits(-1, -2, new long[] {13}, new long[] {-1}, new int[] {-2}));
        store.advance(1_300);
        store.takeSnapshot();
        store.sync();
        store.advance(1_400);
        store.sync();
        store.saveGlobalCounts(IDENTITY.retention(1_400));
    }

    private static List<byte[]> credits(long triangles, int edges, long[] numbers, long[] closed, int[] contacts) {
        return List.of(OneTally.encode(Credits.of(triangles, edges, numbers, closed, contacts)));
    }

    private static String hexOfFiles(Machine machine, String folder) {
        return machine.disk().files().stream()
                .filter(path -> path.startsWith(folder))
                .map(path -> path + " " + HEX.formatHex(machine.disk().read(path)) + "\n")
                .collect(Collectors.joining());
    }

    private static String hexOf(Stream<Record> messages) {
        return messages.map(message ->
                        message.getClass().getSimpleName() + " " + HEX.formatHex(Wire.encode(message)) + "\n")
                .collect(Collectors.joining());
    }

    private static String golden(String name) throws IOException {
        try (InputStream in = GoldenBytesTest.class.getResourceAsStream("/golden/" + name)) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }
}
