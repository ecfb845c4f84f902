package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectMemoryWatchTest {
    private final List<String> halts = new ArrayList<>();
    private boolean isExhausted;

    @Test
    void onlyALastingLackOfDirectMemoryHaltsTheNode() {
        try (DirectMemoryWatch watch = new DirectMemoryWatch(this::allocate, halts::add)) {
            check(watch, true, DirectMemoryWatch.FAILURES - 1);
            check(watch, false, 1);
            check(watch, true, DirectMemoryWatch.FAILURES - 1);
            assertThat(halts).isEmpty();
            check(watch, true, 1);
            assertThat(halts).singleElement().asString().contains("MaxDirectMemorySize");
        }
    }

    private void check(DirectMemoryWatch watch, boolean exhausted, int times) {
        isExhausted = exhausted;
        for (int time = 0; time < times; time++) {
            watch.check();
        }
    }

    private void allocate() {
        if (isExhausted) {
            throw new OutOfMemoryError("no more");
        }
    }
}
