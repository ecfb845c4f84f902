package dev.tercet.checker;

import static java.util.Objects.requireNonNull;

import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Attempt;
import dev.tercet.checker.Event.Purpose;
import dev.tercet.checker.Event.Run;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The promises about time: T stays fresh, and every site is served, except as far as a fault excuses it. */
final class LivenessChecks {
    private static final long FRESH_MS = 15_000;
    private static final long CATCH_UP_MS = 60_000;
    private static final long LONGEST_CATCH_UP_MS = 300_000;
    private static final long RETIREMENT_MS = 30_000;
    /** Answers that were under way when T became fresh again may still be stale. */
    private static final long SETTLE_MS = 5_000;

    private record Span(long from, long until) {}

    private final History history;
    private final List<Fault> faults;
    private final Verdict verdict;
    private final List<Answer> current;
    private final Map<Fault, Long> recovered = new HashMap<>();

    LivenessChecks(History history, List<Fault> faults, Verdict verdict) {
        this.history = history;
        this.faults = faults;
        this.verdict = verdict;
        current = history.currentAnswers();
    }

    void run() {
        long end = history.end();
        for (Fault fault : faults) {
            if (fault.until() <= end || fault.kind() != Fault.Kind.RETIRED) {
                checkRecovery(fault);
            } else {
                recovered.put(fault, end);
            }
        }
        checkFreshness();
        new ReplyChecks(history, faults, recovered, verdict).run();
        long sites = history.sites();
        for (Run run : history.runs()) {
            for (String site : run.sites()) {
                Predicate<Fault> absent = fault -> fault.stallsBriefly()
                        || fault.removesSites() && 2L * fault.targets().size() >= sites
                        || fault.silences(site);
                checkAcknowledgements(run, site, absent);
                checkAnswers(run, site, absent);
            }
        }
    }

    /** A cluster has recovered once T has passed the fault's end and is fresh. */
    private void checkRecovery(Fault fault) {
        long at = current.stream()
                .filter(answer -> answer.watermark() >= fault.until() && answer.stalenessMs() <= FRESH_MS)
                .mapToLong(answer -> answer.reply().received())
                .findFirst()
                .orElse(Long.MAX_VALUE / 2);
        recovered.put(fault, at);
        long limitMs = catchUpMs(fault);
        verdict.check(
                Promise.WATERMARK_CATCHES_UP,
                at - fault.until() <= limitMs,
                () -> "T was not fresh within %d ms of %s".formatted(limitMs, fault));
        String name = "#%d %s: ".formatted(faults.indexOf(fault) + 1, fault.label());
        verdict.add(name + "lasted, ms", fault.until() - fault.from());
        verdict.add(name + "then fresh after, ms", at == Long.MAX_VALUE / 2 ? -1 : at - fault.until());
        verdict.add(
                name + "longest staleness, ms",
                current.stream()
                        .filter(answer -> answer.reply().received() > fault.from()
                                && answer.reply().sent() < at)
                        .mapToLong(Answer::stalenessMs)
                        .max()
                        .orElse(0));
    }

    /** A site that returns gets a minute, and a tenth of the time for which it was away. */
    private long catchUpMs(Fault fault) {
        return switch (fault.kind()) {
            case LOST -> RETIREMENT_MS;
            case CUT, DOWN -> Math.min(LONGEST_CATCH_UP_MS, dueAfter(fault) - fault.until());
            case CLOCK, STARVED -> CATCH_UP_MS;
            default -> LONGEST_CATCH_UP_MS;
        };
    }

    /** Another outage that begins before then starts the count again. */
    private long dueAfter(Fault outage) {
        long due = outage.until() + CATCH_UP_MS + (outage.until() - outage.from()) / 10;
        return faults.stream()
                .filter(next -> next.removesSites() && next.from() > outage.from() && next.from() < due)
                .mapToLong(this::dueAfter)
                .reduce(due, Math::max);
    }

    private List<Span> excused(Predicate<Fault> excuses) {
        return faults.stream()
                .filter(excuses)
                .map(fault -> new Span(fault.from(), requireNonNull(recovered.get(fault)) + SETTLE_MS))
                .toList();
    }

    private void checkFreshness() {
        List<Span> excused = excused(fault -> fault.removesSites() || fault.stallsBriefly());
        List<Answer> judged = current.stream()
                .filter(answer -> excused.stream()
                        .noneMatch(span -> answer.reply().received() > span.from()
                                && answer.reply().sent() < span.until()))
                .toList();
        for (Answer answer : judged) {
            verdict.check(
                    Promise.WATERMARK_IS_FRESH,
                    answer.stalenessMs() <= FRESH_MS,
                    () -> answer.stalenessMs() + " ms stale: " + answer.reply());
        }
        long[] staleness =
                judged.stream().mapToLong(Answer::stalenessMs).sorted().toArray();
        if (staleness.length > 0) {
            verdict.add("median staleness, ms", staleness[staleness.length / 2]);
            verdict.add("longest staleness with all sites present, ms", staleness[staleness.length - 1]);
        }
    }

    /** Even and odd sequences go to different lanes, and one that works must not hide one that does not. */
    private void checkAcknowledgements(Run run, String site, Predicate<Fault> absent) {
        Span whole = new Span(run.from(), run.until());
        List<Span> excused = excused(absent.or(fault -> fault.kind() == Fault.Kind.FULL));
        long gapMs = 0;
        for (long parity : List.of(0L, 1L)) {
            Stream<Reply> replies = history.attempts().stream()
                    .filter(attempt -> attempt.purpose() == Purpose.SAVE && attempt.acknowledged())
                    .filter(attempt -> attempt.batch().sequence() % 2 == parity)
                    .map(Attempt::reply);
            gapMs = Math.max(gapMs, checkGaps(Promise.INGEST_GOES_ON, site, whole, replies, excused));
        }
        verdict.add("longest gap in acknowledgements at " + site + ", ms", gapMs);
        // Only reported, since it includes large uploads and any pause of the node itself. ReplyChecks judges the rest.
        verdict.add(
                "longest wait for a batch's reply at " + site + ", ms",
                history.attempts().stream()
                        .map(Attempt::reply)
                        .filter(reply -> reply.site().equals(site) && reply.status() > 0)
                        .mapToLong(reply -> reply.received() - reply.sent())
                        .max()
                        .orElse(0));
    }

    private void checkAnswers(Run run, String site, Predicate<Fault> absent) {
        Span whole = new Span(run.from(), run.until());
        long gapMs =
                checkGaps(Promise.ANSWERS_GO_ON, site, whole, current.stream().map(Answer::reply), excused(absent));
        verdict.add("longest gap in answers at " + site + ", ms", gapMs);
        for (Fault fault : faults) {
            if (fault.kind() == Fault.Kind.CUT && fault.targets().contains(site)) {
                Stream<Reply> local = history.answers().stream()
                        .filter(answer ->
                                answer.question().local() && answer.reply().succeeded())
                        .map(Answer::reply);
                List<Span> down = excused(other ->
                        other.kind() == Fault.Kind.DOWN && other.targets().contains(site));
                checkGaps(Promise.ANSWERS_GO_ON, site, new Span(fault.from(), fault.until()), local, down);
            }
        }
    }

    /** Returns the longest stretch of the span with neither a reply from the site nor an excuse. */
    private long checkGaps(Promise promise, String site, Span whole, Stream<Reply> replies, List<Span> excused) {
        List<Span> covered = new ArrayList<>(excused);
        replies.filter(reply -> reply.site().equals(site))
                .forEach(reply -> covered.add(new Span(reply.received(), reply.received())));
        covered.add(new Span(whole.until(), whole.until()));
        covered.sort(Comparator.comparingLong(Span::from));
        long longestMs = 0;
        long reached = whole.from();
        for (Span span : covered) {
            long since = reached;
            long gapMs = Math.min(span.from(), whole.until()) - since;
            if (gapMs > 0) {
                verdict.check(
                        promise,
                        gapMs <= FRESH_MS,
                        () -> "nothing at %s for %d ms from %s".formatted(site, gapMs, Instant.ofEpochMilli(since)));
            }
            longestMs = Math.max(longestMs, gapMs);
            reached = Math.max(reached, span.until());
        }
        return longestMs;
    }
}
