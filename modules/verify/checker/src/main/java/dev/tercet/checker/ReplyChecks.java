package dev.tercet.checker;

import static java.util.Objects.requireNonNull;

import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Attempt;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How many questions may fail, and how long a batch may wait, at nodes that no fault excuses.
 *
 * @param recovered when T was fresh again after each fault
 */
record ReplyChecks(History history, List<Fault> faults, Map<Fault, Long> recovered, Verdict verdict) {
    /** The others have noticed by then that a site is away. */
    private static final long NOTICE_MS = 15_000;

    /** A fault is noted only once it is surely in force. */
    private static final long BEFORE_MS = 5_000;

    /** A node may still be starting when T is fresh again. */
    private static final long AFTER_MS = 20_000;

    /** The promised 5 s begin once the node has read the batch. The rest is for the way there and back, and the recorder. */
    private static final long REPLY_MS = 5_000 + 2_500;

    /** A larger batch may take long to upload. */
    private static final int SMALL_BATCH = 10_000;

    void run() {
        faults.stream()
                .filter(fault -> fault.removesSites() && fault.targets().size() == 1 && history.sites() > 2)
                .forEach(this::checkAnswersWithoutASite);
        checkFewFail(Promise.EVERYTHING_IS_ANSWERED, "between faults", this::isBetweenFaults);
        checkFewFail(
                Promise.EVERYTHING_IS_ANSWERED,
                "at nodes that no fault touched",
                reply -> !isBetweenFaults(reply)
                        && !isNear(reply, fault -> fault.removesSites() || fault.mayStop(reply)));
        history.answers().stream()
                .map(Answer::reply)
                .filter(reply -> reply.status() == 503 && isBetweenFaults(reply))
                .forEach(reply -> verdict.check(
                        Promise.ERRORS_ARE_EXPLICIT,
                        !reply.text("code").equals("site_unreachable"),
                        () -> "no site was away: " + reply));
        history.attempts().forEach(this::checkWait);
    }

    private void checkAnswersWithoutASite(Fault fault) {
        checkFewFail(
                Promise.EVERYTHING_IS_ANSWERED_WITHOUT_A_SITE,
                "during " + fault.label(),
                reply -> fault.spans(reply)
                        && reply.sent() > fault.from() + NOTICE_MS
                        && faults.stream().noneMatch(any -> any.silences(reply.site()) && any.spans(reply)));
    }

    /** A busy node may time out now and then, but far less often than a question is about any one of the sites. */
    private void checkFewFail(Promise promise, String when, Predicate<Reply> isJudged) {
        Map<Event.Kind, List<Reply>> byKind = history.answers().stream()
                .filter(answer -> isJudged.test(answer.reply())
                        && answer.question().kind() != Event.Kind.WATCH
                        && answer.question().minWatermark() == 0)
                .collect(Collectors.groupingBy(
                        answer -> answer.question().kind(), Collectors.mapping(Answer::reply, Collectors.toList())));
        byKind.forEach((kind, replies) -> {
            List<Reply> failed =
                    replies.stream().filter(reply -> !reply.succeeded()).toList();
            if (!failed.isEmpty()) {
                verdict.add("failed of %d questions for %s %s".formatted(replies.size(), kind, when), failed.size());
            }
            verdict.check(
                    promise,
                    failed.size() <= 1 + replies.size() / 20,
                    () -> "%d of %d questions for %s failed %s, such as %s"
                            .formatted(failed.size(), replies.size(), kind, when, failed.getFirst()));
        });
    }

    /** A batch that gets no reply counts with the time for which it was awaited. In a flood, uploads wait for each other. */
    private void checkWait(Attempt attempt) {
        Reply reply = attempt.reply();
        if (attempt.batch().size() < SMALL_BATCH
                && reply.status() != Reply.NOT_SENT
                && !isNear(reply, fault -> fault.kind() == Fault.Kind.OVERLOAD || fault.mayStop(reply))) {
            verdict.check(Promise.REPLIES_IN_TIME, reply.received() - reply.sent() <= REPLY_MS, attempt::toString);
            verdict.raise("longest wait for a small batch at a running node, ms", reply.received() - reply.sent());
        }
    }

    private boolean isBetweenFaults(Reply reply) {
        return !isNear(reply, _ -> true);
    }

    /** A fault that was in force at the end of the run may never have been undone. */
    private boolean isNear(Reply reply, Predicate<Fault> which) {
        return faults.stream().filter(which).anyMatch(fault -> {
            long until = requireNonNull(recovered.get(fault)) + AFTER_MS;
            return reply.received() > fault.from() - BEFORE_MS && (reply.sent() < until || until > history.end());
        });
    }
}
