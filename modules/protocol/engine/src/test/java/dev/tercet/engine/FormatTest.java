package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.model.Build;
import dev.tercet.model.Json;
import dev.tercet.platform.Registry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FormatTest {
    @Test
    void aNodeRefusesAClusterOfAnyOtherFormatEvenIfItsRecordDoesNotParse() {
        for (int format : List.of(Build.FORMAT - 1, Build.FORMAT + 1)) {
            try (Cluster cluster = new Cluster()) {
                byte[] record = Json.write(Map.of("format", format, "topology", "as another release writes it"));
                cluster.world.bootAll();
                cluster.world.putDocument(ClusterRecord.KEY, new Registry.Document(0, record));

                assertThat(cluster.refusalOf(cluster.world.machine("a-1")))
                        .contains("the cluster has format " + format, Build.VERSION);
            }
        }
    }
}
