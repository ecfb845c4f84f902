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
        Scenario.run("all-stop", scenario -> {
            String[] all = scenario.nodesOf(scenario.sites());
            String sites = String.join(",", scenario.sites());
            scenario.cluster.kill(all);
            scenario.during(Kind.DOWN, sites, () -> scenario.hold(3, 60));
            scenario.cluster.start(all);
            scenario.awaitWhole();

            // Again, but the leader has forgotten its last votes and the end of its open ledgers.
            String leader = scenario.leader();
            Path backup = NodeFaultTest.backUp(scenario, leader);
            scenario.hold(5, 20);
            scenario.cluster.kill(all);
            scenario.during(Kind.DOWN, sites, () -> Disks.copy(backup, scenario.data(leader)));
            scenario.cluster.start(all);
            scenario.awaitWhole();
            Disks.delete(backup);
        });
    }

    @Test
    void aSiteMayBeDownForLongAndCrashAgainWhileReplaying() throws Exception {
        Verdict verdict = Scenario.onThreeSites("long-outage", scenario -> {
            scenario.mustTry(Promise.WATERMARK_FREEZES_WITHOUT_A_SITE);
            String[] nodes = scenario.nodesOf("virginia");
            scenario.cluster.kill(nodes);
            scenario.during(Kind.DOWN, "virginia", () -> scenario.hold(45, 600));
            long frozen = scenario.status("oslo").orElseThrow().watermark();
            scenario.cluster.start(nodes);
            scenario.awaitStatus("the replay has begun", status -> status.watermark() > frozen + 2_000);
            scenario.cluster.kill(nodes);
            scenario.during(Kind.DOWN, "virginia", () -> scenario.hold(3, 10));
            scenario.cluster.start(nodes);
            scenario.awaitWhole();
        });
        assertThat(verdict.checksOf(Promise.EVERYTHING_IS_ANSWERED_WITHOUT_A_SITE))
                .isPositive();
    }

    /** The second fault waits only for a fresh T, and not until status says that redundancy is back. */
    @Test
    void aNodeMayDieJustAfterASiteHasReturned() throws Exception {
        Scenario.onThreeSites("death-after-a-return", scenario -> {
            String[] nodes = scenario.nodesOf("virginia");
            scenario.cluster.kill(nodes);
            scenario.during(Kind.DOWN, "virginia", () -> scenario.hold(15, 300));
            scenario.cluster.start(nodes);
            long started = System.currentTimeMillis();
            scenario.awaitStatus(
                    "T is fresh", status -> status.watermark() > started && status.state() == Status.State.FRESH);
            scenario.cluster.kill("madrid-2");
            scenario.during(Kind.NODE, "killed:madrid-2", scenario::outlast);
            scenario.cluster.start("madrid-2");
            scenario.awaitWhole();
        });
    }

    @Test
    void aSiteMayBeCutOffAndTheSitesMaySplit() throws Exception {
        Verdict verdict = Scenario.run("cuts", scenario -> {
            scenario.mustTry(Promise.EVERYTHING_IS_ANSWERED_WITHOUT_A_SITE);
            String alone = scenario.siteOf(scenario.leader());
            scenario.cluster.cut(alone);
            scenario.during(Kind.CUT, alone, () -> scenario.hold(25, 120));
            Status seen = scenario.status(scenario.cluster.otherSites(alone).getFirst())
                    .orElseThrow();
            assertThat(seen.heldBackBy()).extracting(Status.Cause::name).contains(alone);
            scenario.cluster.heal();
            scenario.awaitWhole();

            // Virginia is on the larger side, but its nearest partner is not.
            for (String few : List.of("oregon", "singapore")) {
                List.of("oslo", "madrid", "virginia").forEach(many -> scenario.cluster.cut(few, many));
            }
            // Most clocks on the larger side are wrong, too. That is not noted as a fault, so it excuses nothing.
            List.of("oslo", "madrid").forEach(site -> scenario.cluster.skew(site, 3 * 3_600_000));
            scenario.during(Kind.CUT, "oregon,singapore", () -> scenario.hold(25, 120));
            scenario.cluster.heal();
            scenario.awaitWhole();
        });
        assertThat(verdict.checksOf(Promise.LONE_SITE_ACKNOWLEDGES_NOTHING)).isPositive();
        assertThat(verdict.checksOf(Promise.WATERMARK_FREEZES_WITHOUT_A_SITE)).isPositive();
    }

    @Test
    void aLostSiteMayBeRetiredReappearAndBeReplaced() throws Exception {
        Scenario.run("retire", scenario -> {
            scenario.mustTry(Promise.LONE_SITE_ACKNOWLEDGES_NOTHING);
            String[] nodes = scenario.nodesOf("singapore");
            scenario.cluster.cut("singapore");
            scenario.during(Kind.LOST, "singapore", () -> scenario.hold(10, 120));
            scenario.cluster.client().atSite("oslo").retire("singapore");
            scenario.during(Kind.RETIRED, "singapore", () -> {
                scenario.awaitWhole();
                // Its nodes have been running all along, and its clients are still sending.
                scenario.cluster.heal();
                scenario.hold(10, 60);
                scenario.cluster.kill(nodes);
                for (String node : nodes) {
                    Disks.delete(scenario.data(node));
                }
            });
            scenario.during(Kind.JOINING, "singapore", () -> {
                scenario.cluster.client().atSite("oslo").restore("singapore");
                scenario.cluster.start(nodes);
                scenario.awaitWhole();
            });
            scenario.outlast();

            // Singapore was Oregon's partner, so this loses edges unless they have regained a second site.
            destroy(scenario, "oregon");
        });
    }

    static void destroy(Scenario scenario, String site) throws Exception {
        scenario.mustTry(Promise.WATERMARK_FREEZES_WITHOUT_A_SITE);
        scenario.cluster.kill(scenario.nodesOf(site));
        scenario.during(Kind.LOST, site, () -> scenario.hold(8, 60));
        scenario.cluster.client().atSite("oslo").retire(site);
        scenario.retiredForGood(site);
        scenario.awaitWhole();
    }
}
