package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.checker.Fault.Kind;
import dev.tercet.checker.Recorder;
import dev.tercet.checker.Verdict;
import dev.tercet.local.LocalCluster;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class LinkFaultTest {
    /** Enough for a heartbeat, and a small share of what the usual load puts on any link. */
    private static final double STARVED_MBIT_S = 0.05;

    @Test
    void trafficGoesRoundAStarvedOrDeadLink() throws Exception {
        Scenario.run("links", scenario -> {
            LocalCluster cluster = scenario.cluster;
            cluster.slow("oslo", "singapore", STARVED_MBIT_S);
            suffer(scenario, "starved:oslo-singapore");
            cluster.slow("oregon", "singapore", STARVED_MBIT_S);
            suffer(scenario, "starved:oregon-singapore");
            cluster.cut("oslo", "madrid");
            suffer(scenario, "dead:oslo-madrid");
            String leader = scenario.siteOf(scenario.leader());
            String other = leader.equals("singapore") ? "virginia" : "singapore";
            cluster.cutOneWay(leader, other);
            suffer(scenario, "dead-from-leader:" + leader + "-" + other);
            cluster.cutOneWay("oregon", "virginia");
            suffer(scenario, "dead-one-way:oregon-virginia");
        });
    }

    private static void suffer(Scenario scenario, String fault) throws Exception {
        scenario.during(Kind.LINK, fault, () -> scenario.hold(25, 180));
        scenario.cluster.heal();
        scenario.awaitWhole();
    }

    /** Singapore's links together carry 8 Mbit/s, and its own records alone need more than 20. */
    @Test
    void ingestIsRefusedWhenNoPathIsWideEnough() throws Exception {
        Verdict verdict = Scenario.run("narrow-links", scenario -> {
            scenario.cluster.otherSites("singapore").forEach(other -> scenario.cluster.slow("singapore", other, 2));
            scenario.during(Kind.FULL, "singapore's-links", () -> {
                scenario.recorder.offer(new Recorder.Load(1_500_000, true));
                scenario.hold(40, 180);
                scenario.recorder.offer(Scenario.USUAL_LOAD);
            });
            scenario.cluster.heal();
            scenario.awaitWhole();
            scenario.outlast();
        });
        assertThat(Stream.of("falling_behind", "buffers_full", "no_second_site"))
                .anyMatch(code -> verdict.figure("refused: " + code) > 0);
    }
}
