package dev.tercet.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClockState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.LaneWait;
import dev.tercet.cluster.Progress;
import dev.tercet.cluster.Pulse;
import dev.tercet.cluster.Report;
import dev.tercet.cluster.Schedule;
import dev.tercet.cluster.Usage;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scrubber;
import dev.tercet.platform.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Damaged bytes give CORRUPT, or something that is true; never another exception. */
class DecoderFuzzTest {
    private static final int EPOCHS = 12;

    private final Random random = new Random(1);

    @Test
    void sectionsAreWholeOrCorrupt() {
        byte[] payload = Sections.select(
                IntStream.range(0, 5).mapToObj(DecoderFuzzTest::section).toList(), Sections.ALL);
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] damaged = damage(payload);
            long tags = random.nextLong();
            refused += corrupt(
                    () -> assertThat(Sections.select(damaged, tags).length + Sections.select(damaged, ~tags).length)
                            .isEqualTo(damaged.length));
        }
        assertThat(refused).isBetween(1, 19_999);
    }

    @Test
    void messagesAreDecodedOrCorrupt() {
        Part part = new Part(2, 3);
        List<Object> messages = List.of(
                new Pull(FeedId.credits(part), 5, new Share(5, 1), 1L << 34, Pull.Role.RELAY, 2, 2, 1_000, 5_000),
                new Chunk(9, List.of(new Chunk.Item(8, section(3)), new Chunk.Item(9, section(4)))),
                new Progress(3, 1L << 34, 77, false, Schedule.FIRST),
                new Report(
                        "a-1",
                        1,
                        2,
                        List.of(new LaneReport(0, 1, 2, 3, 4, 5, "b-1", true, List.of(), false)),
                        List.of(new LaneWait(0, 1, List.of("b-2"), false)),
                        List.of(new GraphReport(part, GraphReport.State.READY, 1, 2, 3, 4, 5, 6, 7)),
                        List.of(),
                        List.of(new Scrubber.Result("slices/0-0", 1, 2, null)),
                        1,
                        2,
                        3,
                        ClockState.AGREED,
                        List.of(4L),
                        2,
                        List.of(1),
                        new Report.SiteSummary(List.of("a-2"), List.of(0, 40)),
                        "1.2",
                        Usage.NONE,
                        5,
                        Fitness.FIT,
                        Pulse.UNKNOWN));
        for (Object message : messages) {
            byte[] bytes = Wire.encode(message);
            assertThat(Wire.decode(bytes, message.getClass()))
                    .usingRecursiveComparison()
                    .isEqualTo(message);
            for (int round = 0; round < 5_000; round++) {
                byte[] damaged = damage(bytes);
                corrupt(() -> assertThat((Object) Wire.decode(damaged, message.getClass()))
                        .isNotNull());
            }
        }
    }

    @Test
    void aDamagedLogIsShorterOrCorruptButNeverWrong() {
        try (World world = new World(1, Topologies.of(2, 1)).bootAll()) {
            Machine machine = world.machine("a-1");
            Scheduler scheduler = machine.platform().scheduler();
            Disk disk = machine.platform().disk();
            machine.run(() -> {
                for (int round = 0; round < 2_000; round++) {
                    // Damage to the last file is found as the log opens, and to an earlier one as it is read.
                    boolean isLast = round % 2 == 0;
                    scheduler.offload(() -> writeDamagedLog(disk, isLast));
                    corrupt(() -> readAll(new EpochLog(machine.platform(), "log", 0)));
                }
            });
        }
    }

    private void writeDamagedLog(Disk disk, boolean isLast) {
        disk.delete("log");
        try (Disk.File file = disk.open("log/0")) {
            List<Chunk.Item> items = IntStream.rangeClosed(1, EPOCHS)
                    .mapToObj(epoch -> new Chunk.Item(epoch, section(epoch)))
                    .toList();
            byte[] damaged = damage(new LogRecords(0).encode(0, new Chunk(EPOCHS, items)));
            file.append(damaged, 0, damaged.length);
        }
        if (!isLast) {
            disk.open("log/" + EPOCHS).close();
        }
    }

    private static void readAll(EpochLog log) {
        int epoch = 0;
        while (epoch < log.through()) {
            List<Chunk.Item> items = log.read(epoch, 100).items();
            assertThat(items).isNotEmpty();
            for (Chunk.Item item : items) {
                assertThat(item.epoch()).isEqualTo(++epoch);
                assertThat(item.payload()).isEqualTo(section(epoch));
            }
        }
    }

    private static byte[] section(int tag) {
        byte[] body = new byte[3 * tag];
        new Random(tag).nextBytes(body);
        return Sections.of(tag, body, body.length);
    }

    private byte[] damage(byte[] bytes) {
        byte[] damaged =
                Arrays.copyOf(bytes, random.nextInt(4) == 0 ? 1 + random.nextInt(bytes.length + 8) : bytes.length);
        for (int left = random.nextInt(4); left > 0; left--) {
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
        }
        return damaged;
    }

    /** 1 if the decoder refused its input, and 0 if it took it. */
    private static int corrupt(Runnable decode) {
        try {
            decode.run();
            return 0;
        } catch (TercetException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
            return 1;
        }
    }
}
