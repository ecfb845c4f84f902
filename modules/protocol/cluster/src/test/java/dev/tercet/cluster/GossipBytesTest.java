package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Part;
import dev.tercet.platform.Scrubber;
import dev.tercet.platform.Wire;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Gossip is positional, so moving a field, or adding one before the end, breaks a rolling upgrade. These bytes make that a decision. */
class GossipBytesTest {
    @Test
    void news() {
        Part part = new Part(2, 3);
        Report report = new Report(
                "a-1",
                1,
                2,
                List.of(new LaneReport(0, 1, 2, 3, 4, 5, "b-1", true, List.of("a-2"), false)),
                List.of(new LaneWait(1, 0, List.of("b-2"), false)),
                List.of(new GraphReport(
                        part, GraphReport.State.READY, 4, 5, 6, 7, 8, 9, 10, new Lead(Lead.Role.BOTH_SITES, 12, 11))),
                List.of(new TallyReport(part, 4, 5, true, 6, new byte[] {7, 8, 9, 10})),
                List.of(
                        new Scrubber.Result("graphs/2-3", 1, 2, "damaged"),
                        new Scrubber.Result("graphs/2-4", Scrubber.Result.NEVER, 0, null)),
                3,
                4,
                -5,
                ClockState.STEPPING,
                List.of(6L, 7L),
                8,
                List.of(1),
                new Report.SiteSummary(List.of("a-2"), List.of(0, 40)),
                "1.2",
                new Usage(List.of(1, 2), 3, 4, 9),
                5,
                Fitness.SLOW,
                new Pulse(7, true, false));
        PackedReport packed = PackedReport.of(report, 6);
        assertThat(packed.unpack()).usingRecursiveComparison().isEqualTo(report);
        Progress progress = new Progress(1, 2, 4, true, Schedule.FIRST);
        assertBytes(new Gossip.News("a-1", 0, 7, progress, List.of(packed)), """
                9f63612d310007bf6776657273696f6e016977617465726d61726b0268617263686976656404686469737075746564f5
                687363686564756c659f00008100ffff819f63612d310102065837010203020802020708090a030c0b01020303020106040708
                090a02000a6772617068732f322d3302020764616d61676564090134000000585a9f63612d310102819f000102030405
                63622d31f58163612d32f4ff819f01008163622d32f4ff808080030424685354455050494e478206070881019f8163612d3282001828
                ff63312e329f820102030409ff05019f07f5f4ffffffff
                """);
        String ofFormat10 = """
                9f63612d310007bf6776657273696f6e016977617465726d61726b0268617263686976656404686469737075746564f5
                687363686564756c659f00008100ffff819f63612d310102065837010203020802020708090a030c0b01020303020106040708
                090a02000a6772617068732f322d3302020764616d6167656409013400000058549f63612d310102819f000102030405
                63622d31f58163612d32f4ff819f01008163622d32f4ff808080030424685354455050494e478206070881019f8163612d3282001828
                ff63312e329f8201020304ff0501ffffff
                """;
        String ofFormat9 = """
                9f63612d310007bf6776657273696f6e016977617465726d61726b0268617263686976656404686469737075746564f5
                687363686564756c659f00008100ffff819f63612d310102065837010203020802020708090a030c0b01020303020106040708
                090a02000a6772617068732f322d3302020764616d6167656409013400000058539f63612d310102819f000102030405
                63622d31f58163612d32ff819f01008163622d32f4ff808080030424685354455050494e478206070881019f8163612d3282001828
                ff63312e329f8201020304ff0501ffffff
                """;
        for (String hex : List.of(ofFormat9, ofFormat10)) {
            Gossip.News old = Wire.decode(HexFormat.of().parseHex(hex.replace("\n", "")), Gossip.News.class);
            Report read = old.reports().getFirst().unpack();
            assertThat(read)
                    .usingRecursiveComparison()
                    .ignoringFields("pulse", "usage.processorPercent")
                    .isEqualTo(report);
            assertThat(read.pulse()).isEqualTo(Pulse.UNKNOWN);
            assertThat(read.usage().processorPercent()).isZero();
        }
    }

    @Test
    void reply() {
        ClockSync.Time time = new ClockSync.Time(List.of(1L, 2L), 3, 4L, new ClockReadings.Bounds(5, 6));
        assertBytes(new Gossip.Reply("b-1", 7, time), "9f63622d31079f82010203049f0506ffffff");
    }

    private static void assertBytes(Object message, String lines) {
        String hex = lines.replace("\n", "");
        assertThat(HexFormat.of().formatHex(Wire.encode(message))).isEqualTo(hex);
        assertThat(Wire.decode(HexFormat.of().parseHex(hex), message.getClass()))
                .usingRecursiveComparison()
                .isEqualTo(message);
    }
}
