package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Homes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FormatsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void theReceiptTableAgreesWithAMapAsItGrowsAndForgets() {
        ReceiptTable table = new ReceiptTable(20_000, 1);
        Map<BatchId, ReceiptTable.Receipt> model = new HashMap<>();
        for (long epoch = 0; epoch < 20_000; epoch++) {
            BatchId id = BatchId.of("p", random.nextInt(5_000));
            assertThat(table.find(id)).isEqualTo(model.get(id));
            model.put(id, new ReceiptTable.Receipt(id, random.nextLong(), epoch, (char) (7 * epoch), 3 * epoch));
            table.add(model.get(id));
            if (random.nextInt(500) == 0) {
                long kept = epoch - random.nextInt(3_000);
                table.forgetBelow(kept, new ForgottenRuns(1));
                model.values().removeIf(receipt -> receipt.epoch() < kept);
            }
        }
        assertThat(Receipts.decode(Receipts.encode(table.since(0)))).containsAll(model.values());
    }

    @Test
    void contentIsTheRecordsAsSent() {
        EdgeCodec codec = new EdgeCodec(new Homes(Topologies.of(2, 1), 0));
        Stream<long[]> sameEdges = Stream.of(
                new long[] {1, 2, 3, 4}, new long[] {2, 1, 3, 4}, new long[] {3, 4, 1, 2}, new long[] {1, 2, 3, 4, 5, 5
                });
        assertThat(sameEdges.map(ends -> StoredBatch.encode(new Ingest.Batch("p", 1, Edges.wrap(ends)), codec, 0)
                        .contentHash()))
                .doesNotHaveDuplicates();
    }

    @Test
    void decodersRejectNoiseAsCorrupt() {
        List<Consumer<byte[]>> decoders =
                List.of(StoredBatch::decode, Receipts::decode, bytes -> LocalCopies.decode(bytes, 0, bytes.length));
        for (Consumer<byte[]> decoder : decoders) {
            Set<ErrorCode> outcomes = new HashSet<>();
            for (int round = 0; round < 20_000; round++) {
                byte[] noise = new byte[random.nextInt(70)];
                random.nextBytes(noise);
                outcomes.add(Cluster.failureOf(() -> decoder.accept(noise)));
            }
            assertThat(outcomes).containsExactlyInAnyOrder(null, ErrorCode.CORRUPT);
        }
    }
}
