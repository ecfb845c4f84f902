package dev.tercet.fakes;

import dev.tercet.model.ErrorCode;
import dev.tercet.platform.Registry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The registry's voters, one on each site's first node. It models consensus as clients see it: the documents can
 * be read and written only while a leader reaches a majority, and not during an election. {@link Voting} models the voters' disks.
 */
final class Ensemble {
    private static final long TIMEOUT_MILLIS = 3_000;
    private static final long RETRY_MICROS = 200_000;
    private static final long MAX_ELECTION_MICROS = 2_000_000;
    private static final long MAX_LATENESS_MICROS = 20_000_000;

    private final Loop loop;
    private final Links links;
    private final List<Machine> voters;
    private final Map<String, Registry.Document> documents = new TreeMap<>();
    private Voting voting = Voting.PERFECT;
    private @Nullable Machine leader;
    private int leaderBoots;
    private long electedMicros;

    Ensemble(Loop loop, Links links, List<Machine> voters) {
        this.loop = loop;
        this.links = links;
        this.voters = voters;
    }

    void makeFallible(long seed, VoterRule rule) {
        voting = new FallibleVoting(seed, loop, links, voters, rule);
    }

    Registry client(Machine machine, FakeScheduler process) {
        return new Registry() {
            @Override
            public CompletableFuture<Document> read(String key) {
                return agree(machine, process, () -> document(key));
            }

            @Override
            public CompletableFuture<Boolean> write(String key, byte[] bytes, int expectedVersion) {
                Document next = new Document(expectedVersion == LAST ? 0 : expectedVersion + 1, bytes.clone());
                return agree(machine, process, () -> {
                    boolean expected = document(key).version() == expectedVersion;
                    if (expected) {
                        documents.put(key, next);
                        voting.committed(leader == null ? List.of() : followersOf(leader));
                    }
                    return expected;
                });
            }
        };
    }

    void put(String key, Registry.Document document) {
        documents.put(key, document);
    }

    Map<String, Registry.Document> documents() {
        return new TreeMap<>(documents);
    }

    Registry.Document document(String key) {
        return documents.getOrDefault(key, new Registry.Document(Registry.ABSENT, new byte[0]));
    }

    /** Does the operation at most once, at one instant, which may come after the caller has given up. */
    <T> CompletableFuture<T> agree(Machine client, FakeScheduler process, Supplier<T> operation) {
        CompletableFuture<T> result = Futures.within(process, TIMEOUT_MILLIS, ErrorCode.NO_QUORUM, "the registry");
        submit(client, process, operation, result);
        return result;
    }

    private <T> void submit(Machine client, FakeScheduler process, Supplier<T> operation, CompletableFuture<T> result) {
        if (result.isDone() || !process.isAlive()) {
            return;
        }
        Machine server = serverFor(client);
        if (server == null) {
            process.post(RETRY_MICROS, () -> submit(client, process, operation, result));
            return;
        }
        long oneWayMicros = links.delayMicros(client, server) + links.delayMicros(server, leader());
        long roundMicros = majorityRoundMicros();
        loop.after(oneWayMicros + roundMicros, () -> {
            if (serverFor(client) != null && !links.flakes()) {
                T value = operation.get();
                process.post(oneWayMicros, () -> {
                    if (serverFor(client) != null && !links.flakes()) {
                        result.complete(value);
                    }
                });
            } else if (loop.oneIn(2)) {
                loop.after(loop.random.nextLong(MAX_LATENESS_MICROS), () -> {
                    if (voting.commitsWithoutALeader() || isLed()) {
                        var _ = operation.get();
                    }
                });
            }
        });
    }

    /** The nearest voter that the client can reach and that follows the leader. */
    private @Nullable Machine serverFor(Machine client) {
        voting.admit(isLed() ? leader : null);
        if (!isLed()) {
            elect();
        }
        if (leader == null || loop.nowMicros() < electedMicros) {
            return null;
        }
        for (int step = 0; step < voters.size(); step++) {
            Machine voter = voters.get((client.site() + step) % voters.size());
            if (follows(voter, leader) && links.isOpenBothWays(client, voter)) {
                return voter;
            }
        }
        return null;
    }

    /** Whether the machines and the links allow a majority, whatever is on the voters' disks. */
    boolean areMostInTouch() {
        List<Machine> running = voters.stream().filter(Machine::isRunning).toList();
        return running.stream()
                .anyMatch(one -> running.stream()
                                .filter(other -> links.isOpenBothWays(one, other))
                                .count()
                        > voters.size() / 2);
    }

    private Machine leader() {
        return Objects.requireNonNull(leader);
    }

    private boolean isLed() {
        return leader != null && leader.boots == leaderBoots && hasMajority(leader);
    }

    private void elect() {
        List<Machine> candidates = voters.stream().filter(this::couldWin).toList();
        leader = candidates.isEmpty() ? null : candidates.get(loop.random.nextInt(candidates.size()));
        if (leader != null) {
            leaderBoots = leader.boots;
            voting.elected(leader, followersOf(leader));
            boolean coldStart = documents.isEmpty();
            electedMicros = loop.nowMicros() + (coldStart ? 0 : loop.random.nextLong(MAX_ELECTION_MICROS));
        }
    }

    private boolean couldWin(Machine candidate) {
        return hasMajority(candidate)
                && followersOf(candidate).stream()
                                .filter(voter -> voting.supports(voter, candidate))
                                .count()
                        > voters.size() / 2;
    }

    private List<Machine> followersOf(Machine candidate) {
        return voters.stream().filter(voter -> follows(voter, candidate)).toList();
    }

    private boolean hasMajority(Machine candidate) {
        int followers = 0;
        for (Machine voter : voters) {
            followers += follows(voter, candidate) ? 1 : 0;
        }
        return candidate.isRunning() && voting.mayVote(candidate) && followers > voters.size() / 2;
    }

    private boolean follows(Machine voter, Machine candidate) {
        return voter.isRunning() && voting.mayVote(voter) && links.isOpenBothWays(voter, candidate);
    }

    private long majorityRoundMicros() {
        long[] rounds = new long[voters.size()];
        for (int i = 0; i < rounds.length; i++) {
            Machine voter = voters.get(i);
            rounds[i] = follows(voter, leader()) ? 2 * links.delayMicros(leader(), voter) : Long.MAX_VALUE;
        }
        Arrays.sort(rounds);
        return rounds[rounds.length / 2];
    }
}
