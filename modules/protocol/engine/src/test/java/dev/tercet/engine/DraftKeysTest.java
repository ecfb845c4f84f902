package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class DraftKeysTest {
    @Test
    void aKeyLeavesTheRegistryThoughNoBackupAsksAgain() {
        Settings settings = new Settings(500, 1, null, 20, null).withParts(1, 2).withForgetting(0, 240);
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, settings)).startAll()) {
            String key = "7".repeat(64);
            cluster.operate(node -> node.keepDraftKey("folder", key));
            cluster.world.runFor(15_000);
            assertThat(stored(cluster)).contains(key);
            cluster.world.runFor(20_000);
            assertThat(stored(cluster)).doesNotContain(key);
        }
    }

    private static String stored(Cluster cluster) {
        return new String(cluster.world.document("draft-keys").bytes(), StandardCharsets.UTF_8);
    }
}
