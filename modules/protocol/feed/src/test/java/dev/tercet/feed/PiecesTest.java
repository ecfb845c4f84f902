package dev.tercet.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PiecesTest {
    @Test
    void piecesAreSmallAndNeverClaimAnEpochThatTheyHaveNotFinished() {
        Random random = new Random(1);
        for (int round = 0; round < 2_000; round++) {
            List<Chunk.Item> items = new ArrayList<>();
            for (int count = random.nextInt(6); items.size() < count; ) {
                byte[] payload = new byte[1 + random.nextInt(30)];
                random.nextBytes(payload);
                items.add(new Chunk.Item(11 + 2 * items.size(), payload));
            }
            int pieceBytes = 1 + random.nextInt(20);

            Pieces reader = new Pieces();
            List<Chunk.Item> joined = new ArrayList<>();
            long through = 10;
            List<Chunk> pieces = new ArrayList<>();
            Pieces.split(new Chunk(30, items), through, pieceBytes, pieces::add);
            for (Chunk piece : pieces) {
                assertThat(piece.bytes()).isLessThanOrEqualTo(pieceBytes);
                assertThat(piece.through()).isGreaterThanOrEqualTo(through);
                through = piece.through();
                joined.addAll(reader.join(piece).items());
                assertThat(joined).hasSize((int) items.stream()
                        .filter(item -> item.epoch() <= piece.through())
                        .count());
            }
            assertThat(through).isEqualTo(30);
            assertThat(joined).usingRecursiveFieldByFieldElementComparator().isEqualTo(items);
        }
    }
}
