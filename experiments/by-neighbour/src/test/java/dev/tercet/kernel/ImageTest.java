package dev.tercet.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.model.Regions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class ImageTest {
    /** Site 0 counts only the triangles within region 0, and merely keeps the other two classes. */
    private static final Plan PLAN = new Plan(
            IntStream.range(0, Regions.triples(2)).map(Integer::signum).boxed().toList(),
            List.of(0, 1),
            List.of(0, 1),
            List.of());

    private static final int EPOCHS = 8;

    private final Homes homes = Sites.homes(2, 1);

    /** Counting goes on between the pieces, with the deduplicator an epoch ahead. */
    @Property(tries = 10, shrinking = ShrinkingMode.OFF)
    void anImageOfAChangingGraphAndTheEpochsSinceItBeganMakeTheSameGraph(
            @ForAll long seed, @ForAll boolean isCutShort) {
        Random random = new Random(seed);
        List<Edges> records =
                Stream.generate(() -> records(random)).limit(EPOCHS + 1).toList();
        try (SliceGraph original = graph();
                SliceGraph copy = graph()) {
            List<Edges> log = new ArrayList<>(List.of(original.sift(records.getFirst())));
            List<byte[]> pieces = new ArrayList<>();
            int began = 3;
            OptionalLong next = OptionalLong.of(0);
            for (int epoch = 1; epoch < EPOCHS; epoch++) {
                log.add(original.sift(records.get(epoch)));
                original.apply(counted(log.get(epoch - 1)));
                for (int i = 0; epoch >= began && next.isPresent() && (i < 20 || epoch == EPOCHS - 1); i++) {
                    SliceGraph.Piece piece = original.save(next.getAsLong(), 1 + random.nextInt(3_000));
                    pieces.add(piece.bytes());
                    next = piece.next();
                }
            }
            original.load(counted(log.getLast()));

            pieces.subList(0, isCutShort ? random.nextInt(pieces.size()) : pieces.size())
                    .forEach(copy::restore);
            copy.finishRestoring();
            for (Edges epoch : log.subList(isCutShort ? 0 : began, EPOCHS)) {
                copy.keep(epoch);
                copy.load(counted(epoch));
            }

            assertThat(log).allMatch(epoch -> copy.sift(epoch).size() == 0);
            Edges fresh = original.sift(records.getLast());
            assertThat(Sites.list(copy.sift(records.getLast()))).containsExactlyInAnyOrderElementsOf(Sites.list(fresh));
            assertThat(copy.apply(counted(fresh)).triangles())
                    .isPositive()
                    .isEqualTo(original.apply(counted(fresh)).triangles());
        }
    }

    @Example
    void aGraphThatIsClosedWhileItIsRestoredFreesEverything() {
        SliceGraph copy = graph();
        copy.restore(image());
        copy.close();
        assertThat(copy.bytes()).isZero();
    }

    /** If this fails, the layout has changed, and old images would be misread. Raise the format, then mend the test. */
    @Example
    void theFormatNamesTheLayout() {
        assertThat(Map.of(SliceGraph.IMAGE_FORMAT, Arrays.hashCode(image()))).isEqualTo(Map.of(1, 1580915546));
    }

    private byte[] image() {
        try (SliceGraph graph = graph()) {
            graph.apply(counted(graph.sift(records(new Random(1)))));
            graph.sift(records(new Random(2)));
            return graph.save(0, Integer.MAX_VALUE).bytes();
        }
    }

    private SliceGraph graph() {
        return new SliceGraph(homes, PLAN, 0, 0, 1, 1, 1);
    }

    /** Skewed, so that some rows are long. */
    private static Edges records(Random random) {
        LongSupplier pick = () ->
                (random.nextInt(4) == 0 ? 11 : 10) * 1_000_000L + (long) (Math.pow(random.nextDouble(), 4) * 5_000);
        Edges records = new Edges(0);
        while (records.size() < 3_000) {
            long one = pick.getAsLong();
            long other = pick.getAsLong();
            if (one < other) {
                records.add(one, other);
            }
        }
        return records;
    }

    private Edges counted(Edges edges) {
        Edges counted = new Edges(0);
        for (int i = 0; i < edges.size(); i++) {
            if ((PLAN.counted(0) >>> homes.edgeClass(edges.first(i), edges.second(i)) & 1) != 0) {
                counted.add(edges.first(i), edges.second(i));
            }
        }
        return counted;
    }
}
