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
        Drill.run("links", drill -> {
            LocalCluster cluster = drill.cluster;
            cluster.slow("oslo", "singapore", STARVED_MBIT_S);
            suffer(drill, "starved:oslo-singapore");
            cluster.slow("oregon", "singapore", STARVED_MBIT_S);
            suffer(drill, "starved:oregon-singapore");
            cluster.cut("oslo", "madrid");
            suffer(drill, "dead:oslo-madrid");
            String leader = drill.siteOf(drill.leader());
            String other = leader.equals("singapore") ? "virginia" : "singapore";
            cluster.cutOneWay(leader, other);
            suffer(drill, "dead-from-leader:" + leader + "-" + other);
            cluster.cutOneWay("oregon", "virginia");
            suffer(drill, "dead-one-way:oregon-virginia");
        });
    }

    private static void suffer(Drill drill, String fault) throws Exception {
        drill.during(Kind.LINK, fault, () -> drill.hold(25, 180));
        drill.cluster.heal();
        drill.awaitWhole();
    }

    /** Singapore's links together carry 8 Mbit/s, and its own records alone need more than 20. */
    @Test
    void ingestIsRefusedWhenNoPathIsWideEnough() throws Exception {
        Verdict verdict = Drill.run("narrow-links", drill -> {
            drill.cluster.otherSites("singapore").forEach(other -> drill.cluster.slow("singapore", other, 2));
            drill.during(Kind.FULL, "singapore's-links", () -> {
                drill.recorder.offer(new Recorder.Load(1_500_000, true));
                drill.hold(40, 180);
                drill.recorder.offer(Drill.USUAL_LOAD);
            });
            drill.cluster.heal();
            drill.awaitWhole();
            drill.outlast();
        });
        assertThat(Stream.of("falling_behind", "buffers_full", "no_second_site"))
                .anyMatch(code -> verdict.figure("refused: " + code) > 0);
    }
}
