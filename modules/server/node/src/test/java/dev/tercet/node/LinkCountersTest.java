package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Headroom;
import dev.tercet.api.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkCountersTest {
    @Test
    void replacesTheBytesOnceThereAreCounters(@TempDir Path folder) throws IOException {
        List<Status.Link> links =
                List.of(new Status.Link("a", "b", 1, true, 40, 300), new Status.Link("b", "a", 2, true, 40, 300));
        Status status = new Status(
                0,
                0,
                Status.State.FRESH,
                "a-1",
                "a",
                List.of(),
                true,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                links,
                Headroom.UNKNOWN,
                7L);
        LinkCounters counters = new LinkCounters(folder.resolve("counters.json"));
        assertThat(counters.apply(status)).isEqualTo(status);
        Files.writeString(counters.file(), "[{\"from\": \"b\", \"to\": \"a\", \"bytes\": 70}]");
        assertThat(counters.apply(status).links()).map(Status.Link::bytes).containsExactly(0L, 70L);
    }
}
