package dev.tercet.fakes;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void aFailureForTheBugsReasonIsExpected() {
        assertThatThrownBy(() -> failWith(new IllegalStateException(new AssertionError("T was 60 s old"))))
                .isInstanceOf(TestAbortedException.class)
                .hasMessageContaining("journal/bugs/stale.md");
    }

    @Test
    void aFailureForAnotherReasonIsNot() {
        AssertionError other = new AssertionError("the cluster did not start");
        assertThatThrownBy(() -> failWith(other)).isSameAs(other);
    }

    @Test
    void aTestThatPassesFailsTheBuild() {
        assertThatThrownBy(() -> ExpectedFailure.run(() -> null, "stale", "s old"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("remove @KnownBug");
    }

    private static void failWith(Throwable failure) throws Throwable {
        ExpectedFailure.run(
                () -> {
                    throw failure;
                },
                "stale",
                "s old");
    }
}
