package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Three leaders at one site exchange the rounds of an epoch. */
class ExchangeTest {
    private static final List<String> TEAM = List.of("a-1", "a-2", "a-3");
    private static final long EPOCH = 8;
    private static final int ROUNDS = 40;

    private final World world = new World(1, Topologies.of(3, 3)).bootAll();
    private final List<Exchange> exchanges =
            IntStream.range(0, TEAM.size()).mapToObj(this::join).toList();
    private final List<List<String>> heard = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void aLeaderKeepsTwoRoundsHoweverManyAnEpochTakes() {
        swapAllRounds(_ -> 0);
        for (Exchange exchange : exchanges) {
            assertThat(exchange.outbox().hasAllAfter(new Round(EPOCH, ROUNDS - 3)))
                    .isTrue();
            assertThat(exchange.outbox().hasAllAfter(new Round(EPOCH, ROUNDS - 4)))
                    .isFalse();
        }
    }

    @Test
    void twoRoundsAreEnoughForATeamMateThatIsSlow() {
        swapAllRounds(part -> part == 1 ? 700 : 0);
        for (int part = 0; part < TEAM.size(); part++) {
            List<String> expected = new ArrayList<>();
            for (int round = 0; round < ROUNDS; round++) {
                for (int sender = 0; sender < TEAM.size(); sender++) {
                    expected.add(text(body(round, sender, part)));
                }
            }
            assertThat(heard.get(part)).isEqualTo(expected);
        }
    }

    @Test
    void closingEndsAWaitForTheTeam() {
        Exchange first = exchanges.getFirst();
        CompletableFuture<List<byte[]>> swap = world.machine("a-1")
                .start(() -> first.swap(new Round(EPOCH, 0), List.of(body(0, 0, 0), body(0, 0, 1), body(0, 0, 2))));
        world.runFor(5_000);
        assertThat(swap).isNotDone();

        world.machine("a-1").run(first::close);
        assertThatThrownBy(() -> world.await(swap)).isInstanceOf(Exchange.Abandoned.class);
    }

    @Test
    void aMessageOfAnotherRoundIsNeverTaken() {
        List<byte[]> bodies = List.of(body(0, 0, 0), body(0, 0, 1), body(0, 0, 2));
        world.machine("a-2").start(() -> exchanges.get(1).swap(new Round(EPOCH, 0), bodies));
        world.machine("a-3").start(() -> exchanges.get(2).swap(new Round(EPOCH + 1, 0), bodies));

        assertThatThrownBy(() ->
                        world.machine("a-1").call(() -> exchanges.getFirst().swap(new Round(EPOCH, 0), bodies)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);
    }

    private Exchange join(int part) {
        Platform platform = platform(part);
        List<Exchange> opened = new ArrayList<>();
        world.machine(TEAM.get(part)).run(() -> {
            Exchange exchange = new Exchange(
                    platform, platform.network(), platform.scope(), new Part(0, part), TEAM, () -> EPOCH - 1);
            opened.add(exchange);
            platform.network()
                    .serveStream(
                            Listen.RPC,
                            (listen, out) -> exchange.outbox().stream(listen.receiver(), listen.after(), out));
        });
        return opened.getFirst();
    }

    private void swapAllRounds(IntUnaryOperator pauseMillis) {
        for (int i = 0; i < TEAM.size(); i++) {
            int part = i;
            platform(part).scope().spawn("leader", () -> {
                for (int round = 0; round < ROUNDS; round++) {
                    platform(part).scheduler().sleep(pauseMillis.applyAsInt(part));
                    List<byte[]> bodies = List.of(body(round, part, 0), body(round, part, 1), body(round, part, 2));
                    exchanges.get(part).swap(new Round(EPOCH, round), bodies).stream()
                            .map(ExchangeTest::text)
                            .forEach(heard.get(part)::add);
                }
            });
        }
        world.runUntil(() -> heard.stream().allMatch(some -> some.size() == ROUNDS * TEAM.size()), 120_000);
    }

    private Platform platform(int part) {
        return world.machine(TEAM.get(part)).platform();
    }

    private static byte[] body(int round, int sender, int receiver) {
        return new byte[] {(byte) round, (byte) sender, (byte) receiver};
    }

    private static String text(byte[] body) {
        return Arrays.toString(body);
    }
}
