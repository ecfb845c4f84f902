package dev.tercet.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Registry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tries every order of retirements and restores, also while the steps for the last one are under way. */
class RetiredVotersTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6})
    void quorumsBeforeAndAfterEachStepShareAVoter(int voters) {
        List<List<Long>> subsets = IntStream.range(0, 1 << voters)
                .mapToObj(bits -> LongStream.range(0, voters)
                        .filter(voter -> (bits >> voter & 1) == 1)
                        .boxed()
                        .toList())
                .toList();
        Set<Long> all = Set.copyOf(subsets.getLast());
        List<RetiredVoters> reached = new ArrayList<>(List.of(RetiredVoters.NONE));
        for (int index = 0; index < reached.size(); index++) {
            RetiredVoters before = reached.get(index);
            subsets.stream()
                    .flatMap(retired -> before.towards(voters, retired, all).stream())
                    .distinct()
                    .forEach(after -> {
                        assertThat(subsets)
                                .as("from %s to %s", before, after)
                                .noneMatch(some -> before.isQuorum(voters, Set.copyOf(some))
                                        && after.isQuorum(voters, others(all, some)));
                        if (!reached.contains(after)) {
                            reached.add(after);
                        }
                    });
            assertThat(settle(voters, before, all)).isEqualTo(RetiredVoters.NONE);
        }
    }

    /** Voter 3 is retired. Voter 2 has just fallen silent, and the leader still takes it to be in step. */
    @Test
    void aVoterThatFallsSilentAsAnotherIsRetiredLeavesAQuorum() {
        RetiredVoters next = RetiredVoters.NONE;
        for (int step = 0; step < 2; step++) {
            next = next.towards(4, List.of(3L), Set.of(0L, 1L, 2L, 3L)).orElseThrow();
            assertThat(next.isQuorum(4, Set.of(0L, 1L, 3L)))
                    .as("a quorum without the silent voter")
                    .isTrue();
        }
        assertThat(next).isEqualTo(RetiredVoters.gone(List.of(3L)));
    }

    /** Voter 3 has been restored, but is still down. */
    @Test
    void aSeatReturnsOnlyWithItsVoter() {
        RetiredVoters before = RetiredVoters.gone(List.of(3L));
        RetiredVoters after = before.towards(4, List.of(), Set.of(0L, 1L, 2L)).orElse(before);
        assertThat(after.isQuorum(4, Set.of(0L, 1L)))
                .as("a quorum after one more death")
                .isTrue();
    }

    /** Voter 0 has been restored, but is still down. */
    @Test
    void aSeatThatWaitsForItsVoterHoldsUpNoOther() {
        Set<Long> present = Set.of(1L, 2L, 3L, 4L);
        assertThat(RetiredVoters.gone(List.of(0L, 1L)).towards(5, List.of(), present))
                .hasValueSatisfying(next -> assertThat(next.vacant()).containsExactly(0L));
        assertThat(RetiredVoters.gone(List.of(0L))
                        .towards(5, List.of(1L), present)
                        .flatMap(next -> next.towards(5, List.of(1L), present)))
                .contains(RetiredVoters.gone(List.of(0L, 1L)));
    }

    @Test
    void theDocumentOfFormat7HasAllItsSeats() {
        byte[] stored = "{\"ignored\":[1],\"settled\":[1]}".getBytes(UTF_8);
        assertThat(RetiredVoters.of(new Registry.Document(0, stored)).vacant()).isEmpty();
    }

    private static Set<Long> others(Set<Long> all, List<Long> some) {
        return Set.copyOf(all.stream().filter(voter -> !some.contains(voter)).toList());
    }

    private static RetiredVoters settle(int voters, RetiredVoters from, Set<Long> all) {
        Optional<RetiredVoters> next = from.towards(voters, List.of(), all);
        return next.isEmpty() ? from : settle(voters, next.get(), all);
    }
}
