package dev.tercet.checker;

import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Kind;
import dev.tercet.checker.Event.Question;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The promises about which T an answer may carry, and which errors may take its place. */
record WatermarkChecks(History history, List<Fault> faults, long clockErrorMs, Verdict verdict) {
    void run() {
        checkOrder(Promise.WATERMARK_NEVER_GOES_BACK, history.currentAnswers(), _ -> true);
        // All questions carry one token, so a node's default answers bind its local ones too.
        history.answers().stream()
                .filter(answer -> answer.current()
                        || (answer.reply().succeeded() && answer.question().local()))
                .collect(Collectors.groupingBy(answer -> answer.reply().node()))
                .values()
                .forEach(answers -> checkOrder(
                        Promise.LOCAL_WATERMARK_NEVER_GOES_BACK,
                        answers,
                        answer -> answer.question().local()));
        for (Answer answer : history.answers()) {
            if (answer.reply().succeeded()) {
                checkMoment(answer);
                checkFreeze(answer);
            } else {
                checkError(answer);
            }
        }
    }

    /** Each answer that is judged must be as new as all that had been received before it was asked for. */
    private void checkOrder(Promise promise, List<Answer> byReceipt, Predicate<Answer> isJudged) {
        NavigableMap<Long, Answer> newestBy = new TreeMap<>();
        for (Answer answer : byReceipt) {
            var before = newestBy.lowerEntry(answer.reply().sent() - clockErrorMs);
            if (before != null && isJudged.test(answer)) {
                verdict.check(
                        promise,
                        answer.watermark() >= before.getValue().watermark(),
                        () -> before.getValue().reply() + "; then " + answer.reply());
            }
            if (newestBy.isEmpty()
                    || answer.watermark() > newestBy.lastEntry().getValue().watermark()) {
                newestBy.merge(answer.reply().received(), answer, (_, newer) -> newer);
            }
        }
    }

    private void checkMoment(Answer answer) {
        Question question = answer.question();
        verdict.check(
                Promise.WATERMARK_IS_NEVER_IN_THE_FUTURE, answer.stalenessMs() >= -clockErrorMs, answer::toString);
        if (question.at() > 0) {
            verdict.check(Promise.ASKED_MOMENT_IS_HONOURED, answer.watermark() == question.at(), answer::toString);
        }
        if (question.minWatermark() > 0) {
            verdict.check(
                    Promise.ASKED_MOMENT_IS_HONOURED, answer.watermark() >= question.minWatermark(), answer::toString);
        }
        if (question.kind() == Kind.WATCH && question.resumedAfter() > 0) {
            verdict.check(
                    Promise.WATCH_HAS_NO_GAPS,
                    answer.reply().number("since") == question.resumedAfter()
                            && answer.watermark() > question.resumedAfter(),
                    answer::toString);
        }
    }

    private void checkFreeze(Answer answer) {
        for (Fault fault : faults) {
            if (fault.removesSites() && fault.spans(answer.reply())) {
                verdict.check(
                        Promise.WATERMARK_FREEZES_WITHOUT_A_SITE,
                        answer.watermark() <= fault.from() + Judge.STAMP_TOLERANCE_MS + clockErrorMs,
                        () -> answer.reply() + " during " + fault);
            }
        }
    }

    /**
     * Every question is valid, and about a moment that must still be kept, so only a 503 may stand in for an answer,
     * or the 429 of a question that costs too much just now. The cheapest questions never do.
     */
    private void checkError(Answer answer) {
        Reply reply = answer.reply();
        if (reply.status() <= 0) {
            verdict.add("unanswered: no connection or reply", 1);
            return;
        }
        String code = reply.text("code");
        verdict.add("unanswered: " + code, 1);
        verdict.check(
                reply.status() == 410 ? Promise.ASKED_MOMENT_IS_HONOURED : Promise.ERRORS_ARE_EXPLICIT,
                (reply.status() == 503 && !code.isEmpty())
                        || (reply.status() == 429
                                && code.equals("too_costly")
                                && reply.retryAfter() != null
                                && !isCheap(answer.question())),
                answer::toString);
        for (Fault fault : faults) {
            if (code.equals("site_unreachable")
                    && fault.removesSites()
                    && fault.spans(reply)
                    && !fault.targets().contains(reply.site())) {
                verdict.check(
                        Promise.ERRORS_ARE_EXPLICIT,
                        fault.targets().stream().anyMatch(reply.text("detail")::contains),
                        () -> "the missing site is not named during " + fault + ": " + reply);
            }
        }
    }

    private static boolean isCheap(Question question) {
        return switch (question.kind()) {
            case COUNT, WATCH -> question.numbers().isEmpty();
            case SUBSCRIBERS -> question.numbers().size() == 1 && question.at() == 0;
            case SURGES, TRIANGLES, CONTACTS -> false;
        };
    }
}
