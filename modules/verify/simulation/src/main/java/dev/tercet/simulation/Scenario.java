package dev.tercet.simulation;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import dev.tercet.platform.tuning.Draw;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What a seed decides before its run begins.
 *
 * @param cramped whether the tuning has tiny buffers, files and horizons
 */
record Scenario(long seed, Topology topology, List<Act> acts, Tuning tuning, boolean cramped) {
    private static final List<Integer> USUAL_SITES = List.of(2, 3, 3, 3, 3, 3, 4, 5);
    /** Two sites have no minority of clocks, and only five have a minority of two. */
    private static final List<Integer> CLOCK_SITES = List.of(3, 4, 5, 5);

    private static final List<Long> MEMORY_BYTES = List.of(256L << 10, 256L << 10, 1L << 20, 256L << 20);

    /** With the shipped tuning. */
    Scenario(long seed, Topology topology, List<Act> acts) {
        this(seed, topology, acts, Tuning.SHIPPED, false);
    }

    static Scenario of(long seed) {
        Scenario drawn = draw(seed);
        // A prime, since the families vary their runs by small divisors of the seed.
        Act last = switch ((int) (seed % 31)) {
            case 7 -> Act.LOSS_OF_HOT_REPLICAS;
            case 11 -> Act.UNFIT_NODES;
            default -> null;
        };
        return last == null || drawn.hasFallibleVoters()
                ? drawn
                : new Scenario(
                        seed,
                        drawn.topology,
                        Stream.concat(drawn.acts.stream(), Stream.of(last)).toList(),
                        drawn.tuning,
                        drawn.cramped);
    }

    private static Scenario draw(long seed) {
        RandomGenerator random = new SplittableRandom(~seed);
        return switch (Family.of(seed)) {
            case BASIC -> basic(seed, random);
            case PLANS ->
                seed % 2 == 0 ? plans(seed, random) : plans(seed, random).tuned(random);
            case SITES ->
                seed % 2 == 0 ? sites(seed, random) : sites(seed, random).tuned(random);
            case REGIONS ->
                seed % 2 == 0 ? regions(seed, random) : regions(seed, random).tuned(random);
            case UPKEEP -> upkeep(seed, random);
            case SLOW_MOVES ->
                new Scenario(seed, Shapes.forSlowMoves(random), List.of(Act.draw(random, Family.SLOW_MOVES)));
            case REVIEWS -> reviews(seed, random);
            case RETURNS ->
                new Scenario(seed, Shapes.draw(random, List.of(3, 3, 4, 5)), List.of(Act.DEATH_AFTER_A_RETURN));
            case TUNED -> basic(seed, random).tuned(random);
            case FORGETTING ->
                seed % 3 == 0
                        ? forgetting(seed, random)
                        : forgetting(seed, random).tuned(random);
            case COMBINED, MOVES ->
                seed % 2 == 0 ? combined(seed, random) : combined(seed, random).tuned(random);
        };
    }

    private static Scenario basic(long seed, RandomGenerator random) {
        List<Act> acts = new ArrayList<>(Stream.generate(() -> Act.draw(random, Family.BASIC))
                .limit(Shapes.pick(random, List.of(1, 1, 2, 2, 3)))
                .toList());
        if (seed % 2 == 1) {
            acts.add(Act.PARTIAL_PARTITION);
        }
        return new Scenario(seed, Shapes.draw(random, USUAL_SITES), acts);
    }

    private static Scenario combined(long seed, RandomGenerator random) {
        List<Act> acts = Stream.generate(() -> Act.draw(random, Family.of(seed)))
                .limit(Shapes.pick(random, List.of(1, 1, 2)))
                .toList();
        return new Scenario(
                seed,
                Shapes.draw(random, acts.contains(Act.WRONG_CLOCKS_IN_A_SPLIT) ? CLOCK_SITES : USUAL_SITES),
                acts);
    }

    /** A scan needs more than the short history. In every fourth seed edges leave. */
    private static Scenario reviews(long seed, RandomGenerator random) {
        Family faults = forgets(seed)
                ? Family.BASIC
                : Shapes.pick(random, List.of(Family.BASIC, Family.COMBINED, Family.MOVES));
        List<Act> acts =
                Stream.generate(() -> Act.draw(random, faults)).limit(2).toList();
        Topology topology = Shapes.draw(random, acts.contains(Act.WRONG_CLOCKS_IN_A_SPLIT) ? CLOCK_SITES : USUAL_SITES);
        Settings settings =
                Shapes.withHistory(topology, Settings.DEFAULT.historyS()).settings();
        return new Scenario(
                seed, topology.with(settings.withForgetting(forgets(seed) ? 60 : 0, settings.erasureS())), acts);
    }

    /** Triples change owners only after a history's length, so that must be short. */
    private static Scenario plans(long seed, RandomGenerator random) {
        Scenario drawn = combined(seed, random);
        return new Scenario(seed, Shapes.withShortHistory(drawn.topology), drawn.acts);
    }

    /** Every fourth seed changes the owners of triples while edges leave. */
    private static Scenario forgetting(long seed, RandomGenerator random) {
        List<Act> usual = Stream.generate(() ->
                        Act.draw(random, Shapes.pick(random, List.of(Family.BASIC, Family.MOVES))))
                .limit(2)
                .toList();
        boolean replans = seed % 4 == 3;
        Topology drawn = Shapes.draw(random, USUAL_SITES);
        Topology topology = replans ? Shapes.withShortHistory(drawn) : drawn;
        List<Act> acts = replans ? List.of(Act.draw(random, Family.PLANS)) : usual;
        Settings settings = topology.settings();
        long retentionS = Shapes.pick(random, RetentionOperator.WINDOWS_S);
        return new Scenario(seed, topology.with(settings.withForgetting(retentionS, settings.erasureS())), acts);
    }

    /** Only with a short history and a cramped tuning do subscribers leave, tallies spill and logs lose their starts. */
    private static Scenario upkeep(long seed, RandomGenerator random) {
        List<Act> acts = new ArrayList<>(List.of(Act.NEW_SETTINGS, Act.DAMAGED_SCRATCH_FILES));
        Collections.shuffle(acts, random);
        acts.add(Act.SALVAGED_SHARDS);
        Topology topology = Shapes.withShortHistory(Shapes.draw(random, USUAL_SITES));
        Settings settings = topology.settings().withParts(topology.parts(), 1);
        long retentionS = forgets(seed) ? Shapes.pick(random, RetentionOperator.WINDOWS_S) : 0;
        return new Scenario(
                seed,
                topology.with(settings.withForgetting(retentionS, settings.erasureS())),
                acts,
                Tuning.from(Draw.random(random, true)),
                true);
    }

    private static Scenario sites(long seed, RandomGenerator random) {
        return new Scenario(
                seed,
                Topologies.withoutLastRegion(Shapes.draw(random, List.of(4))),
                List.of(Act.NEW_SITE, Act.draw(random, Family.BASIC)));
    }

    private static Scenario regions(long seed, RandomGenerator random) {
        Scenario drawn = plans(seed, random);
        if (seed % 5 == 0) {
            Topology grown = Shapes.withShortHistory(sites(seed, random).topology);
            return new Scenario(seed, grown, List.of(Act.NEW_SITE, drawn.acts.getFirst()));
        }
        Settings settings = drawn.topology.settings();
        long retentionS = forgets(seed) ? Shapes.pick(random, RetentionOperator.WINDOWS_S) : 0;
        return new Scenario(
                seed, drawn.topology.with(settings.withForgetting(retentionS, settings.erasureS())), drawn.acts);
    }

    private Scenario tuned(RandomGenerator random) {
        boolean tiny = random.nextBoolean();
        return new Scenario(seed, topology, acts, Tuning.from(Draw.random(random, tiny)), tiny);
    }

    /** Of each node. Mostly it is so little that the graph spills, and its files are rewritten within a run. */
    long memoryBytes() {
        return Family.of(seed) == Family.UPKEEP
                ? MEMORY_BYTES.getFirst()
                : Shapes.pick(new SplittableRandom(seed), MEMORY_BYTES);
    }

    boolean hasReviewers() {
        return Family.of(seed) == Family.REVIEWS;
    }

    /** Whether the cluster is founded in the format before the newest, and finalized during an act. */
    boolean upgrades() {
        return Family.upgrades(seed);
    }

    boolean movesSlowly() {
        return Family.of(seed) == Family.SLOW_MOVES;
    }

    /** Links that are only configured as narrow slow down the copies, which keep to a share of them, and nothing else. */
    Topology realTopology() {
        return movesSlowly() ? Shapes.withLinksOf(topology, 1_000) : topology;
    }

    boolean forgets() {
        return forgets(seed);
    }

    private static boolean forgets(long seed) {
        return Family.of(seed) == Family.FORGETTING
                || (Family.of(seed) == Family.REVIEWS && seed % 4 == 3)
                || (Family.of(seed) == Family.UPKEEP && seed % 2 == 0)
                || (Family.of(seed) == Family.REGIONS && seed % 5 >= 3);
    }

    /** Tiny buffers limit throughput, so a cramped tuning keeps every promise except the 15 s. */
    boolean promises(String promise) {
        return !cramped || !promise.equals(Checker.FRESH_THROUGH_ONE_FAULT.name());
    }

    /** Only the combined acts know how to harm no more voters at once than the registry survives. */
    boolean hasFallibleVoters() {
        return acts.stream().allMatch(act -> act.family == Family.COMBINED);
    }

    @Override
    public String toString() {
        return "seed " + seed + " " + acts + (cramped ? " cramped" : tuning == Tuning.SHIPPED ? "" : " tuned")
                + (upgrades() ? " upgrading" : "");
    }
}
