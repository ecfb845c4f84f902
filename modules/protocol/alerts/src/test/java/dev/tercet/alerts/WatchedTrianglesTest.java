package dev.tercet.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Dates;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WatchedTrianglesTest {
    private static final long CALLED = 1_800_000_008_000L;

    @Test
    void aLiveCallClosesATriangleAlsoIfAnotherLaneStampedItsOldSidesJustAfterIt() {
        assertThat(arrivalWithOldSidesAt(CALLED - 250)).isEqualTo(CALLED);
        assertThat(arrivalWithOldSidesAt(CALLED + 250)).isEqualTo(CALLED + 250);
    }

    @Test
    void oldSidesThatAreLoadedLaterCloseNothing() {
        assertThat(arrivalWithOldSidesAt(CALLED + 5_000)).isEqualTo(Link.OLD);
    }

    private static long arrivalWithOldSidesAt(long stamp) {
        int old = Dates.dayOf(Dates.of(CALLED)) - 30 * Dates.DAY;
        return new WatchedTriangles.News(CALLED - 5_000, CALLED + 5_000, Set.of())
                .arrivalOf(List.of(
                        Link.between(1, 2, stamp, old),
                        Link.between(1, 3, stamp, old),
                        Link.between(2, 3, CALLED, Dates.live(Dates.of(CALLED)))));
    }
}
