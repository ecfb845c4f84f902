package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static dev.tercet.bookkeeper.Outcomes.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Registry;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class StallingLeaderTest {
    @Test
    void itLeavesTheOfficeToAnotherAndReturnsAsAFollower(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(3, root, null)) {
            cluster.start(0, 1, 2);
            await("all have a copy", () -> cluster.hasCopy(0) && cluster.hasCopy(1) && cluster.hasCopy(2));
            Registry registry = cluster.node(0).registry();
            answer(() -> registry.write("key", new byte[] {7}, Registry.ABSENT));
            Set<Integer> leaders = new HashSet<>();
            await("one leads", () -> leaders.addAll(cluster.leaders()));
            int first = leaders.iterator().next();

            cluster.stalling.add(first);
            await("another leads", () -> cluster.leaders().stream().anyMatch(node -> node != first));
            await(
                    "the first follows",
                    () -> cluster.hasCopy(first) && !cluster.leaders().contains(first));
            Registry own = cluster.node(first).registry();
            assertThat(answer(() -> own.read("key")).bytes()).containsExactly(7);
        }
    }
}
