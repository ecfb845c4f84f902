package dev.tercet.alerts;

import dev.tercet.platform.tuning.AlertTuning;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Runs the detector over made-up traffic, and scores its alerts. An alert is true, and its ring found, if at least half
 * of all the numbers in either are in both. A second alert about one ring counts as false.
 */
final class Trial {
    private static final AlertTuning TUNING = Tuning.SHIPPED.alerts();

    private record Outcome(Traffic.Planted ring, boolean isFound) {}

    private final List<Outcome> outcomes = new ArrayList<>();
    private final List<Summary> falseAlerts = new ArrayList<>();
    private long scans;
    private long contactsRead;

    /** The arguments are a generator (town or city), its people, its age in seconds, and the first and last seed. */
    public static void main(String[] arguments) {
        int people = Integer.parseInt(arguments[1]);
        int ageS = Integer.parseInt(arguments[2]);
        Trial trial = new Trial();
        LongStream.rangeClosed(Long.parseLong(arguments[3]), Long.parseLong(arguments[4]))
                .forEach(seed -> trial.run(
                        arguments[0].equals("town")
                                ? Town.generate(seed, people, ageS, 900)
                                : City.generate(seed, people, ageS, 900)));
        System.out.println(String.join(" ", arguments) + ": " + trial);
    }

    Trial run(Traffic traffic) {
        List<Summary> unmatched = new ArrayList<>(alerts(traffic));
        for (Traffic.Planted ring : traffic.rings) {
            var match = unmatched.stream()
                    .filter(alert -> matches(alert.members(), ring.members()))
                    .findFirst();
            match.ifPresent(unmatched::remove);
            outcomes.add(new Outcome(ring, match.isPresent()));
        }
        falseAlerts.addAll(unmatched);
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
                "recall %.1f%% of %d, precision %.1f%% (%d false), %d contacts read a scan%n",
                100 * recall(),
                count(outcome -> size(outcome) >= 5),
                100 * precision(),
                falseAlerts.size(),
                contactsRead / scans));
        groups.forEach((name, some) -> text.append(
                "  " + name + " " + some.stream().filter(Outcome::isFound).count() + "/" + some.size() + ";"));
        Map<Integer, Integer> falseBySize = new TreeMap<>();
        falseAlerts.forEach(alert -> falseBySize.merge(alert.members().size(), 1, Integer::sum));
        return text + "\n  false alerts by size " + falseBySize;
    }

    /** All that were raised, and so were sent to the webhook, also those that a larger one has taken in. */
    List<Summary> alerts(Traffic traffic) {
        ReplayedGraph graph = new ReplayedGraph(traffic);
        Detector detector = new Detector(graph, TUNING, Supplier::get);
        List<StoredAlert> alerts = new ArrayList<>();
        for (long stamp = Traffic.START; stamp <= traffic.end; stamp += TUNING.stepMillis, scans++) {
            long oldest = stamp - TUNING.lookBackS * 1000L;
            for (Ring ring : detector.scan(stamp, oldest, Lists.EMPTY, _ -> Set.of())) {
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
        }
        contactsRead += graph.contactsRead;
        return alerts.stream()
                .map(StoredAlert::summary)
                .sorted(Comparator.comparingDouble(Summary::score).reversed())
                .toList();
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
