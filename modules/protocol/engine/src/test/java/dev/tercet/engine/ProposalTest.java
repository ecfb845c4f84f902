package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Json;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import dev.tercet.platform.Platform;
import org.junit.jupiter.api.Test;

/** One release fills the data folders, and a later one is the first to start them. */
class ProposalTest {
    @Test
    void theClusterGetsTheFormatAndTheRulesThatItsFilesWereWrittenFor() {
        Settings settings = Settings.DEFAULT.withParts(1, 1).withForgetting(3_600, 86_400);
        try (Cluster cluster = new Cluster(5, Topologies.of(3, 1, settings))) {
            ObjectNode fields = Json.MAPPER.valueToTree(Founding.record(cluster.topology, 7, 0));
            fields.put("format", 10).withObject("/rules/0").put("format", 10);
            fields.withObject("/rules/0/retention/eras/0").remove("staggered");
            ClusterRecord older = Json.MAPPER.convertValue(fields, ClusterRecord.class);
            for (Machine machine : cluster.world.machines()) {
                Platform platform = machine.boot();
                Founding.propose(
                        Founding.labelled(platform.disk(), platform.scheduler(), older, machine.name()), older);
            }

            cluster.startAll();

            assertThat(cluster.record().format()).isEqualTo(10);
            assertThat(cluster.record().rules()).isEqualTo(older.rules());
            assertThat(cluster.record().newestRules().retention().eras())
                    .map(RetentionPolicy.Era::staggered)
                    .containsExactly(false);
        }
    }
}
