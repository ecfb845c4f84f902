package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Credits;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.ReadBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LookupTest {
    private static final long HUB = 10_000_000_001L;
    private static final int EPOCHS = 20_000;

    @Test
    void departuresDoNotHideClosingsFromAGrossLookUp() {
        try (World world = new World(1, Topologies.of(2, 1))) {
            Machine machine = world.machine("a-1");
            Platform platform = machine.boot();
            try (Store store = OneTally.store(platform, OneTally.identity("tally", 960))) {
                machine.run(store::recover);
                for (int change : new int[] {20, 5, -12, 7}) {
                    byte[] credits = OneTally.encode(
                            Credits.of(change, change, new long[] {HUB}, new long[] {change}, new int[] {change}));
                    machine.run(() -> store.apply(store.applied() + 1, List.of(credits)));
                }
                Lookup lookup = new Lookup(platform, new ReadBudget(platform), store);
                List<List<Counts>> ends = machine.call(() ->
                        lookup.subscribers(List.of(HUB), List.of(OneTally.ORIGIN + 1, OneTally.ORIGIN + 4), true));
                assertThat(ends.getLast().getFirst().triangles()
                                - ends.getFirst().getFirst().triangles())
                        .isEqualTo(12);
            }
        }
    }

    /** As when T has been frozen for hours. */
    @Test
    void aWalkThatOutlastsItsCallerEndsAndTheNextQuestionGoesOnFromThere() {
        try (World world = new World(1, Topologies.of(2, 1))) {
            Machine machine = world.machine("a-1");
            Platform platform = machine.boot();
            try (Store store = OneTally.store(platform, OneTally.identity("tally", 960))) {
                byte[] oneContact = OneTally.encode(Credits.of(0, 1, new long[] {HUB}, new long[1], new int[] {1}));
                machine.run(store::recover);
                for (int epoch = 0; epoch < EPOCHS; epoch++) {
                    machine.run(() -> store.apply(store.applied() + 1, List.of(oneContact)));
                }
                Lookup lookup = new Lookup(platform, new ReadBudget(platform), store);
                machine.setSlowness(400);

                List<ErrorCode> refusals = new ArrayList<>();
                List<List<Counts>> found = List.of();
                while (found.isEmpty() && refusals.size() < 20) {
                    try {
                        found = machine.call(() -> lookup.subscribers(
                                List.of(HUB), List.of(OneTally.ORIGIN + 7, OneTally.ORIGIN + 15_000)));
                    } catch (TercetException e) {
                        refusals.add(e.code());
                    }
                }
                assertThat(refusals).contains(ErrorCode.TOO_COSTLY);
                assertThat(found).containsExactly(List.of(new Counts(0, 7)), List.of(new Counts(0, 15_000)));
            }
        }
    }
}
