package dev.tercet.simulation;

import dev.tercet.simulation.History.Span;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What must go on working during a fault. A cluster that never replied would pass every other checker. */
final class ServiceChecks {
    static final long FRESH_MILLIS = 15_000;

    private ServiceChecks() {}

    static Stream<String> freshThroughOneFault(History history) {
        return history.mildFaults.stream()
                .flatMap(span -> span.sites().stream()
                        .filter(site -> worstAgeMillis(history, span, site) > FRESH_MILLIS)
                        .map(site -> "T grew " + worstAgeMillis(history, span, site) + " ms old at site " + site
                                + " in " + span));
    }

    static long worstAgeMillis(History history) {
        return history.mildFaults.stream()
                .flatMapToLong(span -> span.sites().stream().mapToLong(site -> worstAgeMillis(history, span, site)))
                .max()
                .orElse(0);
    }

    /** The greatest age, during the span, of the newest T that the site's analysts had received. */
    private static long worstAgeMillis(History history, Span span, int site) {
        long best = 0;
        long worstAge = 0;
        for (History.Answer answer : history.answers) {
            if (answer.isDefault() && answer.site() == site && answer.receivedMillis() <= span.untilMillis()) {
                worstAge = answer.receivedMillis() > span.fromMillis()
                        ? Math.max(worstAge, answer.receivedMillis() - best)
                        : 0;
                best = Math.max(best, answer.watermark());
            }
        }
        return Math.max(worstAge, span.untilMillis() - best);
    }

    static Stream<String> ingestGoesOn(History history) {
        return history.mildFaults.stream()
                .flatMap(span -> span.sites().stream()
                        .flatMap(site ->
                                silence(span, "acknowledgement at site " + site, acknowledgements(history, site))));
    }

    /** Every site answers from what it knows. A majority also goes on acknowledging, and giving default answers. */
    static Stream<String> servesWhileCut(History history) {
        Stream<String> cutOff = history.cuts.stream()
                .flatMap(cut -> cut.sites().stream()
                        .flatMap(site -> silence(cut, "local answer at site " + site, answers(history, site, true))));
        Stream<String> others = history.majorities.stream()
                .flatMap(span -> span.sites().stream()
                        .flatMap(site -> Stream.concat(
                                silence(span, "default answer at site " + site, answers(history, site, false)),
                                silence(span, "acknowledgement at site " + site, acknowledgements(history, site)))));
        return Stream.concat(cutOff, others);
    }

    static LongStream acknowledgements(History history, int site) {
        return history.batches.stream()
                .filter(batch -> batch.site == site)
                .flatMap(batch -> batch.acknowledgement().stream())
                .mapToLong(Batch.Attempt::repliedMillis);
    }

    private static LongStream answers(History history, int site, boolean local) {
        return history.answers.stream()
                .filter(answer -> answer.site() == site && answer.moment().local() == local)
                .mapToLong(History.Answer::receivedMillis);
    }

    private static Stream<String> silence(Span span, String what, LongStream moments) {
        long last = span.fromMillis();
        for (long moment : LongStream.concat(
                        moments.filter(at -> span.covers(at, at)), LongStream.of(span.untilMillis()))
                .sorted()
                .toArray()) {
            if (moment - last > FRESH_MILLIS) {
                return Stream.of("no " + what + " from " + last + " to " + moment + " in " + span);
            }
            last = moment;
        }
        return Stream.empty();
    }
}
