package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Mutability;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Changes each field of the configuration by itself. The change is either refused, or is in the record afterwards. */
class MutabilityTest {
    private static final Topology PRESENT = Topologies.of(3, 2, Settings.DEFAULT.withParts(2, 2));

    /** For a field of a list's items, the last item is changed. */
    private static final Map<String, String> OTHER_VALUES = Map.ofEntries(
            Map.entry("sites[].prefix", "\"999\""),
            Map.entry("sites[].other_prefixes", "[\"999\"]"),
            Map.entry("sites[].subscribers", "7"),
            Map.entry("sites[].records_per_s", "7"),
            Map.entry("sites[].max_share", "0.99"),
            Map.entry("sites[].nodes[].name", "\"other\""),
            Map.entry("sites[].nodes[].host", "\"elsewhere\""),
            Map.entry("sites[].nodes[].port", "61000"),
            Map.entry("sites[].nodes[].http_port", "61010"),
            Map.entry("links[].between", "[\"c\", \"b\"]"),
            Map.entry("links[].round_trip_ms", "7"),
            Map.entry("links[].mbit_s", "7"),
            Map.entry("links[].price", "7"),
            Map.entry("settings.epoch_ms", "200"),
            Map.entry("settings.lanes_per_site", "3"),
            Map.entry("settings.backlog_mb", "7"),
            Map.entry("settings.history_s", "60"),
            Map.entry("settings.routing", "\"central\""),
            Map.entry("settings.delay_weight", "7"),
            Map.entry("settings.locality", "0.5"),
            Map.entry("settings.parts", "3"),
            Map.entry("settings.shards_per_part", "3"),
            Map.entry("settings.retention_s", "60"),
            Map.entry("settings.erasure_s", "100000"));

    static Stream<String> fields() {
        return OTHER_VALUES.keySet().stream().sorted();
    }

    @Test
    void everySettingIsTried() {
        assertThat(Json.MAPPER.valueToTree(Settings.DEFAULT).properties())
                .allSatisfy(setting -> assertThat(OTHER_VALUES).containsKey("settings." + setting.getKey()));
    }

    @ParameterizedTest
    @MethodSource("fields")
    void aChangeIsRefusedUnlessTheFieldIsFree(String field) throws IOException {
        Topology wanted = changed(field);
        assertThat(wanted).isNotEqualTo(PRESENT);
        if (Mutability.of(field) == Mutability.FREE) {
            TopologyChange change = TopologyChange.of(PRESENT, 0, wanted);
            assertThat(change.topology().withoutNodes(change.leaving())).isEqualTo(wanted);
        } else {
            assertRefused(wanted);
        }
    }

    /** A subscriber leaves a tally after three times this, so replicas with different values give different answers. */
    @Test
    void theHistoryIsFixed() throws IOException {
        assertThatThrownBy(() -> TopologyChange.of(PRESENT, 0, changed("settings.history_s")))
                .hasMessage("history_s is fixed for the cluster's life, at 960");
    }

    @Test
    void aSiteKeepsItsName() throws IOException {
        assertThat(Mutability.of("sites[].name")).isEqualTo(Mutability.FIXED);
        assertRefused(Json.MAPPER.readValue(
                Json.MAPPER.writeValueAsString(PRESENT).replace("\"c\"", "\"z\""), Topology.class));
    }

    @Test
    void theFileMayHaveTheFoundingRetentionOrTheOneInForce() throws IOException {
        Topology withRetention = changed("settings.retention_s");
        for (Topology wanted : Set.of(PRESENT, withRetention)) {
            assertThat(TopologyChange.of(PRESENT, 60, wanted).topology()).isEqualTo(PRESENT);
        }
        assertThatThrownBy(() -> TopologyChange.of(PRESENT, 30, withRetention))
                .hasMessageContaining("is 30 now; change it with `tercet retention`");
    }

    private static void assertRefused(Topology wanted) {
        assertThatThrownBy(() -> TopologyChange.of(PRESENT, 0, wanted))
                .isInstanceOfSatisfying(
                        TercetException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));
    }

    private static Topology changed(String field) throws IOException {
        JsonNode file = Json.MAPPER.valueToTree(PRESENT);
        JsonNode parent = file;
        String[] steps = field.split("\\.", -1);
        for (int i = 0; i < steps.length - 1; i++) {
            parent = parent.get(steps[i].replace("[]", ""));
            parent = parent.isArray() ? parent.get(parent.size() - 1) : parent;
        }
        ((ObjectNode) parent).set(steps[steps.length - 1], Json.MAPPER.readTree(OTHER_VALUES.get(field)));
        return Json.MAPPER.treeToValue(file, Topology.class);
    }
}
