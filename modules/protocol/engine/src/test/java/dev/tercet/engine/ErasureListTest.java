package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Privacy;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Erasure;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** With this tuning a page holds three orders. Number n is erased in epoch n. */
class ErasureListTest {
    private static final Tuning SMALL_PAGES = Tuning.from(Draw.random(new Random(1), true));
    private static final Settings SETTINGS = Settings.DEFAULT;

    private final World world = new World(1, Topologies.of(3, 1)).bootAll();
    private final Machine machine = world.machine("a-1");
    private final ErasureList list = new ErasureList(machine.boot(SMALL_PAGES), SETTINGS);

    @AfterEach
    void stop() {
        world.close();
    }

    @Test
    void aFullListDropsItsOldestPagesAndSaysSo() {
        int pages = SMALL_PAGES.forgetting().erasurePages;
        finish(1, 3L * pages);
        assertThat(machine.call(() -> list.page(0, null)).complete()).isTrue();

        finish(3L * pages + 1, 3L * pages + 30);

        assertThat(machine.call(() -> list.page(0, null)).complete()).isFalse();
        assertThat(epochs())
                .isEqualTo(LongStream.rangeClosed(31, 3L * pages + 30).boxed().toList());
        assertThat(world.documents()).hasSize(pages + 1);
    }

    @Test
    void anOrderIsFoundSeveralPagesBackAndIsNotListedTwice() {
        finish(1, 20);

        machine.run(() -> list.addIfMissing(erasureOf(2), 2));

        assertThat(epochs()).hasSize(20);
        assertThat(machine.call(list::interrupted)).isEmpty();
    }

    @Test
    void anInterruptedOrderStaysMarkedUntilASearchThatKnewOfItHasEnded() {
        machine.run(() -> list.addIfMissing(erasureOf(1), 1));
        ErasureList.Interrupted first = machine.call(list::interrupted).orElseThrow();
        machine.run(() -> list.addIfMissing(erasureOf(2), 1));
        finish(3, 10);

        machine.run(() -> list.markFinished(first));

        ErasureList.Interrupted both = machine.call(list::interrupted).orElseThrow();
        LongUnaryOperator ends = machine.call(() -> list.endsOf(both));
        assertThat(LongStream.of(1, 2, 3).map(ends)).containsExactly(SETTINGS.stampOf(1), SETTINGS.stampOf(1), 0L);
        machine.run(() -> list.markFinished(both));
        assertThat(machine.call(list::interrupted)).isEmpty();
    }

    private void finish(long first, long last) {
        String salt = machine.call(list::salt);
        LongStream.rangeClosed(first, last)
                .forEach(n ->
                        machine.run(() -> list.addFinished(list.orderOf(salt, erasureOf(n), SETTINGS.stampOf(n)))));
    }

    private List<Long> epochs() {
        List<Long> epochs = new ArrayList<>();
        machine.run(() -> {
            for (String cursor = "0"; cursor != null; ) {
                Privacy.OrderPage page = list.page(0, cursor);
                page.erasures().forEach(order -> epochs.add(SETTINGS.epochAt(order.stamp())));
                cursor = page.next();
            }
        });
        return epochs;
    }

    private static List<Erasure> erasureOf(long number) {
        return List.of(new Erasure(number, 1));
    }
}
