package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.TercetException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportChangesTest {
    private final Random random = new Random(1);

    @Test
    void anyReportsComeBackWhateverTheEarlierOnesWere() {
        for (int round = 0; round < 50; round++) {
            ReportChanges changes = new ReportChanges(someReports());
            List<PackedReport> reports = someReports();
            assertThat(changes.read(changes.write(reports)))
                    .usingRecursiveComparison()
                    .isEqualTo(reports);
        }
    }

    @Test
    void changesThatAreCutShortAreRefused() {
        ReportChanges changes = new ReportChanges(List.of());
        byte[] written = changes.write(someReports());
        assertThatThrownBy(() -> changes.read(Arrays.copyOf(written, written.length / 2)))
                .isInstanceOf(TercetException.class);
    }

    private List<PackedReport> someReports() {
        return IntStream.range(0, 10)
                .filter(_ -> random.nextInt(4) > 0)
                .mapToObj(node -> new PackedReport(
                        "ö-" + node,
                        random.nextInt(2),
                        random.nextLong(Long.MAX_VALUE),
                        random.nextInt(),
                        someBytes(),
                        someBytes()))
                .toList();
    }

    private byte[] someBytes() {
        byte[] bytes = new byte[random.nextInt(300)];
        // With so few values, many shifts seem to fit.
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) (100 * random.nextInt(3));
        }
        return bytes;
    }
}
