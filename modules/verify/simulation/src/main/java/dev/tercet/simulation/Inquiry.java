package dev.tercet.simulation;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.fakes.Machine;
import dev.tercet.model.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Puts every kind of question, about every region, to nodes that must answer. */
final class Inquiry {
    static final String ANSWERS_WITHOUT_A_SITE = "answers everything while a site is away";

    private final Cluster cluster;
    private final Analysts analysts;
    private final String promise;
    private final List<Machine> machines;
    private final Moment moment;

    Inquiry(Cluster cluster, Analysts analysts, String promise, List<Machine> machines, Moment moment) {
        this.cluster = cluster;
        this.analysts = analysts;
        this.promise = promise;
        this.machines = machines;
        this.moment = moment;
    }

    void demandEverything() {
        cluster.runSideBySide(Stream.concat(analysts.oneOfEachKind().stream(), analysts.aboutEveryRegion().stream())
                .<Runnable>map(question -> () -> demand(question))
                .toList());
    }

    private void demand(Question question) {
        if (question instanceof Question.Triangles listing && Shapes.hasShortHistory(cluster.topology())) {
            cluster.retryUntilAnswered(promise, listing, () -> failureWithinHistory(listing));
            // A cramped tuning looks at so few neighbours for each page that even a large one may outlast the history.
            if (!cluster.scenario.cramped()) {
                demandAsItIs(new Question.Triangles(listing.number(), Answers.MAX_LIMIT));
            }
        } else {
            demandAsItIs(question);
        }
    }

    private void demandAsItIs(Question question) {
        cluster.retryUntilAnswered(promise, question, () -> ask(question).failure());
    }

    /** A walk through many pages may rightly get a 410, but only if T has moved on by the whole history meanwhile. */
    private Optional<String> failureWithinHistory(Question listing) {
        Cluster.Reply<Question.Result> before = ask(new Question.Count());
        Cluster.Reply<?> reply = ask(listing);
        if (reply.error() != ErrorCode.HISTORY_GONE || !before.isOk()) {
            return reply.failure();
        }
        Cluster.Reply<Question.Result> after = ask(new Question.Count());
        boolean hasExpired = after.isOk()
                && after.get().watermark() - before.get().watermark()
                        > 1_000L * cluster.topology().settings().historyS();
        return hasExpired ? Optional.empty() : reply.failure();
    }

    /** Each page of a listing may have to go to the farthest site and back, which no system could spare it. */
    private Cluster.Reply<Question.Result> ask(Question question) {
        Machine machine = cluster.pick(machines);
        double farthestMillis = IntStream.range(0, cluster.topology().sites().size())
                .mapToDouble(site -> cluster.topology().roundTripMs(machine.site(), site))
                .max()
                .orElseThrow();
        return analysts.ask(machine, question, moment, (long) farthestMillis);
    }
}
