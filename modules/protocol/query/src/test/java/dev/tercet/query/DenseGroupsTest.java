package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.platform.tuning.QueryTuning;
import dev.tercet.platform.tuning.Tuning;
import dev.tercet.reads.GraphCalls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DenseGroupsTest {
    private final List<GraphCalls.Edge> edges = new ArrayList<>();
    private final long[] contacts = LongStream.generate(() -> 20).limit(40).toArray();

    @Test
    void aRingComesBackWithoutItsMembersFriendsOrTheHubTheyAllCall() {
        clique(true, 1, 2, 3, 4, 5, 6, 7, 8);
        link(true, 9, 1, 2);
        link(true, 10, 1, 2, 3, 4, 5, 6, 7, 8);
        contacts[10] = 3_000;
        assertThat(rings()).containsExactly(new Answers.Ring(List.of(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L), 56));
    }

    @Test
    void anOldCircleIsNoRingAndCountsOnlyWhatClosedInTheWindow() {
        clique(false, 1, 2, 3, 4, 5);
        assertThat(rings()).isEmpty();
        link(true, 6, 1, 2, 3, 4, 5);
        assertThat(rings()).containsExactly(new Answers.Ring(List.of(1L, 2L, 3L, 4L, 5L, 6L), 10));
    }

    @Test
    void neitherAHouseholdNorAnOldCircleWithANewcomerIsARing() {
        clique(true, 1, 2, 3, 4);
        clique(false, 11, 12, 13, 14, 15, 16, 17, 18);
        link(true, 19, 11, 12, 13, 14, 15, 16, 17, 18);
        assertThat(rings()).isEmpty();
    }

    @Test
    void aBusyMemberStaysInASmallRing() {
        clique(true, 1, 2, 3, 4, 5);
        contacts[3] = 300;
        assertThat(rings()).containsExactly(new Answers.Ring(List.of(1L, 2L, 3L, 4L, 5L), 10));
    }

    @Test
    void ringsThatShareAMemberStayApart() {
        clique(true, 1, 2, 3, 4, 5);
        clique(true, 5, 6, 7, 8, 9, 10);
        assertThat(rings()).extracting(Answers.Ring::closed).containsExactly(20L, 10L);
    }

    /** Each of a thousand numbers has called the next twelve. */
    @Test
    void aLongSearchComesInStepsThatEachFitIntoASlice() {
        long[] town = LongStream.range(0, 1_000).toArray();
        for (int number = 0; number < town.length; number++) {
            link(true, number, Arrays.copyOfRange(town, Math.max(0, number - 12), number));
        }
        DenseGroups groups = new DenseGroups(
                town, LongStream.of(town).map(_ -> 24).toArray(), new long[town.length], edges, List.of());
        LongSummaryStatistics steps = new LongSummaryStatistics();
        while (!groups.isDone()) {
            steps.accept(groups.step(1));
        }

        QueryTuning tuning = Tuning.SHIPPED.query();
        assertThat(steps.getMax()).isLessThan(tuning.sliceBytes);
        assertThat(steps.getSum())
                .as("enough to count as costly")
                .isGreaterThan(tuning.ordinarySlices * tuning.sliceBytes);
        assertThat(groups.rings()).hasSizeGreaterThan(30);
    }

    @Test
    void aLargeRingIsNotSearchedOneTriangleAtATime() {
        long[] members = LongStream.range(0, 300).toArray();
        long triangles = 300 * 299 * 298 / 6;
        clique(true, members);
        DenseGroups groups = new DenseGroups(
                members, LongStream.of(members).map(_ -> 299).toArray(), new long[members.length], edges, List.of());
        long bytes = 0;
        while (!groups.isDone()) {
            bytes += groups.step(1);
        }

        assertThat(groups.rings()).extracting(Answers.Ring::closed).containsExactly(triangles);
        assertThat(bytes).isLessThan(Long.BYTES * triangles);
    }

    private void clique(boolean recent, long... members) {
        for (int i = 0; i < members.length; i++) {
            link(recent, members[i], Arrays.copyOf(members, i));
        }
    }

    private void link(boolean recent, long number, long... smaller) {
        Arrays.stream(smaller).forEach(other -> edges.add(new GraphCalls.Edge(other, number, recent)));
    }

    private List<Answers.Ring> rings() {
        DenseGroups groups =
                new DenseGroups(LongStream.range(0, 40).toArray(), contacts, new long[40], edges, List.of());
        while (!groups.isDone()) {
            groups.step(1);
        }
        return groups.rings();
    }
}
