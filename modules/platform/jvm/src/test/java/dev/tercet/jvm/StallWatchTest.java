package dev.tercet.jvm;

import static dev.tercet.jvm.StallWatch.PACE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StallWatchTest {
    private final List<String> stalls = new ArrayList<>();
    private final StallWatch watch = new StallWatch(
            new StallWatch.Look(0, 0, Device.Requests.NONE),
            Optional.empty(),
            (stall, length) -> stalls.add(stall.id() + " " + length.toMillis()));
    private long now;
    private long collected;

    @AfterEach
    void close() {
        watch.close();
    }

    @Test
    void aLateLookIsAStallOfTheProcessUnlessTheCollectorExplainsIt() {
        look(PACE_MILLIS + 25, 0, 0);
        assertThat(stalls).isEmpty();
        look(920, 0, 0);
        collected += 300;
        look(330, 0, 0);
        collected += 100;
        look(620, 0, 0);
        assertThat(stalls).containsExactly("process 900", "collector 300", "collector 100", "process 500");
    }

    @Test
    void aDiskStallsOnlyWhileItHasRequestsAndFinishesNone() {
        for (int idle = 0; idle < 10; idle++) {
            look(PACE_MILLIS, 0, 0);
        }
        for (int busy = 1; busy <= 10; busy++) {
            look(PACE_MILLIS, busy, 200);
        }
        look(PACE_MILLIS, 11, 0);
        assertThat(stalls).isEmpty();

        for (int still = 0; still < 10; still++) {
            look(PACE_MILLIS, 11, 3);
        }
        look(PACE_MILLIS, 12, 2);
        assertThat(stalls).containsExactly("disk " + 10 * PACE_MILLIS);
    }

    @Test
    void theStatisticsOfNewAndOldKernelsAreRead(@TempDir Path folder) throws IOException {
        Device device = new Device(folder.resolve("stat"));
        assertThat(device.requests()).isEqualTo(Device.Requests.NONE);
        Files.writeString(device.statistics(), "   1000  7  7  7    200  7  7  7    5  7  7   30  7  7  7    4  7\n");
        assertThat(device.requests()).isEqualTo(new Device.Requests(1234, 5));
        Files.writeString(device.statistics(), "   1000  7  7  7    200  7  7  7    5  7  7\n");
        assertThat(device.requests()).isEqualTo(new Device.Requests(1200, 5));
    }

    @Test
    void aFileSystemInMemoryHasNoDevice() throws IOException {
        assertThat(Device.under(Path.of("/proc"))).isEmpty();
    }

    private void look(long afterMillis, long finished, long inFlight) {
        now += afterMillis;
        watch.note(new StallWatch.Look(now, collected, new Device.Requests(finished, inFlight)));
    }
}
