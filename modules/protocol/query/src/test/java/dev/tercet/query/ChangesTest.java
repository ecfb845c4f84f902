package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Answers;
import dev.tercet.api.FeedPosition;
import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangesTest {
    /** Rounds of any length within the history, read late and in shares, while subscribers leave and come back. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void theChangesTurnOneExportIntoTheNext(long seed) {
        try (Rig rig = new Rig(seed)) {
            Random random = new Random(seed);
            long since = rig.watermark();
            Map<Long, List<Long>> store = exportAt(rig, since);
            int departures = 0;
            for (int round = 0; round < 30; round++) {
                rig.world.runFor(random.nextInt(5_000));
                long watermark = rig.watermark();
                rig.world.runFor(random.nextInt(2_000));
                departures += apply(rig, since, watermark, store);
                assertThat(store).isEqualTo(exportAt(rig, watermark));
                since = watermark;
            }
            assertThat(departures).isGreaterThanOrEqualTo(60);
        }
    }

    /** The tallies run on meanwhile, so ids change hands both before the round's end and after it. */
    @ParameterizedTest
    @ValueSource(longs = {50_000, 80_000, 110_000, 170_000})
    void aRoundThatIsHeldListsThoseWhoseIdsHaveGoneToOthers(long lengthMillis) {
        try (Rig rig = new Rig(lengthMillis)) {
            long since = rig.watermark();
            while (rig.watermark() < since + 240_000) {
                rig.ask("a-1", answers -> answers.changes(positionAt(rig, since), 1, null, Moment.LATEST));
                rig.world.runFor(20_000);
            }
            Map<Long, List<Long>> store = exportAt(rig, since);
            assertThat(apply(rig, since, since + lengthMillis, store)).isGreaterThanOrEqualTo(25);
            assertThat(store).isEqualTo(exportAt(rig, since + lengthMillis));
        }
    }

    @Test
    void onlyThoseWhoChangedAreListedAndAnOldStampIsRefused() {
        try (Rig rig = new Rig(3)) {
            long since = rig.watermark();
            rig.world.runFor(30_000);
            assertThatThrownBy(() ->
                            rig.ask("b-1", answers -> answers.changes(positionAt(rig, since), 7, null, Moment.LATEST)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE);
            long now = rig.watermark();
            Map<Long, List<Long>> listed = new HashMap<>();
            apply(rig, now, now, listed);
            assertThat(listed).isEmpty();
            apply(rig, now - 200, now, listed);
            assertThat(listed).hasSizeBetween(1, 60);
            assertThatThrownBy(() -> rig.ask(
                            "b-1", answers -> answers.changes(positionAt(rig, now), 7, null, Moment.asOf(now - 1))))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
        }
    }

    private static FeedPosition positionAt(Rig rig, long watermark) {
        return new FeedPosition(watermark, rig.clusterName());
    }

    /** Returns how many have left the store. */
    private static int apply(Rig rig, long since, long watermark, Map<Long, List<Long>> store) {
        int left = 0;
        for (String share : List.of("0/2", "1/2")) {
            for (String next = share; next != null; ) {
                String cursor = next;
                Answers.ExportPage page = rig.ask(
                        "b-1", answers -> answers.changes(positionAt(rig, since), 11, cursor, Moment.asOf(watermark)));
                for (long[] row : page.rows()) {
                    assertThat(row[2]).isEqualTo(rig.counts(row[0], watermark).get(1));
                    if (row[2] > 0) {
                        store.put(row[0], List.of(row[1], row[2]));
                    } else if (store.remove(row[0]) != null) {
                        left++;
                    }
                }
                next = page.next();
            }
        }
        return left;
    }

    private static Map<Long, List<Long>> exportAt(Rig rig, long stamp) {
        return Traffic.NUMBERS.stream()
                .filter(number -> rig.counts(number, stamp).get(1) > 0)
                .collect(Collectors.toMap(number -> number, number -> rig.counts(number, stamp)));
    }
}
