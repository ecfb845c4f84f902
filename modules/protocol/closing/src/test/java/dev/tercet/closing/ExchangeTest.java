package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Holding;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Three parts at one site exchange the rounds of an epoch. The last has a twin, which takes part once it is told to. */
@ParameterizedClass
@CsvSource({"512, 4", "2048, 8", "16384, 16"})
class ExchangeTest {
    private static final List<String> NODES = List.of("a-1", "a-2", "a-3", "a-4");
    private static final Team ALONE = new Team(List.of(List.of("a-1"), List.of("a-2"), List.of("a-3")));
    private static final Team RACING = new Team(List.of(List.of("a-1"), List.of("a-2"), List.of("a-3", "a-4")));
    private static final int PARTS = 3;
    private static final int TWIN = 3;
    private static final long EPOCH = 8;
    private static final int ROUNDS = 40;

    /** Only so many bytes of a message have any effect. */
    private static final int MEANT_BYTES = 3;

    private final long keptBytes;
    private final World world = new World(1, Topologies.of(3, 4));
    private final List<String> disputes = new ArrayList<>();
    private final List<Exchange> exchanges;
    private final List<List<String>> heard =
            Stream.<List<String>>generate(ArrayList::new).limit(NODES.size()).toList();
    private int bodyBytes = MEANT_BYTES + 1;

    /** Where the twin's messages differ from the other leader's, if anywhere. */
    private int differingByte = -1;

    ExchangeTest(long heapMb, long keptMb) {
        keptBytes = keptMb << 20;
        world.machines().forEach(machine -> machine.setHeapBytes(heapMb << 20));
        world.bootAll();
        exchanges = IntStream.range(0, NODES.size()).mapToObj(this::join).toList();
    }

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void aLeaderKeepsOnlyTwoRoundsIfTheyAreLarge() {
        bodyBytes = (int) keptBytes / PARTS;

        swapAllRounds(PARTS, _ -> 0);

        assertKeepsRoundsAfter(ROUNDS - 3);
    }

    @Test
    void itKeepsSmallerOnesWithinItsBytes() {
        bodyBytes = (int) keptBytes / PARTS / 10;

        swapAllRounds(PARTS, _ -> 0);

        assertKeepsRoundsAfter(ROUNDS - 10);
        assertThat(platform(0).counters().mostBytes(Holding.ROUNDS)).isLessThanOrEqualTo(keptBytes);
    }

    @Test
    void whatItKeepsForComparingCountsWithWhatItHasSent() {
        bodyBytes = (int) keptBytes / PARTS / 10;
        race();

        swapAllRounds(PARTS, _ -> 0);

        assertThat(platform(0).counters().mostBytes(Holding.ROUNDS))
                .isBetween(3 * keptBytes / 2, 2 * (keptBytes + bodyBytes));
    }

    @Test
    void twoRoundsAreEnoughForATeamMateThatIsSlow() {
        swapAllRounds(PARTS, leader -> leader == 1 ? 4_000 : 0);

        assertKeepsRoundsAfter(ROUNDS - 3);
    }

    @Test
    void theTeamGoesAtThePaceOfTheFasterTwinAndTheSlowerStillGetsEveryMessage() {
        race();
        long beganMillis = world.nowMillis();

        start(NODES.size(), leader -> leader == 2 ? 50 : 0);

        awaitAllRounds(0);
        assertThat(world.nowMillis() - beganMillis).isLessThan(ROUNDS * 50 / 4);
        IntStream.range(0, NODES.size()).forEach(this::awaitAllRounds);
        world.runFor(100);
        assertThat(platform(0).counters().get(Counter.GRAPH_LETTERS_COMPARED)).isEqualTo(ROUNDS);
        assertThat(disputes).isEmpty();
    }

    @Test
    void aTwinMayJoinAndTheOtherDieInTheMiddleOfAnEpoch() {
        start(NODES.size(), _ -> 10);
        world.runFor(100);
        race();
        world.runFor(100);
        assertThat(heard.getFirst()).hasSizeBetween(PARTS, (ROUNDS - 10) * PARTS);

        world.machine("a-3").kill();

        Stream.of(0, 1, TWIN).forEach(this::awaitAllRounds);
    }

    @Test
    void twinsWhoseMessagesHaveDifferentEffectsOpenADispute() {
        race();
        differingByte = MEANT_BYTES - 1;

        start(NODES.size(), leader -> leader == TWIN ? 10 : 0);
        world.runFor(5_000);

        assertThat(disputes)
                .hasSize(2 * ROUNDS)
                .allMatch(what -> what.startsWith("a-3 and a-4 have sent it different messages from part 2"));
    }

    @Test
    void otherDifferencesOpenNoneEvenIfBothCopiesComeEarly() {
        race();
        differingByte = MEANT_BYTES;

        swapAllRounds(NODES.size(), leader -> leader == 0 ? 10 : 0);
        world.runFor(100);

        assertThat(platform(0).counters().get(Counter.GRAPH_LETTERS_COMPARED)).isEqualTo(ROUNDS);
        assertThat(disputes).isEmpty();
    }

    @Test
    void closingEndsAWaitForTheTeam() {
        CompletableFuture<List<byte[]>> swap = world.machine("a-1").start(() -> swap(0, new Round(EPOCH, 0)));
        world.runFor(5_000);
        assertThat(swap).isNotDone();

        world.machine("a-1").run(exchanges.getFirst()::close);

        assertThatThrownBy(() -> world.await(swap)).isInstanceOf(Exchange.Abandoned.class);
    }

    @Test
    void aMessageOfAnotherRoundIsNeverTaken() {
        world.machine("a-2").start(() -> swap(1, new Round(EPOCH, 0)));
        world.machine("a-3").start(() -> swap(2, new Round(EPOCH + 1, 0)));

        assertThatThrownBy(() -> world.machine("a-1").call(() -> swap(0, new Round(EPOCH, 0))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);
    }

    private Exchange join(int leader) {
        Platform platform = platform(leader);
        String node = NODES.get(leader);
        return world.machine(node).call(() -> {
            Exchange.Owner owner =
                    new Exchange.Owner(new Part(0, partOf(leader)), node, () -> EPOCH - 1, disputes::add);
            Exchange exchange = new Exchange(platform, platform.network(), platform.scope(), owner, ALONE);
            platform.network()
                    .serveStream(
                            Listen.RPC,
                            (listen, out) -> exchange.outbox().stream(listen.receiver(), listen.after(), out));
            return exchange;
        });
    }

    private void race() {
        for (int leader = 0; leader < NODES.size(); leader++) {
            Exchange exchange = exchanges.get(leader);
            world.machine(NODES.get(leader)).run(() -> exchange.listenTo(RACING));
        }
        world.runFor(100);
    }

    private void swapAllRounds(int leaders, IntUnaryOperator pauseMillis) {
        start(leaders, pauseMillis);
        IntStream.range(0, leaders).forEach(this::awaitAllRounds);
    }

    private void start(int leaders, IntUnaryOperator pauseMillis) {
        IntStream.range(0, leaders)
                .forEach(leader -> platform(leader).scope().spawn("leader", () -> {
                    for (int round = 0; round < ROUNDS; round++) {
                        platform(leader).scheduler().sleep(pauseMillis.applyAsInt(leader));
                        swap(leader, new Round(EPOCH, round)).stream()
                                .map(ExchangeTest::meaning)
                                .forEach(heard.get(leader)::add);
                    }
                }));
    }

    private List<byte[]> swap(int leader, Round round) {
        List<byte[]> bodies = IntStream.range(0, PARTS)
                .mapToObj(receiver -> Arrays.copyOf(body(round.number(), partOf(leader), receiver), bodyBytes))
                .toList();
        if (leader == TWIN && differingByte >= 0) {
            bodies.forEach(body -> body[differingByte]++);
        }
        return exchanges
                .get(leader)
                .swap(round, bodies, (one, other) -> meaning(one).equals(meaning(other)));
    }

    private void awaitAllRounds(int leader) {
        List<String> expected = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            for (int sender = 0; sender < PARTS; sender++) {
                expected.add(meaning(body(round, sender, partOf(leader))));
            }
        }
        world.runUntil(() -> heard.get(leader).size() == expected.size(), 200_000);
        assertThat(heard.get(leader)).isEqualTo(expected);
    }

    private void assertKeepsRoundsAfter(int round) {
        for (Exchange exchange : exchanges.subList(0, PARTS)) {
            assertThat(exchange.outbox().hasAllAfter(new Round(EPOCH, round))).isTrue();
            assertThat(exchange.outbox().hasAllAfter(new Round(EPOCH, round - 1)))
                    .isFalse();
        }
    }

    private Platform platform(int leader) {
        return world.machine(NODES.get(leader)).platform();
    }

    private static int partOf(int leader) {
        return Math.min(leader, PARTS - 1);
    }

    private static byte[] body(int round, int sender, int receiver) {
        return new byte[] {(byte) round, (byte) sender, (byte) receiver};
    }

    private static String meaning(byte[] body) {
        return Arrays.toString(Arrays.copyOf(body, MEANT_BYTES));
    }
}
