package dev.tercet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.ExportTable;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DraftPageTest {
    private static final long DAY = 86_400_000;
    private static final long START = 20_000 * DAY;

    private final Random random = new Random(1);
    private final DraftCipher cipher = DraftCipher.withNewKey();

    @TempDir
    Path folder;

    /** The pages span days, so dates fade and the code of ages wraps round between a page and the end. */
    @ParameterizedTest
    @ValueSource(longs = {0, 86_400, 90 * 86_400})
    void mergedPagesAreAsIfEveryRowHadBeenCodedAtTheEnd(long retentionS) throws IOException {
        Map<List<Long>, long[]> left = new HashMap<>();
        List<Path> pages = new ArrayList<>();
        EdgeCode code = new EdgeCode(START, retentionS, EdgeCode.DATE_BITS);
        for (int page = 0; page < 300; page++) {
            long watermark = code.watermark();
            long[][] rows = new long[1 + random.nextInt(page == 0 ? 3_000 : 60)][];
            Arrays.setAll(rows, _ -> nextEdit(left, watermark));
            pages.add(Files.write(folder.resolve("edges-" + page), DraftPage.ofEdges(rows, code, cipher)));
            code = code.at(watermark + random.nextInt(2_000_000));
        }

        List<List<Long>> expected = new ArrayList<>();
        for (long[] row : left.values()) {
            code.add(row[0], row[1], row[2], Dates.of(row[3]), (first, second) -> expected.add(List.of(first, second)));
        }
        expected.sort(Comparator.comparing((List<Long> pair) -> pair.getFirst()).thenComparing(List::getLast));
        List<List<Long>> merged = new ArrayList<>();
        new PartRows(code, pages, List.of(), cipher)
                .edges()
                .forEach((first, second) -> merged.add(List.of(first, second)));
        assertThat(merged).hasSizeGreaterThan(1_000).isEqualTo(expected);
    }

    @Test
    void aPageThatIsDamagedCutShortOrLostIsRefused() throws IOException {
        EdgeCode code = new EdgeCode(START, 86_400, EdgeCode.DATE_BITS);
        long[][] rows = LongStream.rangeClosed(1, 500)
                .mapToObj(number -> new long[] {number, random.nextLong(1_000, Numbers.MAX), START, START})
                .toArray(long[][]::new);
        byte[] intact = DraftPage.ofEdges(rows, code, cipher);
        assertThat(intact).as("two blocks").hasSizeGreaterThan(4_500);
        Path file = folder.resolve("edges-0");
        PartRows part = new PartRows(code, List.of(file), List.of(), cipher);

        assertThatThrownBy(part::sums).hasFieldOrPropertyWithValue("code", ErrorCode.INTERNAL);
        for (int at = 0; at < intact.length; at++) {
            byte[] flipped = intact.clone();
            flipped[at] ^= (byte) (1 << at % 8);
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, at))) {
                Files.deleteIfExists(file);
                Files.write(file, damaged);
                assertThatThrownBy(part::sums).hasMessageContaining("edges-0 does not read back");
            }
        }
    }

    private long[] nextEdit(Map<List<Long>, long[]> left, long watermark) {
        long smaller = 1 + Numbers.MAX / 200 * random.nextInt(70);
        long larger = Numbers.MAX - Numbers.MAX / 200 * random.nextInt(70);
        List<Long> edge = List.of(smaller, larger);
        long lastSeen = random.nextInt(5) == 0 ? watermark + DAY / 30 : watermark - random.nextLong(DAY);
        long[] before = left.get(edge);
        if (before == null) {
            long firstSeen = watermark - random.nextLong((random.nextBoolean() ? 2 : 100) * DAY);
            left.put(edge, new long[] {smaller, larger, lastSeen, firstSeen});
            return left.get(edge);
        } else if (random.nextBoolean()) {
            left.put(edge, new long[] {smaller, larger, lastSeen, before[3]});
            return new long[] {smaller, larger, lastSeen, ExportTable.NONE};
        }
        left.remove(edge);
        return new long[] {smaller, larger, ExportTable.NONE, before[3]};
    }
}
