package dev.tercet.simulation;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.fakes.Machine;
import dev.tercet.platform.Scope;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Asks every kind of question, in every way, at every node, and records the answers and the errors. */
final class Analysts {
    private static final int MAX_GAP_MILLIS = 400;
    private static final int PULSE_MILLIS = 1_000;
    private static final int RECENT_BATCHES = 20;

    private final Cluster cluster;
    private final Traffic traffic;
    private OptionalLong daysBegan = OptionalLong.empty();
    private OptionalLong upgradeSeenMillis = OptionalLong.empty();
    private final History history;
    private final Scope scope;

    Analysts(Cluster cluster, Traffic traffic, History history) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.history = history;
        this.scope = cluster.world.scope().child();
    }

    void start() {
        scope.spawn("analyst", () -> {
            while (true) {
                scope.spawn("question", () -> ask(cluster.pick(cluster.world.machines()), anyQuestion(), anyMoment()));
                cluster.sleep(cluster.random.nextLong(MAX_GAP_MILLIS));
            }
        });
        scope.spawn("pulse", this::watchCounts);
    }

    void stop() {
        scope.close();
    }

    /** Asks for the count at each site every second, so that the checkers of freshness do not depend on luck. */
    private void watchCounts() {
        for (int beat = 0; ; beat++) {
            Moment moment = beat % 3 == 0 ? new Moment(true, 0, null, Moment.DEFAULT_TIMEOUT_MS) : Moment.LATEST;
            for (int site = 0; site < cluster.sites(); site++) {
                List<Machine> running = cluster.world.machines(site).stream()
                        .filter(Machine::isRunning)
                        .toList();
                if (!running.isEmpty()) {
                    Machine machine = running.get(beat % running.size());
                    scope.spawn("question", () -> ask(machine, new Question.Count(), moment));
                }
            }
            cluster.sleep(PULSE_MILLIS);
        }
    }

    Cluster.Reply<Question.Result> ask(Machine machine, Question question, Moment moment) {
        return ask(machine, question, moment, 0);
    }

    /** @param pageMillis so much of the time that each full page of a listing took is not held against it */
    Cluster.Reply<Question.Result> ask(Machine machine, Question question, Moment moment, long pageMillis) {
        long askedMillis = cluster.now();
        long[] lastPageMillis = {askedMillis};
        long[] excusedMillis = {0};
        Consumer<Boolean> afterPage = isFull -> {
            excusedMillis[0] += isFull ? Math.min(pageMillis, cluster.now() - lastPageMillis[0]) : 0;
            lastPageMillis[0] = cluster.now();
        };
        Cluster.Reply<Question.Result> reply = cluster.ask(
                machine, engine -> question.ask(engine.answers(), moment, afterPage), () -> excusedMillis[0]);
        if (reply.isOk()) {
            history.answers.add(new History.Answer(
                    machine.name(), machine.site(), question, moment, askedMillis, cluster.now(), reply.get()));
        } else if (reply.error() != null) {
            history.failures.add(new History.Failure(
                    machine.name(), question, moment, askedMillis, cluster.now(), reply.error(), reply.detail()));
        }
        return reply;
    }

    List<Question> oneOfEachKind() {
        return IntStream.range(0, 9).mapToObj(this::question).toList();
    }

    /** The counts of the whole crowd, and a listing for someone in each region. */
    List<Question> aboutEveryRegion() {
        List<Long> crowd = traffic.crowd(Answers.MAX_SUBSCRIBERS);
        Map<Character, Question> listings = new TreeMap<>();
        crowd.forEach(
                number -> listings.put(number.toString().charAt(0), new Question.Triangles(number, Answers.MAX_LIMIT)));
        return Stream.concat(Stream.of(new Question.Subscribers(crowd)), listings.values().stream())
                .toList();
    }

    private Question anyQuestion() {
        return question(cluster.pick(List.of(0, 1, 1, 1, 1, 2, 3, 3, 4, 5, 6, 7, 8)));
    }

    private Question question(int kind) {
        int windowS = Math.min(
                cluster.pick(List.of(1, 5, 20, 60, 900)),
                cluster.topology().settings().historyS());
        return switch (kind) {
            case 0 -> new Question.Count();
            case 1 -> new Question.Subscribers(someNumbers(6));
            case 2 -> new Question.Triangles(traffic.anyNumber(), cluster.pick(List.of(7, 50, 1_000)));
            case 3 -> surges(windowS, cluster.pick(List.of(1, 5, 100)));
            case 4 -> new Question.Rings(windowS, 5);
            case 6 -> new Question.Days(traffic.anyNumber(), cluster.pick(List.of(1, 3, 30, 90)));
            case 7 -> new Question.Group(someNumbers(60), cluster.oneIn(3) ? null : anyPastDay());
            case 8 ->
                new Question.Near(
                        someNumbers(4), cluster.pick(List.of(1, 20, 1_000)), cluster.pick(List.of(3, 12, 40, 1_000)));
            default ->
                new Question.Past(
                        cluster.oneIn(2) ? Recount.EVERYONE : traffic.anyNumber(),
                        windowS,
                        2 + cluster.random.nextInt(5));
        };
    }

    private List<Long> someNumbers(int most) {
        return LongStream.generate(traffic::anyNumber)
                .limit(1 + cluster.random.nextInt(most))
                .boxed()
                .toList();
    }

    /** One that is among the last 90 at every T that the run can have had. */
    private LocalDate anyPastDay() {
        return LocalDate.ofEpochDay((cluster.now() - cluster.world.elapsedMillis()) / 86_400_000)
                .minusDays(cluster.pick(List.of(0, 1, 2, 7, 30)));
    }

    private Question surges(int windowS, int limit) {
        if (daysBegan.isEmpty() && cluster.world.document(ClusterRecord.KEY).bytes().length > 0) {
            daysBegan = cluster.record().daysBegin();
            if (cluster.record().daysFrom() != null) {
                upgradeSeenMillis = OptionalLong.of(cluster.now());
            }
        }
        return daysBegan.isPresent() && cluster.oneIn(3)
                ? new Question.DaySurges(
                        cluster.pick(List.of(1, 7, 30)), limit, daysBegan.getAsLong(), upgradeSeenMillis)
                : new Question.Surges(windowS, limit);
    }

    Moment anyMoment() {
        boolean local = cluster.oneIn(3);
        return switch (cluster.random.nextInt(4)) {
            case 0 -> new Moment(local, recentStamp(), null, Moment.DEFAULT_TIMEOUT_MS);
            case 1 ->
                new Moment(local, 0, cluster.now() - cluster.random.nextLong(1 + cluster.world.elapsedMillis()), 1_000);
            default -> new Moment(local, 0, null, Moment.DEFAULT_TIMEOUT_MS);
        };
    }

    private long recentStamp() {
        List<Batch> batches = history.batches;
        return batches.isEmpty()
                ? 0
                : batches.get(batches.size() - 1 - cluster.random.nextInt(Math.min(RECENT_BATCHES, batches.size())))
                        .acknowledgement()
                        .map(Batch.Attempt::stamp)
                        .orElse(0L);
    }
}
