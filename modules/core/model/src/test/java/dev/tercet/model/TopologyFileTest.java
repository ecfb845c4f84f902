package dev.tercet.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyFileTest {
    private static final String GOOD = """
            // Two sites.
            {"about": "an example",
             "sites": [
              {"name": "east", "prefix": "47", "max_share": 0.9, "nodes": [
                {"name": "east-1", "host": "a", "port": 7000, "http_port": 8000},
                {"name": "east-2", "host": "a", "port": 7010, "http_port": 8001}]}, # on one machine
              {"name": "west", "prefix": "34", "records_per_s": 5},
             ],
             "links": [{"between": ["east", "west"], "round_trip_ms": 40, "mbit_s": 100}],
             "settings": {"routing": "central"}}
            """;

    @Test
    void readsCommentsAndSurvivesARoundTrip(@TempDir Path folder) throws IOException {
        Topology topology = TopologyFile.read(Files.writeString(folder.resolve("t.json"), GOOD));
        assertThat(topology.sites().getFirst().maxShare()).isEqualTo(0.9);
        assertThat(topology.settings().routing()).isEqualTo(Settings.Routing.CENTRAL);
        assertThat(TopologyFile.parse(Json.write(topology))).isEqualTo(topology);
        assertThat(TopologyFile.parse(Json.write(Topology.halvard()))).isEqualTo(Topology.halvard());
        assertThatThrownBy(() -> TopologyFile.read(folder.resolve("none.json")))
                .hasMessageEndingWith("none.json does not exist");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            records_per_s      | record_per_s        | unknown field sites[1].record_per_s
            "34"               | "471"               | the prefix 471 of west overlaps the prefix 47 of east
            "34"               | "034"               | site west needs a prefix
            "34"               | "34", "other_prefixes": ["4"] | the prefix 4 of west overlaps the prefix 47 of east
            "34"               | "none"              | two sites or more must have a prefix
            "47"               | "none"              | site west has a prefix, and so must come before
            "name": "west"     | "name": "east"      | two sites are named east
            east-2             | east-1              | two nodes are named east-1
            east-2             | east/2              | the node name 'east/2' may have only
            7010               | 7004                | nodes east-1 and east-2 both listen on a:7004
            8001               | 8000                | nodes east-1 and east-2 both listen on a:8000
            7010               | 65533               | port of node east-2 must be
            ["east", "west"]   | ["east", "wets"]    | unknown site wets; there is no link between east and west
            ["east", "west"]   | ["east"]            | between two different sites
            "mbit_s": 100      | "mbit_s": 0         | mbit_s of the link [east, west] must be above 0
            "mbit_s": 100      | "mbit_s": "fast"    | line 9: links[0].mbit_s must be a number
            central            | nearest             | settings.routing must be one of [plan, broadcast, central]
            0.9                | 90                  | max_share of site east
            "prefix": "34",    | "prefix": "34"      | line 7
            {"name": "west",   | //                  | there must be 2 to 8 sites, not 1
            """)
    void namesTheMistake(String right, String wrong, String message) {
        assertThatThrownBy(() -> TopologyFile.parse(GOOD.replace(right, wrong).getBytes(StandardCharsets.UTF_8)))
                .isInstanceOf(TercetException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aDutyHasNoMoreShardsThanItCanBeFoundedWith() {
        Topology good = TopologyFile.parse(GOOD.getBytes(StandardCharsets.UTF_8));
        TopologyFile.validate(good.with(good.settings().withParts(16, 256)));
        assertThatThrownBy(() -> TopologyFile.validate(good.with(good.settings().withParts(17, 256))))
                .hasMessageContaining("parts times shards_per_part must be at most 4096");
        Topology.Site site = good.sites().getFirst();
        Topology large = new Topology(
                List.of(site.withNodes(Collections.nCopies(40, site.nodes().getFirst()))),
                List.of(),
                good.settings().withParts(0, 256));
        assertThat(large.parts()).isEqualTo(16);
    }

    @Property
    void damageIsAcceptedOrExplained(@ForAll long seed) {
        Random random = new Random(seed);
        int from = random.nextInt(GOOD.length());
        String filler = List.of("", "null", "null,", "[]", "{}", "-", "1e999", "\"", "\0")
                .get(random.nextInt(9));
        String damaged =
                GOOD.substring(0, from) + filler + GOOD.substring(Math.min(GOOD.length(), from + random.nextInt(8)));
        try {
            assertThat(TopologyFile.parse(damaged.getBytes(StandardCharsets.UTF_8))
                            .link(0, 1)
                            .mbitS())
                    .isPositive();
        } catch (TercetException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST);
        }
    }
}
