package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Status;
import dev.tercet.checker.Fault.Kind;
import dev.tercet.checker.Promise;
import dev.tercet.checker.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Whole sites that stop, are cut off, or are lost for good. */
@Execution(ExecutionMode.CONCURRENT)
class SiteFaultTest {
    @Test
    void everyNodeMayStopAtOnce() throws Exception {
        Drill.run("all-stop", drill -> {
            String[] all = drill.nodesOf(drill.sites());
            String sites = String.join(",", drill.sites());
            drill.cluster.kill(all);
            drill.during(Kind.DOWN, sites, () -> drill.hold(3, 60));
            drill.cluster.start(all);
            drill.awaitWhole();

            // Again, but the leader has forgotten its last votes and the end of its open ledgers.
            String leader = drill.leader();
            Path backup = NodeFaultTest.backUp(drill, leader);
            drill.hold(5, 20);
            drill.cluster.kill(all);
            drill.during(Kind.DOWN, sites, () -> Disks.copy(backup, drill.data(leader)));
            drill.cluster.start(all);
            drill.awaitWhole();
            Disks.delete(backup);
        });
    }

    @Test
    void aSiteMayBeDownForLongAndCrashAgainWhileReplaying() throws Exception {
        Drill.onThreeSites("long-outage", drill -> {
            String[] nodes = drill.nodesOf("virginia");
            drill.cluster.kill(nodes);
            drill.during(Kind.DOWN, "virginia", () -> drill.hold(45, 600));
            long frozen = drill.status("oslo").orElseThrow().watermark();
            drill.cluster.start(nodes);
            drill.awaitStatus("the replay has begun", status -> status.watermark() > frozen + 2_000);
            drill.cluster.kill(nodes);
            drill.during(Kind.DOWN, "virginia", () -> drill.hold(3, 10));
            drill.cluster.start(nodes);
            drill.awaitWhole();
        });
    }

    @Test
    void aSiteMayBeCutOffAndTheSitesMaySplit() throws Exception {
        Verdict verdict = Drill.run("cuts", drill -> {
            String alone = drill.siteOf(drill.leader());
            drill.cluster.cut(alone);
            drill.during(Kind.CUT, alone, () -> drill.hold(25, 120));
            Status seen =
                    drill.status(drill.cluster.otherSites(alone).getFirst()).orElseThrow();
            assertThat(seen.heldBackBy()).extracting(Status.Cause::name).contains(alone);
            drill.cluster.heal();
            drill.awaitWhole();

            // Virginia is on the larger side, but its nearest partner is not.
            for (String few : List.of("oregon", "singapore")) {
                List.of("oslo", "madrid", "virginia").forEach(many -> drill.cluster.cut(few, many));
            }
            // Most clocks on the larger side are wrong, too. That is not noted as a fault, so it excuses nothing.
            List.of("oslo", "madrid").forEach(site -> drill.cluster.skew(site, 3 * 3_600_000));
            drill.during(Kind.CUT, "oregon,singapore", () -> drill.hold(25, 120));
            drill.cluster.heal();
            drill.awaitWhole();
        });
        assertThat(verdict.checksOf(Promise.LONE_SITE_ACKNOWLEDGES_NOTHING)).isPositive();
        assertThat(verdict.checksOf(Promise.WATERMARK_FREEZES_WITHOUT_A_SITE)).isPositive();
    }

    @Test
    void aLostSiteMayBeRetiredReappearAndBeReplaced() throws Exception {
        Drill.run("retire", drill -> {
            String[] nodes = drill.nodesOf("singapore");
            drill.cluster.cut("singapore");
            drill.during(Kind.LOST, "singapore", () -> drill.hold(10, 120));
            drill.cluster.client().atSite("oslo").retire("singapore");
            drill.during(Kind.RETIRED, "singapore", () -> {
                drill.awaitWhole();
                // Its nodes have been running all along, and its clients are still sending.
                drill.cluster.heal();
                drill.hold(10, 60);
                drill.cluster.kill(nodes);
                for (String node : nodes) {
                    Disks.delete(drill.data(node));
                }
            });
            drill.during(Kind.JOINING, "singapore", () -> {
                drill.cluster.client().atSite("oslo").restore("singapore");
                drill.cluster.start(nodes);
                drill.awaitWhole();
            });
            drill.outlast();

            // Oregon was Singapore's partner, so this loses edges unless they have regained a second site.
            destroy(drill, "oregon");
        });
    }

    static void destroy(Drill drill, String site) throws Exception {
        drill.cluster.kill(drill.nodesOf(site));
        drill.during(Kind.LOST, site, () -> drill.hold(8, 60));
        drill.cluster.client().atSite("oslo").retire(site);
        drill.retiredForGood(site);
        drill.awaitWhole();
    }
}
