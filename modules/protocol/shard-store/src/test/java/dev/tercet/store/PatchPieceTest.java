package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.feed.Chunk;
import dev.tercet.feed.Gap;
import dev.tercet.feed.Patch;
import dev.tercet.model.Part;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PatchPieceTest {
    private static final int MOST_BYTES = 100;
    private static final Calls.Epochs ALL = new Calls.Epochs(new Part(0, 0), new Gap(0, 9), 1 << 20);

    @Test
    void anEpochThatIsLargerThanAMessageArrivesWhole() {
        Patch patch = PatchPiece.fetch(ALL, ask -> serve(ask, 1)).orElseThrow();

        assertThat(patch).usingRecursiveComparison().isEqualTo(new Patch(0, new Chunk(5, log(1).subList(0, 2))));
    }

    @Test
    void piecesOfDifferentLogsAreNotJoined() {
        assertThat(PatchPiece.fetch(ALL, ask -> serve(ask, ask.offset()))).isEmpty();
    }

    private static Optional<PatchPiece> serve(PatchPiece.Ask ask, long seed) {
        Gap gap = ask.epochs().gap();
        var items =
                log(seed).stream().filter(item -> item.epoch() > gap.after()).toList();
        PatchPiece piece = PatchPiece.of(Patch.of(gap, new Chunk(9, items)), ask.offset(), MOST_BYTES);
        assertThat(piece.patch().chunk().items()).allMatch(item -> item.payload().length <= MOST_BYTES);
        return Optional.of(piece);
    }

    private static List<Chunk.Item> log(long seed) {
        return Stream.of(2, 5, 7)
                .map(epoch -> {
                    byte[] payload = new byte[epoch == 5 ? 1_050 : 10];
                    new Random(seed).nextBytes(payload);
                    return new Chunk.Item(epoch, payload);
                })
                .toList();
    }
}
