package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.Gap;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Wire;
import dev.tercet.platform.tuning.Tuning;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A change here breaks existing data folders, or nodes of two releases that run side by side. */
class GoldenBytesTest {
    @Test
    void theCalls() {
        Part part = new Part(1, 2);
        Calls.File file = new Calls.File(part, 3, 4);
        assertThat(Stream.of(
                                new Calls.Epochs(part, new Gap(3, 4), 5),
                                new Calls.Range(file, 5, 6),
                                new Calls.Pages(new byte[] {7}),
                                new Calls.Checksum(part, 3, -4),
                                new Inventory(
                                        "a",
                                        1,
                                        2,
                                        true,
                                        List.of(new Inventory.File(3, 4, 5, false, null)),
                                        List.of(new Inventory.Layer(3, 4, 6, 2))))
                        .map(message -> HexFormat.of().formatHex(Wire.encode(message))))
                .containsExactly(
                        "9f9f0102ffbf65616674657203677468726f75676804ff05ff",
                        "9f9f9f0102ff0304ff0506ff",
                        "9f4107ff",
                        "9f9f0102ff0323ff",
                        "9f61610102f5819f030405f4f6ff819f03040602ffff");
    }

    /** The graph's own tests pin what is inside a section and inside a shard file. */
    @Test
    void aChangeLog() {
        try (Rig rig = new Rig(1, false)) {
            Platform platform = rig.machine("a-1").boot();
            rig.machine("a-1")
                    .run(() -> new ChangeLog(platform, rig.shape(), "log")
                            .append(new Chunk(
                                    1_002, List.of(new Chunk.Item(1_002, Sections.of(3, new byte[] {9}, 1))))));
            assertThat(HexFormat.of().formatHex(rig.machine("a-1").disk().read("log/1000")))
                    .isEqualTo("00000000000003e800000000000003ea000000060886f4eba9519c3d030000000109");
        }
    }

    @Test
    void theNamesAndScheduledEpochsOfFiles() {
        try (Rig rig = new Rig(1, false)) {
            RewriteRule rule =
                    new RewriteRule(Tuning.SHIPPED.store(), 216_000, rig.shape().hash());
            assertThat(StoredFile.name(3, rule.lastScheduled(3, 1_000_000))).isEqualTo("3-933518");
        }
    }
}
