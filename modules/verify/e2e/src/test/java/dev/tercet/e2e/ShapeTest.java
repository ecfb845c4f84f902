package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.checker.Fault.Kind;
import dev.tercet.model.Topology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Regions, addresses and voters change under load, by the commands that an operator would give. */
class ShapeTest {

    @TempDir
    private Path output;

    @Test
    void aSiteWithoutARegionComesToOwnSubscribers() throws Exception {
        Scenario.run("regions", withSpareSite(), Scenario.TWO_NODES_A_SITE, scenario -> {
            String spare = scenario.sites()[3];
            scenario.during(Kind.CHANGE, "take-region", () -> {
                tercet(scenario, "site", "take-region", spare, "madrid");
                scenario.awaitWhole();
            });
            scenario.during(Kind.CHANGE, "take-region-twice-and-kill:oslo-2", () -> {
                tercet(scenario, "site", "take-region", spare, "oslo");
                scenario.awaitStatus(
                        "a copy has begun",
                        status -> status.moves().stream()
                                .anyMatch(move ->
                                        move.part().startsWith("oslo/") && move.started() && move.to() != null));
                assertThat(tercet(scenario, "status")).contains("oslo/0");
                tercet(scenario, "site", "take-region", "madrid", "madrid");
                scenario.cluster.kill("oslo-2");
                scenario.hold(5, 60);
                scenario.cluster.start("oslo-2");
                scenario.awaitWhole();
            });
            assertThat(scenario.status("oslo").orElseThrow().sites())
                    .extracting(site ->
                            site.regions().stream().map(Status.Region::name).toList())
                    .containsExactly(List.of(), List.of("madrid"), List.of("virginia"), List.of("oslo"));
            assertThat(tercet(scenario, "status")).contains("oslo (47)");
        });
    }

    @Test
    void nodesAndVotersMayChangeTheirAddresses() throws Exception {
        Scenario.run("addresses", Clique.threeSites(), Scenario.TWO_NODES_A_SITE.withTls(), scenario -> {
            for (String node : List.of("madrid-2", "madrid-1")) {
                scenario.during(Kind.CHANGE, "readdress:" + node, () -> {
                    Path config = scenario.cluster.readdress(node);
                    tercet(scenario, "replan", "--config", config);
                    scenario.awaitWhole();
                });
            }
            goOnWithout(scenario, scenario.cluster.topology().nodeNames(2).getFirst());
        });
    }

    @Test
    void twoSitesMayReplaceAllTheirVoters() throws Exception {
        Topology three = Clique.threeSites();
        Topology two = new Topology(three.sites().subList(0, 2), List.of(three.link(0, 1)), null);
        Scenario.run("two-sites", two, Scenario.TWO_NODES_A_SITE, scenario -> {
            for (String voter : List.of("oslo-1", "oslo-2", "madrid-1")) {
                scenario.during(Kind.CHANGE, "replace:" + voter, () -> {
                    scenario.cluster.add(scenario.siteOf(voter));
                    scenario.cluster.remove(voter);
                    scenario.awaitWhole();
                });
            }
            assertThat(scenario.cluster.topology().voters()).containsExactly("oslo-3", "madrid-2", "oslo-4");
            goOnWithout(scenario, "oslo-3");
            goOnWithout(scenario, "madrid-2");
        });
    }

    /** Of three voters, both of the others must be voting for T to go on. */
    private static void goOnWithout(Scenario scenario, String voter) throws Exception {
        scenario.during(Kind.CHANGE, "kill-a-voter:" + voter, () -> {
            scenario.cluster.kill(voter);
            long killed = System.currentTimeMillis();
            scenario.awaitStatus("T goes on", status -> status.watermark() > killed);
            scenario.cluster.start(voter);
            scenario.awaitWhole();
        });
    }

    private String tercet(Scenario scenario, Object... words) throws Exception {
        Object[] all = Stream.concat(Stream.of(words), Stream.of("-c", scenario.cluster.directory()))
                .toArray();
        try (Program program = Program.tercet(output, all)) {
            return program.exitsWith(0).out();
        }
    }

    /** As three sites are once a fourth has been added. */
    private static Topology withSpareSite() {
        Topology all = Topology.halvard();
        List<Topology.Site> sites = new ArrayList<>(all.sites().subList(0, 3));
        Topology.Site fourth = all.sites().get(3);
        sites.add(new Topology.Site(fourth.name(), Topology.Site.NO_REGION, 0, fourth.recordsPerS(), fourth.nodes()));
        List<String> names = sites.stream().map(Topology.Site::name).toList();
        return new Topology(
                sites,
                all.links().stream()
                        .filter(link -> names.containsAll(link.between()))
                        .toList(),
                null);
    }
}
