package dev.tercet.alerts;

import dev.tercet.platform.tuning.AlertTuning;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs the detector over made-up traffic, and scores its alerts. An alert is true, and its ring found, if at least half
 * of all the numbers in either are in both. A second alert about one ring counts as false.
 */
final class Trial {
    private static final AlertTuning TUNING = Tuning.SHIPPED.alerts();
    private static final long SLOW_STEP_MILLIS = 3_600_000;

    private record Outcome(Traffic.Planted ring, boolean isFound) {}

    private final List<Outcome> outcomes = new ArrayList<>();
    /** The members of each alert that is listed at the end. */
    final List<List<Long>> raised = new ArrayList<>();

    private final Map<List<Long>, String> reasons = new HashMap<>();
    private final List<Summary> falseAlerts = new ArrayList<>();
    private final Map<String, Integer> falseByKind = new TreeMap<>();
    private final Map<String, Integer> innocentsByKind = new TreeMap<>();
    private final long fileMillis;
    private final double leastStrength;
    private final double mostDoubt;
    final Reads reads = new Reads();

    Trial() {
        this(0, 0);
    }

    /** See {@link ReplayedGraph} for both. */
    Trial(long fileMillis, double leastStrength) {
        this(fileMillis, leastStrength, Double.MAX_VALUE);
    }

    Trial(long fileMillis, double leastStrength, double mostDoubt) {
        this.mostDoubt = mostDoubt;
        this.fileMillis = fileMillis;
        this.leastStrength = leastStrength;
    }

    /**
     * The arguments are a generator, its people, their contacts (province, country, fortnight) or its age in seconds (town, city, boom, whole-boom), the
     * first and the last seed, and any number of ways to run, each as SECONDS_BETWEEN_FILES/LEAST_STRENGTH/MOST_DOUBT.
     */
    public static void main(String[] arguments) {
        int people = Integer.parseInt(arguments[1]);
        int size = Integer.parseInt(arguments[2]);
        List<Trial> trials = Stream.of(arguments)
                .skip(5)
                .map(way -> way.split("/", -1))
                .map(way -> new Trial(
                        1_000 * Long.parseLong(way[0]), Double.parseDouble(way[1]), Double.parseDouble(way[2])))
                .toList();
        for (long seed = Long.parseLong(arguments[3]); seed <= Long.parseLong(arguments[4]); seed++) {
            Traffic traffic = switch (arguments[0]) {
                case "town" -> Town.generate(seed, people, size, 900);
                case "city" -> City.generate(seed, people, size, 900);
                case "boom" -> Boom.generate(seed, people, size);
                case "whole-boom" -> Boom.generate(seed, people, size, 14);
                case "fortnight" -> Country.fortnight(seed, people, size);
                case "province" -> Province.generate(seed, people, size);
                default -> Country.generate(seed, people, size);
            };
            trials.parallelStream().forEach(trial -> trial.run(traffic));
        }
        for (Trial trial : trials) {
            System.out.println(
                    trial.fileMillis / 1_000 + "/" + trial.leastStrength + "/" + trial.mostDoubt + ": " + trial + "\n  "
                            + trial.raised.stream()
                                    .filter(trials.getFirst().raised::contains)
                                    .count() + " of " + trial.raised.size()
                            + " alerts have exactly the members of one of the first way's");
            trial.raised.stream()
                    .filter(members -> !trials.getFirst().raised.contains(members))
                    .forEach(members -> System.out.println("  only here: " + trial.reasons.get(members) + members));
            trials.getFirst().raised.stream()
                    .filter(members -> !trial.raised.contains(members))
                    .forEach(members -> System.out.println(
                            "  only there: " + trials.getFirst().reasons.get(members) + members));
        }
    }

    Trial run(Traffic traffic) {
        List<Summary> unmatched = new ArrayList<>(alerts(traffic));
        unmatched.stream().filter(Summary::isListed).forEach(alert -> raised.add(alert.members()));
        unmatched.forEach(alert -> reasons.put(alert.members(), kindOf(alert, traffic) + ", " + alert.reason()));
        for (Traffic.Planted ring : traffic.rings) {
            var match = unmatched.stream()
                    .filter(alert -> matches(alert.members(), ring.members()))
                    .findFirst();
            match.ifPresent(unmatched::remove);
            outcomes.add(new Outcome(ring, match.isPresent()));
        }
        falseAlerts.addAll(unmatched);

        traffic.innocents.forEach(group -> innocentsByKind.merge(group.traits().getFirst(), 1, Integer::sum));
        unmatched.forEach(alert -> falseByKind.merge(kindOf(alert, traffic), 1, Integer::sum));
        return this;
    }

    /** Of the rings of five or more. */
    double recall() {
        return (double) count(outcome -> outcome.isFound && size(outcome) >= 5) / count(outcome -> size(outcome) >= 5);
    }

    double precision() {
        long found = count(Outcome::isFound);
        return (double) found / (found + falseAlerts.size());
    }

    @Override
    public String toString() {
        Map<String, List<Outcome>> groups = new TreeMap<>();
        for (Outcome outcome : outcomes) {
            int size = size(outcome);
            List<String> names = new ArrayList<>(size < 5 ? List.of() : outcome.ring.traits());
            names.add(size > 8 ? "of 9 or more" : "of " + size);
            names.forEach(
                    name -> groups.computeIfAbsent(name, _ -> new ArrayList<>()).add(outcome));
        }
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "recall %.1f%% of %d, precision %.1f%% (%d false), %s%n",
                100 * recall(),
                count(outcome -> size(outcome) >= 5),
                100 * precision(),
                falseAlerts.size(),
                reads));
        groups.forEach((name, some) -> text.append(
                "  " + name + " " + some.stream().filter(Outcome::isFound).count() + "/" + some.size() + ";"));
        Map<Integer, Integer> falseBySize = new TreeMap<>();
        falseAlerts.forEach(alert -> falseBySize.merge(alert.members().size(), 1, Integer::sum));
        return text + "\n  false alerts by size " + falseBySize + ", by kind " + falseByKind + " of " + innocentsByKind;
    }

    /** All that were raised, and so were sent to the webhook, also those that a larger one has taken in. */
    List<Summary> alerts(Traffic traffic) {
        List<StoredAlert> alerts = new ArrayList<>();
        for (Ring ring : replay(traffic)) {
            List<StoredAlert> related = alerts.stream()
                    .filter(alert -> Growth.belongsTo(ring, alert.summary()))
                    .toList();
            if (related.isEmpty()) {
                alerts.add(StoredAlert.raise(alerts.size() + 1, ring));
            } else {
                Growth.of(related, ring)
                        .forEach(alert -> alerts.set((int) alert.summary().id() - 1, alert));
            }
        }
        return alerts.stream()
                .map(StoredAlert::summary)
                .sorted(Comparator.comparingDouble(Summary::score).reversed())
                .toList();
    }

    private List<Ring> replay(Traffic traffic) {
        ReplayedGraph graph = new ReplayedGraph(traffic, fileMillis);
        graph.reads = reads;
        graph.leastStrength = leastStrength;
        if (traffic.end - Traffic.START > SlowRings.QUIET_MILLIS) {
            return replaySlowly(graph);
        }
        Detector detector = new Detector(graph, TUNING, TUNING.windowS, Supplier::get, mostDoubt);
        List<Ring> rings = new ArrayList<>();
        long lastCall = Traffic.START;
        for (long stamp = Traffic.START;
                graph.nextStamp() < Long.MAX_VALUE || stamp <= lastCall + 60_000;
                stamp += TUNING.stepMillis) {
            lastCall = graph.nextStamp() <= stamp ? stamp : lastCall;
            rings.addAll(
                    detector.scan(stamp - TUNING.stepMillis, stamp, stamp - TUNING.lookBackS * 1000L, Lists.EMPTY));
        }
        return rings;
    }

    /** Only the scans for slow rings, and far fewer of them than a cluster makes. */
    private static List<Ring> replaySlowly(ReplayedGraph graph) {
        SlowRings slow = new SlowRings(graph, TUNING, Supplier::get);
        List<Ring> rings = new ArrayList<>();
        for (long stamp = Traffic.START, idle = 0; idle < 4; stamp += SLOW_STEP_MILLIS) {
            rings.addAll(slow.scan(stamp - SLOW_STEP_MILLIS, stamp, Lists.EMPTY));
            idle += graph.nextStamp() == Long.MAX_VALUE ? 1 : 0;
        }
        return rings;
    }

    private static String kindOf(Summary alert, Traffic traffic) {
        Predicate<Traffic.Planted> hasMost = group ->
                2 * alert.members().stream().filter(group.members()::contains).count()
                        > alert.members().size();
        return traffic.rings.stream().anyMatch(hasMost)
                ? "fragment"
                : traffic.innocents.stream()
                        .filter(hasMost)
                        .map(group -> group.traits().getFirst())
                        .findFirst()
                        .orElse("other");
    }

    private static boolean matches(List<Long> alert, List<Long> ring) {
        long both = alert.stream().filter(ring::contains).count();
        return 2 * both >= alert.size() + ring.size() - both;
    }

    private long count(Predicate<Outcome> condition) {
        return outcomes.stream().filter(condition).count();
    }

    private static int size(Outcome outcome) {
        return outcome.ring.members().size();
    }
}
