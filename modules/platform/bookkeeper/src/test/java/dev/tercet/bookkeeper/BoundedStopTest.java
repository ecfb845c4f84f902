package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BoundedStopTest {
    @Test
    void aStopThatNeverEndsIsFatal() {
        CompletableFuture<Void> never = new CompletableFuture<>();
        assertThatThrownBy(() -> BoundedStop.run(never::join, Duration.ofMillis(10)))
                .isInstanceOf(Supervisor.Fatal.class);
        never.complete(null);
    }
}
