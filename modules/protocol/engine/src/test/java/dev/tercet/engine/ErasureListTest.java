package dev.tercet.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Privacy;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.log.Loss;
import dev.tercet.model.Erasure;
import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** With this tuning a page holds three orders. Number n is erased in epoch n. */
class ErasureListTest {
    private static final Tuning SMALL_PAGES = Tuning.from(Draw.random(new Random(1), true));
    private static final Settings SETTINGS = Settings.DEFAULT;
    private static final String LANE = "lane-0-0";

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
        assertThat(machine.call(() -> list.page(0, null, Map.of())).complete()).isTrue();

        finish(3L * pages + 1, 3L * pages + 30);

        assertThat(machine.call(() -> list.page(0, null, Map.of())).complete()).isFalse();
        assertThat(epochs())
                .isEqualTo(LongStream.rangeClosed(31, 3L * pages + 30).boxed().toList());
        assertThat(world.documents()).hasSize(pages + 1);
    }

    @Test
    void anOrderIsFoundSeveralPagesBackAndIsNotListedTwice() {
        finish(1, 20);

        machine.run(() -> list.addIfMissing(erasureOf(2), 2, LANE));

        assertThat(epochs()).hasSize(20);
        assertThat(machine.call(list::interrupted)).isEmpty();
    }

    @Test
    void anInterruptedOrderStaysMarkedUntilASearchThatKnewOfItHasEnded() {
        machine.run(() -> list.addIfMissing(erasureOf(1), 1, LANE));
        ErasureList.Interrupted first = machine.call(list::interrupted).orElseThrow();
        machine.run(() -> list.addIfMissing(erasureOf(2), 1, LANE));
        finish(3, 10);

        machine.run(() -> list.markFinished(first));

        ErasureList.Interrupted both = machine.call(list::interrupted).orElseThrow();
        LongUnaryOperator ends = machine.call(() -> list.endsOf(both));
        assertThat(LongStream.of(1, 2, 3).map(ends)).containsExactly(SETTINGS.stampOf(1), SETTINGS.stampOf(1), 0L);
        machine.run(() -> list.markFinished(both));
        assertThat(machine.call(list::interrupted)).isEmpty();
    }

    @Test
    void onlyTheErasuresOfTheLaneThatLostThemAreLost() {
        finish(1, 2);
        machine.run(() -> list.addIfMissing(erasureOf(3), 2, "lane-1-0"));
        Map<String, List<Loss>> losses = Map.of(LANE, List.of(new Loss(1, 2, false, List.of())));

        Privacy.OrderPage page = machine.call(() -> list.page(0, null, losses));

        assertThat(page.erasures())
                .flatMap(Privacy.Order::fingerprints)
                .containsExactly(Privacy.fingerprint(page.salt(), 1), Privacy.fingerprint(page.salt(), 3));
        assertThat(page.lost())
                .flatMap(Privacy.Order::fingerprints)
                .containsExactly(Privacy.fingerprint(page.salt(), 2));
    }

    @Test
    void aListWithoutLanesIsRead() {
        String old = "{'salt':'s','number':0,'orders':[{'stamp':7,'done':7,'fingerprints':['f']}]}";
        assertThat(Json.read(old.replace('\'', '"').getBytes(UTF_8), ErasureList.Page.class)
                        .orders())
                .containsExactly(new ErasureList.Entry(7, 7, List.of("f"), null, false));
    }

    @Test
    void anOrderThatHasBeenFinishedOrSentAgainIsNotAppliedLate() {
        machine.run(() -> list.addIfMissing(erasureOf(3), 1, LANE));
        finish(2, 3);
        machine.run(() -> list.addIfMissing(erasureOf(2), 4, LANE));
        machine.run(() -> list.addIfMissing(erasureOf(7), 7, LANE));
        finish(5, 5);

        LongUnaryOperator ends =
                machine.call(() -> list.endsOf(list.interrupted().orElseThrow()));

        assertThat(LongStream.of(2, 3, 5, 7).map(ends))
                .containsExactly(SETTINGS.stampOf(4), 0L, 0L, SETTINGS.stampOf(7));
    }

    @Test
    void aRestoreInheritsNoMorePagesThanAListHasAndSaysSo() {
        int pages = SMALL_PAGES.forgetting().erasurePages;
        InheritedErasures inherited =
                new InheritedErasures(world.machine("b-1").boot(), Founding.record(Topologies.of(3, 1), 1, 5));
        Machine founder = world.machine("b-1");

        founder.run(
                () -> inherited.publish(pages + 2, page -> new Privacy.OrderPage("s" + page, true, List.of(), null)));

        assertThat(founder.call(() -> inherited.page(0, 0)))
                .contains(new Privacy.OrderPage("s2", false, List.of(), Privacy.inheritedCursor(1)));
        assertThat(founder.call(() -> inherited.page(pages - 1, 0))).isPresent();
        assertThat(founder.call(() -> inherited.page(pages, 0))).isEmpty();
    }

    private void finish(long first, long last) {
        String salt = machine.call(list::salt);
        LongStream.rangeClosed(first, last)
                .forEach(n -> machine.run(
                        () -> list.addFinished(list.orderOf(salt, erasureOf(n), SETTINGS.stampOf(n)), LANE)));
    }

    private List<Long> epochs() {
        List<Long> epochs = new ArrayList<>();
        machine.run(() -> {
            for (String cursor = "0"; cursor != null; ) {
                Privacy.OrderPage page = list.page(0, cursor, Map.of());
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
