package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.jvm.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class WarmUpTest {
    /** More than the largest batch, so that one lucky request is not enough. */
    private static final long RECORDS = 50_000;

    @Test
    void theScratchClusterTakesRecordsAndLeavesNothingBehind(@TempDir Path data) throws IOException {
        Files.createFile(Files.createDirectories(data.resolve("scratch")).resolve("left by a crash"));

        // It goes on until it has done its work, however busy the machine is. The limit only ends one that hangs.
        Instant limit = Instant.now().plusSeconds(120);
        long records = WarmUp.run(
                data.resolve("scratch"),
                2,
                false,
                acknowledged -> acknowledged >= RECORDS || Instant.now().isAfter(limit));

        assertThat(records).isGreaterThanOrEqualTo(RECORDS);
        assertThat(data).isEmptyDirectory();
    }

    @Test
    void oneThatHangsIsNotWaitedFor() {
        CompletableFuture<Void> release = new CompletableFuture<>();
        try {
            assertThat(WarmUp.waitAtMost(Duration.ofMillis(10), release::join)).succeedsWithin(Duration.ofMinutes(2));
        } finally {
            release.complete(null);
        }
    }

    @Test
    void underTlsItsNodesHaveCertificatesAndLeaveNoKeyLying(@TempDir Path data) throws IOException {
        Path scratch = data.resolve("scratch");
        Instant limit = Instant.now().plusSeconds(120);
        Set<String> seen = ConcurrentHashMap.newKeySet();
        long records = WarmUp.run(scratch, 2, true, acknowledged -> {
            seen.addAll(new FileDisk(scratch).list(""));
            return acknowledged > 0 || Instant.now().isAfter(limit);
        });
        assertThat(records).isPositive();
        assertThat(seen).contains("scratch0-1.pem").noneMatch(name -> name.endsWith(".key"));
    }
}
