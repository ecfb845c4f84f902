package dev.tercet.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ExpectedSkipsTest {
    @Test
    void inCiOnlyTheListedSkipsPass() throws IOException {
        ExpectedSkips ofCi = ExpectedSkips.read(Path.of("../../../.ci/expected-skips"));
        Result noBrowser = skipped("ConsoleTest#shows", "chromium or chromedriver is not on the PATH");

        assertThat(ofCi.forbids(noBrowser)).isTrue();
        assertThat(ofCi.forbids(skipped("LanesTest#saves", ""))).isTrue();
        assertThat(ofCi.forbids(skipped("dev.tercet.simulation.SimulationTest#replay()", "")))
                .isFalse();
        assertThat(ofCi.forbids(skipped("LimitsTest#full", "Assumption failed: may not mount a small file system")))
                .isFalse();
        assertThat(ofCi.forbids(new Result(Result.Kind.PASSED, "LanesTest#saves", 1, "")))
                .isFalse();
        assertThat(ExpectedSkips.ANY.forbids(noBrowser)).isFalse();
    }

    private static Result skipped(String test, String reason) {
        return new Result(Result.Kind.SKIPPED, test, 0, reason);
    }
}
