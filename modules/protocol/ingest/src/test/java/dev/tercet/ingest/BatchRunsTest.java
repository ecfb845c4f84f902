package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.SavedBatches;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchRunsTest {
    @Test
    void theyIncludeWhatTheLaneDoesAlsoBeyondItsExactList() {
        Random random = new Random(1);
        long[] producers = random.longs(2L * ForgottenRuns.MAX_RUNS).toArray();
        ForgottenRuns forgotten = new ForgottenRuns(1);
        for (long producer : producers) {
            random.longs(random.nextInt(4), BatchId.NO_SEQUENCE, 6)
                    .forEach(sequence -> forgotten.add(producer, sequence));
        }
        BatchRuns list = new BatchRuns();
        forgotten.listIn(list);
        List<SavedBatches.Piece> pieces = list.pieces(new SavedBatches.Origin("a", 0, 1));

        assertThat(pieces).hasSizeGreaterThan(1);
        for (int trial = 0; trial < 2_000; trial++) {
            long producer = producers[random.nextInt(producers.length)];
            long sequence = random.nextInt(7);
            assertThat(pieces.stream().anyMatch(piece -> BatchRuns.include(piece.runs(), producer, sequence, false)))
                    .isEqualTo(forgotten.mayInclude(producer, sequence));
        }
    }
}
