package dev.tercet.bookkeeper;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SightingsTest {
    private static final long VOTER = 2;
    private static final long FIRST = 7;
    private static final long SECOND = 8;

    private final Sightings sightings = new Sightings();

    @Test
    void onlyAQuestionFromAnotherMachineEndsASighting() {
        sightings.refresh(VOTER, FIRST, () -> completedFuture(FIRST));
        sightings.noteQuestion(VOTER, FIRST);
        assertThat(sightings.confirm(VOTER, FIRST)).isTrue();

        sightings.noteQuestion(VOTER, SECOND);
        sightings.noteQuestion(VOTER, FIRST);
        assertThat(sightings.confirm(VOTER, FIRST)).isFalse();
    }

    @Test
    void aReplyFromBeforeAMoveCountsForNothingThoughItComesAfterIt() {
        CompletableFuture<Long> late = new CompletableFuture<>();
        sightings.refresh(VOTER, FIRST, () -> late);
        sightings.noteQuestion(VOTER, SECOND);
        late.complete(FIRST);
        assertThat(sightings.confirm(VOTER, FIRST)).isFalse();
    }

    @Test
    void itLooksAgainAfterAFailureAndWhenTheRegistryTellsOfAMove() {
        sightings.refresh(VOTER, FIRST, () -> CompletableFuture.failedFuture(new IllegalStateException("down")));
        sightings.refresh(VOTER, FIRST, () -> completedFuture(FIRST));
        sightings.refresh(VOTER, VoterMemory.NO_TOKEN, CompletableFuture::new);
        sightings.refresh(VOTER, FIRST, CompletableFuture::new);
        assertThat(sightings.confirm(VOTER, FIRST)).isTrue();

        sightings.refresh(VOTER, SECOND, () -> completedFuture(SECOND));
        assertThat(sightings.confirm(VOTER, SECOND)).isTrue();
    }
}
