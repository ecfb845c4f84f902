package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Moment;
import dev.tercet.platform.Caller;
import dev.tercet.tally.TallyCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A question's work ends on every node when its client goes, long before any deadline. */
class CallerTest {
    private final Rig rig = new Rig(1);
    private final Caller client = new Caller();

    @AfterEach
    void stop() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyTallyThatWasAskedLearnsOfIt(boolean isRelayed) {
        if (isRelayed) {
            List.of("b-2", "b-3").forEach(node -> rig.world.machine("a-1").lose(rig.world.machine(node)));
            for (int second = 0; second < 8; second++) {
                rig.ask("a-1", answers -> answers.surges(2, 7, Moment.LATEST));
                rig.world.runFor(1_000);
            }
        }
        List<Caller> callers = rig.stall(TallyCalls.SURGES);
        CompletableFuture<?> answer = rig.start("a-1", client, answers -> answers.surges(2, 7, Moment.LATEST));
        rig.world.runFor(2_000);
        assertThat(callers)
                .as("three replicas of six parts, each through three nodes")
                .hasSize(54)
                .noneMatch(Caller::hasGone);

        client.leave();
        rig.world.runFor(1_000);
        assertThat(answer).isCompletedExceptionally();
        assertThat(callers).allMatch(Caller::hasGone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWaitForTEnds(boolean local) {
        Moment later = new Moment(local, rig.watermark() + 3_600_000, null, 60_000);
        CompletableFuture<?> answer = rig.start("a-1", client, answers -> answers.count(later));
        rig.world.runFor(2_000);
        assertThat(answer).isNotDone();

        client.leave();
        rig.world.runFor(1_000);
        assertThat(answer).isCompletedExceptionally();
    }
}
