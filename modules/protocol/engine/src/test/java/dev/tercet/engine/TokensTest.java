package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Operations;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Revocation;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TokensTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final Cluster cluster = new Cluster().startAll();

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void revokingANameEndsAllItsTokensEverywhereAndNoLaterOne() {
        Token listed = token("1", "nils");
        Token neverUsed = token("2", "nils");
        Token fromAClockAhead = new Token("3", "nils", Role.ANALYST, listed.issued() + DAY_MILLIS, null, null);
        Token other = token("4", "kari");
        List.of(listed, listed, fromAClockAhead, other).forEach(token -> cluster.operate(node -> node.register(token)));

        assertThatThrownBy(() -> at("b-1", node -> node.revoke("nisl", false)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
        assertThat(this.<List<Token>>at("b-1", node -> node.revoke("nils", false)))
                .containsExactly(listed, fromAClockAhead);
        cluster.startAll();

        List<Token> all = List.of(listed, neverUsed, fromAClockAhead, other, created("5", "nils"));
        assertThat(all)
                .map(token -> at("d-2", node -> node.isRevoked(token)))
                .containsExactly(true, true, true, false, false);
        assertThat(at("c-2", Operations::tokens))
                .map(Operations.ListedToken::revoked)
                .containsExactly(true, true, false);
    }

    @Test
    void revokingAnIdLeavesTheNamesOtherTokens() {
        Token old = token("1", "feed");
        Token next = token("2", "feed");
        cluster.operate(node -> node.register(old));
        cluster.operate(node -> node.revoke("1", false));
        cluster.world.runFor(2_000);
        assertThat(List.of(old, next))
                .map(token -> at("d-2", node -> node.isRevoked(token)))
                .containsExactly(true, false);
        cluster.operate(node -> node.revoke("unused", true));
        assertThat(this.<Boolean>at(
                        "a-1", node -> node.isRevoked(new Token("3", "unused", Role.INGEST, 0, null, null))))
                .isTrue();
    }

    @Test
    void aTokenThatWasNeverUsedIsRevokedByItsId() {
        cluster.operate(node -> node.revoke("7f", true));
        cluster.world.runFor(2_000);
        assertThat(List.of(token("7f", "ops"), token("80", "ops")))
                .map(token -> at("d-2", node -> node.isRevoked(token)))
                .containsExactly(true, false);
    }

    @Test
    void theRemedyForAFullListMakesRoomAndBringsNoTokenBack() {
        Token old = token("1", "nils");
        Token fromAClockAhead = new Token("2", "nils", Role.ANALYST, old.issued() + DAY_MILLIS, null, null);
        List.of(old, fromAClockAhead).forEach(token -> cluster.operate(node -> node.register(token)));
        cluster.operate(node -> node.revoke("nils", false));
        cluster.world.runFor(2_000);
        Token own = operator("3");
        Token neverUsed = token("4", "kari").withIssues(own.issues());
        cluster.operate(node -> node.revoke("kari", true));
        fillTheRevocations("name-%d", old.issued());
        assertThatThrownBy(() -> at("b-1", node -> node.revoke("ola", true))).hasMessageContaining("revoke-older");

        assertThat(this.<List<Token>>at("b-1", node -> node.revokeOlder(own, false)))
                .containsExactly(old, fromAClockAhead);
        cluster.operate(node -> node.revoke("ola", true));
        cluster.world.runFor(2_000);
        assertThat(List.of(
                        old,
                        fromAClockAhead,
                        neverUsed,
                        own,
                        created("5", "nils").withIssues(own.issues())))
                .map(token -> at("d-2", node -> node.isRevoked(token)))
                .containsExactly(true, true, true, false, false);
    }

    /** The tokens are first seen when all their dates have passed, and some never name an issue. */
    @ParameterizedTest
    @ValueSource(longs = {-DAY_MILLIS, 0, 75_000, DAY_MILLIS})
    void revokingOlderTokensGoesByNoDate(long ownAheadMillis) {
        long now = cluster.world.nowMillis();
        Token own = new Token("own", "ops", Role.OPERATOR, now + ownAheadMillis, null, null, null, List.of("a", "own"));
        Token listed = new Token("1", "nils", Role.ANALYST, now + DAY_MILLIS, null, null, null, List.of("a"));
        cluster.operate(node -> node.register(listed));

        assertThat(this.<List<Token>>at("b-1", node -> node.revokeOlder(own, false)))
                .containsExactly(listed);
        cluster.world.runFor(80_000);

        for (long issued : List.of(now - DAY_MILLIS, now + 75_000, now + 2 * DAY_MILLIS)) {
            Token ofAnEarlierRelease = new Token("2", "nils", Role.ANALYST, issued, null, null);
            List<Token> tokens = List.of(
                    listed,
                    ofAnEarlierRelease,
                    ofAnEarlierRelease.withIssues(List.of("a")),
                    ofAnEarlierRelease.withIssues(List.of("a", "in another copy of the folder")),
                    ofAnEarlierRelease.withIssues(List.of("a", "own", "later")),
                    own);
            assertThat(tokens)
                    .map(token -> at("d-2", node -> node.isRevoked(token)))
                    .containsExactly(true, true, true, true, false, false);
        }
    }

    @Test
    void aTokenThatBeginsNoIssueRevokesNothing() {
        Token old = token("1", "ops");

        assertThatThrownBy(() -> at("b-1", node -> node.revokeOlder(old, false)))
                .hasMessageContaining("token create");
        assertThat(this.<Boolean>at("b-1", node -> node.isRevoked(old))).isFalse();
    }

    @Test
    void anOrderThatHasBeenOvertakenBringsNoIssueBack() {
        cluster.operate(node -> node.revokeOlder(operator("1", "2"), false));

        assertThatThrownBy(() -> at("d-2", node -> node.revokeOlder(operator("1"), false)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void newTokensGoOnWorkingAfterManyMoreIssuesThanTheyName() {
        Token first = operator("0");
        cluster.operate(node -> node.revokeOlder(first, false));

        for (int last = 10; last <= 5 * Token.MAX_ISSUES; last += 10) {
            Token next = operator(IntStream.rangeClosed(Math.max(0, last - Token.MAX_ISSUES + 1), last)
                    .mapToObj(Integer::toString)
                    .toArray(String[]::new));
            cluster.operate(node -> node.register(next));
        }
        assertThat(this.<List<Token>>at("b-1", node -> node.revokeOlder(first, false)))
                .as("what the first token takes for older than itself")
                .isEmpty();
        cluster.world.runFor(2_000);

        assertThat(List.of(first, operator("80", "81"), operator("-1")))
                .map(token -> at("d-2", node -> node.isRevoked(token)))
                .containsExactly(false, false, true);
    }

    @Test
    void aTokenThatWasListedWithoutItsIssuesIsRevokedIfTheListSaysSo() {
        Token younger = token("2", "nils").withIssues(List.of("1"));
        cluster.operate(node -> node.register(younger.withIssues(null)));

        assertThat(this.<List<Token>>at("b-1", node -> node.revokeOlder(operator("1"), false)))
                .hasSize(1);

        assertThat(this.<Boolean>at("b-1", node -> node.isRevoked(younger))).isTrue();
    }

    /** Sixteen unused operators' tokens hide that the analyst's is younger, until one of them is first used. */
    @ParameterizedTest
    @CsvSource({"true, " + -DAY_MILLIS, "true, 1000", "false, 1000"})
    void aTokenThatTheListCallsRevokedStaysSoWhenALaterIssueIsAdmitted(boolean byItsId, long laterMillis) {
        Token own = operator("0");
        List<String> spares = IntStream.rangeClosed(1, Token.MAX_ISSUES)
                .mapToObj(Integer::toString)
                .toList();
        Token stolen = new Token("stolen", "nils", Role.ANALYST, own.issued() + laterMillis, null, null, null, spares);
        cluster.operate(node -> node.register(stolen));
        if (byItsId) {
            cluster.operate(node -> node.revoke(stolen.id(), false));
        }
        assertThat(this.<List<Token>>at("b-1", node -> node.revokeOlder(own, false)))
                .containsExactly(stolen);

        cluster.operate(node -> node.register(operator("0", "1", "2", "3", "4", "5", "6", "7", "8")));
        cluster.world.runFor(2_000);

        assertThat(List.of(stolen, token("new", "kari").withIssues(spares)))
                .map(token -> at("d-2", node -> node.isRevoked(token)))
                .containsExactly(true, false);
    }

    /** Its id is the last of its issues. */
    private Token operator(String... issues) {
        return token(issues[issues.length - 1], "ops").withIssues(List.of(issues));
    }

    @Test
    void anUnlistedTokenFromAClockAheadStaysRevoked() {
        Token ahead = new Token(
                "0123456789abcdef",
                "ops",
                Role.OPERATOR,
                cluster.world.nowMillis() + DAY_MILLIS,
                null,
                null,
                null,
                List.of("2"));
        cluster.operate(node -> node.revoke(ahead.id(), true));
        cluster.world.runFor(5_000);
        cluster.operate(node -> node.revokeOlder(operator("2"), false));
        cluster.world.runFor(5_000);
        assertThat(this.<Boolean>at("d-2", node -> node.isRevoked(ahead))).isTrue();
    }

    @Test
    void revokingANameEndsAnUnlistedTokenFromAClockAhead() {
        Token ahead = new Token("1", "nils", Role.ANALYST, cluster.world.nowMillis() + DAY_MILLIS, null, null);
        cluster.operate(node -> node.revoke("nils", true));
        cluster.world.runFor(5_000);
        assertThat(this.<Boolean>at("d-2", node -> node.isRevoked(ahead)))
                .as("whether the token is revoked")
                .isTrue();
    }

    @Test
    void aTokenFromAClockAheadCannotListItselfAndOutlivesNoRevocationOfOlderTokens() {
        Token ahead = new Token(
                "1", "nils", Role.ANALYST, cluster.world.nowMillis() + DAY_MILLIS, null, null, null, List.of("2"));
        cluster.operate(node -> node.revoke("nils", true));
        assertThatThrownBy(() -> at("d-2", node -> {
                    node.register(ahead);
                    return true;
                }))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
        cluster.world.runFor(5_000);
        cluster.operate(node -> node.revokeOlder(operator("2"), false));
        cluster.world.runFor(5_000);
        assertThat(this.<Boolean>at("d-2", node -> node.isRevoked(ahead))).isTrue();
    }

    @Test
    void aMarkServesOnlyUntilTheNextRevocationWhateverTheDates() {
        cluster.operate(node -> node.revoke("nils", true));
        cluster.world.runFor(2_000);
        Token fromAClockBehind =
                new Token("1", "nils", Role.ANALYST, 0, null, null, at("d-2", node -> node.markOf("nils")));
        assertThat(this.<Boolean>at("a-1", node -> node.isRevoked(fromAClockBehind)))
                .isFalse();
        cluster.operate(node -> node.revoke("nils", true));
        cluster.world.runFor(2_000);
        assertThat(List.of(fromAClockBehind, created("2", "nils")))
                .map(token -> at("d-2", node -> node.isRevoked(token)))
                .containsExactly(true, false);
    }

    @Test
    void theIdsOfUnlistedTokensAreDroppedOnlyOnceTheKeyIsReplaced() {
        Token ahead = new Token(
                "0123456789abcdef",
                "ops",
                Role.OPERATOR,
                cluster.world.nowMillis() + DAY_MILLIS,
                null,
                null,
                null,
                List.of("2"));
        cluster.operate(node -> node.revoke(ahead.id(), true));
        fillTheRevocations("%016x", cluster.world.nowMillis());
        cluster.world.runFor(5_000);
        Token own = operator("2");
        assertThatThrownBy(() -> at("b-1", node -> node.revokeOlder(own, false)))
                .hasMessageContainingAll("nothing is revoked", "--key-replaced");
        cluster.world.runFor(2_000);
        assertThat(this.<Boolean>at("d-2", node -> node.isRevoked(ahead))).isTrue();

        cluster.operate(node -> node.revokeOlder(own, true));
        cluster.operate(node -> node.revoke("ola", true));
        cluster.world.runFor(2_000);
        assertThat(cluster.record().revocations()).hasSize(2);
    }

    @Test
    void nodesThatReserveAtOnceShareOneQuotaWhichStartsAgainTheNextDay() {
        Token feed = new Token("1", "feed", Role.INGEST, 0, null, 1_000L);
        List<CompletableFuture<Long>> grants = cluster.world.machines().stream()
                .map(machine -> {
                    var platform = machine.platform();
                    var registry = new TokenRegistry(
                            platform.scheduler(), platform.registry(), () -> DAY_MILLIS - 1, () -> 10);
                    return machine.start(() -> reserveOrZero(registry, feed, 300));
                })
                .toList();
        assertThat(grants.stream().mapToLong(cluster.world::await).sum()).isEqualTo(1_000);

        var machine = cluster.world.machine("b-2");
        for (long now : List.of(DAY_MILLIS, DAY_MILLIS - 1)) {
            var registry = new TokenRegistry(
                    machine.platform().scheduler(), machine.platform().registry(), () -> now, () -> 10);
            assertThat(machine.call(() -> reserveOrZero(registry, feed, 300))).isEqualTo(now == DAY_MILLIS ? 300 : 0);
        }
    }

    @Test
    void returnedRecordsCanBeReservedAgainButNeverRaiseTheQuota() {
        Token feed = new Token("1", "feed", Role.INGEST, 0, null, 1_000L);
        var machine = cluster.world.machine("b-2");
        var registry = new TokenRegistry(
                machine.platform().scheduler(), machine.platform().registry(), () -> 0, () -> 10);
        assertThat(List.of(0L, 400L, 5_000L))
                .map(returned -> machine.call(() -> {
                    registry.returnRecords(feed, returned);
                    return reserveOrZero(registry, feed, 9_000);
                }))
                .containsExactly(1_000L, 400L, 1_000L);
    }

    @Test
    void whatWasReservedBeforeAnUpgradeStillCounts() {
        Token feed = new Token("1", "feed", Role.INGEST, 0, null, 1_000L);
        var machine = cluster.world.machine("b-2");
        var platform = machine.platform();
        assertThat(List.of(9, 10, 9, 10, 10))
                .map(format -> new TokenRegistry(platform.scheduler(), platform.registry(), () -> 0, () -> format))
                .map(registry -> machine.call(() -> reserveOrZero(registry, feed, 300)))
                .containsExactly(300L, 300L, 300L, 100L, 0L);
    }

    @Test
    void producersThatBeginWithATokenEachDoNotWaitForOneAnother() {
        var machines = cluster.world.machines();
        List<Operations> nodes = machines.stream()
                .map(machine -> cluster.call(machine.name(), Engine::operations))
                .toList();
        List<CompletableFuture<Long>> grants = new ArrayList<>();
        for (int producer = 0; producer < 200; producer++) {
            Token token = new Token("id" + producer, "feed", Role.INGEST, 0, null, 1_000L);
            Operations node = nodes.get(producer % nodes.size());
            var machine = machines.get(producer % nodes.size());
            machine.platform().scope().spawn("first use", () -> node.register(token));
            grants.add(machine.start(() -> node.reserveRecords(token, 5)));
        }

        cluster.world.runFor(2_500);
        assertThat(grants).map(grant -> grant.getNow(0L)).containsOnly(5L);
        cluster.world.runFor(5_000);
        assertThat(at("a-1", Operations::tokens)).hasSize(200);
    }

    /** A batch waits 2.5 s for its node's share. The quota lasts for all nodes but the last. */
    @Test
    void norDoTheNodesThatGetOneTokensFirstBatches() {
        try (Cluster large = new Cluster(5, Topologies.of(5, 4, Settings.DEFAULT.withParts(1, 1))).startAll()) {
            Token token = new Token("id", "feed", Role.INGEST, 0, null, 190L);
            List<Operations> nodes = large.world.machines().stream()
                    .map(machine -> large.call(machine.name(), Engine::operations))
                    .toList();
            List<CompletableFuture<Long>> grants = IntStream.range(0, nodes.size())
                    .mapToObj(node -> large.world
                            .machines()
                            .get(node)
                            .start(() -> nodes.get(node).reserveRecords(token, 10)))
                    .toList();

            large.world.runFor(1_250);
            assertThat(grants).allMatch(CompletableFuture::isDone);
            assertThat(grants)
                    .filteredOn(CompletableFuture::isCompletedExceptionally)
                    .hasSize(1);
            assertThat(grants.stream()
                            .mapToLong(grant -> grant.exceptionally(_ -> 0L).join())
                            .sum())
                    .isEqualTo(190);
        }
    }

    private void fillTheRevocations(String format, long issuedUpTo) {
        var machine = cluster.world.machine("a-1");
        var platform = machine.platform();
        machine.run(() -> {
            var stored = platform.scheduler().await(platform.registry().read(ClusterRecord.KEY));
            ClusterRecord record = Json.read(stored.bytes(), ClusterRecord.class);
            ClusterRecord full =
                    record.revoking(IntStream.range(record.revocations().size(), 12_000)
                            .mapToObj(number -> new Revocation(format.formatted(number), issuedUpTo))
                            .toList());
            platform.scheduler()
                    .await(platform.registry().write(ClusterRecord.KEY, Json.write(full), stored.version()));
        });
    }

    private static long reserveOrZero(TokenRegistry registry, Token token, long wanted) {
        try {
            return registry.reserveRecords(token, wanted);
        } catch (TercetException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
            return 0;
        }
    }

    private Token token(String id, String name) {
        return new Token(id, name, Role.ANALYST, cluster.world.nowMillis() - 1_000, null, null);
    }

    /** As `tercet token create` signs it, when it is given a cluster. */
    private Token created(String id, String name) {
        return new Token(
                id,
                name,
                Role.ANALYST,
                cluster.world.nowMillis() - 1_000,
                null,
                null,
                at("d-2", node -> node.markOf(name)));
    }

    private <T> T at(String node, Function<Operations, T> request) {
        return cluster.call(node, engine -> request.apply(engine.operations()));
    }
}
