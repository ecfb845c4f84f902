package dev.tercet.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Edges;
import dev.tercet.workload.History;
import dev.tercet.workload.Load;
import dev.tercet.workload.Report;
import dev.tercet.workload.Spec;
import dev.tercet.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures precision and recall of /v1/rings on a running cluster; journal/rings.md has the command. Beside the
 * workload's own rings, it plants small ones among subscribers whom it draws from the records already sent, so mostly
 * busy ones.
 */
final class RingTrial {
    private static final int WINDOW_S = 60;
    private static final int PLANT_EVERY_S = 5;
    private static final int ROWS = 20;
    private static final int MIN_SMALL = 5;
    private static final int MAX_SMALL = 8;

    /** @param stamp of a small ring's one batch; 0 for a ring of the workload */
    private record Planted(Set<Long> members, long stamp) {}

    private record Round(List<Answers.Ring> returned, List<Planted> expected) {}

    private final Load load;
    private final Workload workload;
    private final TercetClient client;
    private final Random random;
    private final List<Planted> planted = new ArrayList<>();
    private final List<Round> rounds = new ArrayList<>();
    private final IntSummaryStatistics answerMs = new IntSummaryStatistics();
    private final List<Long> contacts = new ArrayList<>();

    private RingTrial(Load load, TercetClient client) {
        this.load = load;
        this.workload = load.spec().workload();
        this.client = client;
        this.random = new Random(load.spec().seed());
    }

    /** Arguments: cluster folder, workload, records a second, seconds, the records that size the population, seed. */
    public static void main(String[] args) throws Exception {
        LocalCluster cluster = LocalCluster.open(Path.of(args[0]));
        long rate = Long.parseLong(args[2]);
        Spec spec = new Spec(
                Spec.Kind.valueOf(args[1].toUpperCase(Locale.ROOT)),
                Long.parseLong(args[5]),
                Spec.sitesOf(cluster.topology()),
                Long.parseLong(args[4]),
                0,
                rate,
                Spec.DEFAULT_NEW_SHARE,
                true,
                1);
        List<Integer> sites = IntStream.range(0, spec.sites().size()).boxed().toList();
        Load load = new Load(
                spec,
                sites,
                0,
                rate * Long.parseLong(args[3]),
                rate,
                System.currentTimeMillis() + 2_000,
                Duration.ofMinutes(1),
                Load.USUAL_PRODUCERS,
                1,
                false,
                false,
                Load.Pressure.USUAL);
        Path history = Files.createTempFile("ring-trial", History.SUFFIX);
        history.toFile().deleteOnExit();
        FutureTask<History> driving =
                new FutureTask<>(() -> load.drive(cluster.describe().connect(), history, _ -> {}));
        Thread.ofPlatform().daemon().start(driving);

        RingTrial trial = new RingTrial(load, cluster.client());
        trial.plantAndAsk();
        System.out.println("acknowledgements, ms: "
                + new Report(List.of(driving.get())).figures(0).ackMs());
        trial.report();
    }

    private void plantAndAsk() throws InterruptedException {
        workload.rings(0, load.untilRecord()).forEach(ring -> planted.add(new Planted(Set.copyOf(ring.members()), 0)));
        long step = PLANT_EVERY_S * load.recordsPerS();
        for (long sent = step; sent <= load.untilRecord(); sent += step) {
            Thread.sleep(Math.max(0, dueMs(sent) - System.currentTimeMillis()));
            plant(MIN_SMALL + (int) (sent / step % (MAX_SMALL - MIN_SMALL + 1)), sent);
            long askedMs = System.currentTimeMillis();
            Answers.Rings answer = client.rings(WINDOW_S, Answers.MAX_LIMIT, Moment.LATEST);
            answerMs.accept((int) (System.currentTimeMillis() - askedMs));
            rounds.add(new Round(answer.rings(), lyingIn(answer)));
        }
    }

    /** The workload's rings are of newcomers, so their contacts tell when the records really arrived. */
    private List<Planted> lyingIn(Answers.Rings answer) {
        List<Long> newcomers = planted.stream()
                .filter(ring -> ring.stamp == 0)
                .flatMap(ring -> ring.members.stream())
                .toList();
        Map<Long, Long> before = contactsAt(newcomers, answer.since());
        Map<Long, Long> after = contactsAt(newcomers, answer.watermark());
        return planted.stream()
                .filter(ring -> ring.stamp != 0
                        ? ring.stamp > answer.since() && ring.stamp <= answer.watermark()
                        : ring.members.stream()
                                .allMatch(member -> requireNonNull(before.get(member)) == 0
                                        && requireNonNull(after.get(member)) == ring.members.size() - 1))
                .toList();
    }

    private Map<Long, Long> contactsAt(List<Long> numbers, long stamp) {
        return client.subscribers(numbers, Moment.asOf(stamp)).subscribers().stream()
                .collect(Collectors.toMap(Answers.Subscriber::subscriber, Answers.Subscriber::contacts));
    }

    private void plant(int size, long sent) {
        List<Long> members =
                Stream.generate(() -> someone(sent)).distinct().limit(size).toList();
        client.subscribers(members, Moment.LATEST).subscribers().forEach(member -> contacts.add(member.contacts()));
        LongStream.Builder ends = LongStream.builder();
        members.forEach(a ->
                members.stream().filter(b -> b < a).forEach(b -> ends.add(a).add(b)));
        long stamp = client.save(null, 0, Edges.wrap(ends.build().toArray())).stamp();
        planted.add(new Planted(Set.copyOf(members), stamp));
    }

    private long someone(long sent) {
        int site = random.nextInt(load.sites().size());
        return workload.batch(site, random.nextLong(load.spec().partOf(site, sent)), 1)[random.nextInt(2)];
    }

    private long dueMs(long record) {
        return load.startMs() + record * 1000 / load.recordsPerS();
    }

    private void report() {
        Collections.sort(contacts);
        System.out.printf(
                "%d answers in %.0f ms on average, %d at most; small rings' members had a median of %d contacts, at most %d%n",
                rounds.size(),
                answerMs.getAverage(),
                answerMs.getMax(),
                contacts.get(contacts.size() / 2),
                contacts.getLast());
        for (int rows : List.of(ROWS, Answers.MAX_LIMIT)) {
            Map<String, IntSummaryStatistics> scores = new TreeMap<>();
            for (Round round : rounds) {
                score(
                        round,
                        rows,
                        (name, hit) -> scores.computeIfAbsent(name, _ -> new IntSummaryStatistics())
                                .accept(hit ? 1 : 0));
            }
            System.out.println("in the first " + rows + " rows:");
            scores.forEach((name, score) -> System.out.printf(
                    "  %-20s %3.0f%%  %d of %d%n", name, 100 * score.getAverage(), score.getSum(), score.getCount()));
        }
    }

    /**
     * Only exactly the planted members match. Pieces of a ring that lies partly outside the window count for nothing.
     */
    private void score(Round round, int rows, BiConsumer<String, Boolean> note) {
        List<Set<Long>> groups = round.returned.stream()
                .limit(rows)
                .map(ring -> Set.copyOf(ring.members()))
                .toList();
        for (Planted ring : round.expected) {
            note.accept(
                    ring.stamp == 0 ? "recall, workload's" : "recall, of " + ring.members.size(),
                    groups.contains(ring.members));
        }
        for (Set<Long> group : groups) {
            if (planted.stream().noneMatch(ring -> !round.expected.contains(ring) && ring.members.containsAll(group))) {
                note.accept("precision", planted.stream().anyMatch(ring -> ring.members.equals(group)));
            }
        }
    }
}
