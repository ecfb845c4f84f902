package dev.tercet.simulation;

import dev.tercet.fakes.World;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed: a cluster, its clients, a few acts of faults, and then the checks of what the clients saw. */
final class Simulation {
    /**
     * @param trace the same whenever the seed is run again
     * @param worstAgeMillis of T at any site, while only one node or link was at fault
     * @param correctiveActs those that some node took
     */
    record Outcome(
            Scenario scenario,
            List<Violation> violations,
            long trace,
            long virtualMillis,
            int batches,
            int answers,
            long worstAgeMillis,
            Set<Counter> correctiveActs) {
        @Override
        public String toString() {
            return scenario + ": "
                    + (violations.isEmpty()
                            ? "every promise held"
                            : violations.stream().map(Violation::getMessage).collect(Collectors.joining("\n  ")));
        }
    }

    static final String NO_HALT = "no node halts";

    private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);
    private static final long MAX_VIRTUAL_MILLIS = 900_000;

    private final Cluster cluster;
    private final History history = new History();

    private Simulation(Cluster cluster) {
        this.cluster = cluster;
        history.keptMillis = 1_000L * cluster.topology().settings().historyS();
        history.tuning = cluster.scenario.tuning();
    }

    static Outcome run(long seed) {
        return run(Scenario.of(seed), UnaryOperator.identity());
    }

    /** @param plantedBug stands between each engine and its platform */
    static Outcome run(Scenario scenario, UnaryOperator<Platform> plantedBug) {
        try (World world = new World(scenario.seed(), scenario.realTopology())) {
            VirtualLog.follow(world);
            LOG.info("Playing {} on {}", scenario, scenario.topology());
            Simulation simulation = new Simulation(new Cluster(
                    world,
                    scenario,
                    scenario.upgrades()
                            ? platform -> plantedBug.apply(
                                    UpgradeOperator.foundingIn(Family.firstFormat(scenario.seed()), platform))
                            : plantedBug));
            History history = simulation.history;
            List<Violation> violations = Stream.concat(
                            simulation.perform(scenario.acts()).stream(), Checker.judge(history).stream())
                    .filter(violation -> scenario.promises(violation.promise()))
                    .toList();
            return new Outcome(
                    scenario,
                    violations,
                    world.trace(),
                    world.elapsedMillis(),
                    history.batches.size(),
                    history.answers.size(),
                    ServiceChecks.worstAgeMillis(history),
                    Stream.of(Counter.values())
                            .filter(counter -> simulation.cluster.count(counter) > 0)
                            .collect(Collectors.toSet()));
        }
    }

    /** Returns the violation that ended the run early, if there was one. */
    private List<Violation> perform(List<Act> acts) {
        World world = cluster.world;
        try {
            CompletableFuture<History> played = world.scope().async(() -> play(acts));
            if (!world.runUntil(played::isDone, MAX_VIRTUAL_MILLIS)) {
                return List.of(new Violation(Recovery.PROMISE, "the run did not end"));
            }
            world.await(played);
            return List.of();
        } catch (Violation violation) {
            return List.of(violation);
        } catch (AssertionError | RuntimeException broken) {
            LOG.error("An invariant broke", broken);
            Throwable cause = Objects.requireNonNullElse(broken.getCause(), broken);
            return List.of(new Violation(
                    NO_HALT,
                    broken + " at "
                            + Stream.of(cause.getStackTrace())
                                    .filter(frame -> frame.getClassName().startsWith("dev.tercet"))
                                    .limit(3)
                                    .toList()));
        }
    }

    private History play(List<Act> acts) {
        Traffic traffic = new Traffic(cluster);
        Producers producers = new Producers(cluster, traffic, history);
        Analysts analysts = new Analysts(cluster, traffic, history);
        if (cluster.scenario.forgets()) {
            new RetentionOperator(cluster, history).start();
        }
        producers.start();
        analysts.start();
        Director director = new Director(cluster, history, analysts);
        director.open();
        if (cluster.scenario.movesSlowly()) {
            producers.sendBallast();
        }
        Optional<Reviewers> reviewers = Optional.empty();
        if (cluster.scenario.hasReviewers()) {
            producers.sendRing();
            reviewers = Optional.of(new Reviewers(cluster, traffic, history, analysts));
        }
        reviewers.ifPresent(Reviewers::start);
        Optional<UpgradeOperator> upgrade =
                cluster.scenario.upgrades() ? Optional.of(new UpgradeOperator(cluster)) : Optional.empty();
        for (int number = 0; number < acts.size(); number++) {
            if (upgrade.isPresent()) {
                upgrade.get().beforeAct(number);
            }
            director.play(acts.get(number));
        }
        upgrade.ifPresent(UpgradeOperator::afterTheActs);
        long wholeMillis = cluster.now();
        producers.stop();
        reviewers.ifPresent(Reviewers::audit);
        new Audit(cluster, history).run(producers, analysts);
        director.noteCalmSince(wholeMillis);
        analysts.stop();
        new HeapAccount(cluster, history).check();
        // A node recovers from such a layer by itself, so no answer would show that it was saved wrongly.
        if (cluster.count(Counter.LAYER_MISFITS) > 0) {
            throw new Violation("a saved layer equals its log", "an intact layer did not fit");
        }
        return history;
    }
}
