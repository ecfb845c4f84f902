package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.Progress;
import dev.tercet.model.Json;
import dev.tercet.platform.Registry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T is published some ten times a second, and the registry counts a document's versions in 32 bits. */
class OldAgeTest {
    @ParameterizedTest
    @ValueSource(longs = {1L << 31, 1L << 32})
    void theWatermarkGoesOnWhenTheRegistrysVersionWraps(long writes) {
        try (Cluster cluster = new Cluster()) {
            Progress old = new Progress(writes - 150, 0, 0, 0, Map.of(), List.of());
            cluster.world.putDocument(Progress.KEY, new Registry.Document(old.registryVersion(), Json.write(old)));
            cluster.startAll().assertExact();
            assertThat(published(cluster)).isLessThan(writes - 2);

            cluster.world.runFor(30_000);
            cluster.grow(3);

            assertThat(published(cluster)).isGreaterThan(writes + 20);
            cluster.assertExact();
        }
    }

    private static long published(Cluster cluster) {
        return Json.read(cluster.world.document(Progress.KEY).bytes(), Progress.class)
                .version();
    }
}
