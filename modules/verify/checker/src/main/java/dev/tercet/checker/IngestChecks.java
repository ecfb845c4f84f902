package dev.tercet.checker;

import static java.util.Objects.requireNonNull;

import dev.tercet.checker.Event.Attempt;
import dev.tercet.checker.Event.Batch;
import dev.tercet.checker.Event.LookUp;
import dev.tercet.checker.Event.Purpose;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The promises about what producers are told. */
final class IngestChecks {
    private static final long RECEIPTS_KEPT_MS = 3_600_000;

    private final History history;
    private final List<Fault> faults;
    private final long clockErrorMs;
    private final Verdict verdict;
    private final Map<Batch, Long> stamps;
    private final Map<Batch, List<Attempt>> saves;

    IngestChecks(History history, List<Fault> faults, long clockErrorMs, Verdict verdict) {
        this.history = history;
        this.faults = faults;
        this.clockErrorMs = clockErrorMs;
        this.verdict = verdict;
        stamps = history.stamps();
        saves = history.attempts().stream()
                .filter(attempt -> attempt.purpose() == Purpose.SAVE)
                .collect(Collectors.groupingBy(Attempt::batch));
    }

    void run() {
        verdict.add(
                "records saved", stamps.keySet().stream().mapToLong(Batch::size).sum());
        verdict.add("batches saved", stamps.size());
        verdict.add("batches given up", saves.size() - stamps.size());
        for (Attempt attempt : history.attempts()) {
            if (attempt.acknowledged()) {
                checkAcknowledgement(attempt);
            } else {
                checkError(attempt);
            }
        }
        stamps.forEach(this::checkStamp);
        history.lookUps().forEach(this::checkLookUp);
        checkDoubtsAreSettled();
    }

    private void checkAcknowledgement(Attempt attempt) {
        Reply reply = attempt.reply();
        long stamp = reply.number("stamp");
        Supplier<String> seen = () -> attempt + "; first stamp " + stamps.get(attempt.batch());
        if (attempt.purpose() == Purpose.MALFORMED) {
            verdict.check(Promise.ERRORS_ARE_EXPLICIT, false, seen);
        } else if (attempt.purpose() == Purpose.REPEATS) {
            verdict.add("batches of repeats saved", 1);
        } else if (isRemembered(attempt.batch(), reply)) {
            verdict.check(
                    Promise.RESENDS_KEEP_THEIR_STAMP,
                    attempt.purpose() != Purpose.CONFLICT
                            && stamp == requireNonNull(stamps.get(attempt.batch()))
                            && reply.number("records") == attempt.batch().size(),
                    seen);
        }
    }

    private boolean isRemembered(Batch batch, Reply reply) {
        return reply.received() < requireNonNull(stamps.get(batch)) + RECEIPTS_KEPT_MS;
    }

    private void checkError(Attempt attempt) {
        Reply reply = attempt.reply();
        String code = reply.status() > 0 ? reply.text("code") : "no connection or reply";
        verdict.add((attempt.refused() ? "refused: " : "unknown: ") + code, 1);
        if (reply.status() <= 0) {
            return;
        }
        boolean explicit = switch (reply.status()) {
            case 400 -> attempt.purpose() == Purpose.MALFORMED && attempt.refused();
            case 409 -> attempt.purpose() == Purpose.CONFLICT && attempt.refused();
            case 429, 503 ->
                attempt.refused()
                        ? reply.retryAfter() != null
                        : reply.text("outcome").equals("unknown");
            default -> false;
        };
        verdict.check(Promise.ERRORS_ARE_EXPLICIT, explicit && !code.isEmpty(), attempt::toString);
    }

    /** Some attempt that was not refused must explain the stamp. One without a reply may be admitted much later. */
    private void checkStamp(Batch batch, long stamp) {
        long slackMs = Judge.STAMP_TOLERANCE_MS + clockErrorMs;
        List<Attempt> attempts = requireNonNull(saves.get(batch));
        List<Attempt> possible =
                attempts.stream().filter(attempt -> !attempt.refused()).toList();
        long known =
                possible.getLast().acknowledged() ? possible.getLast().reply().received() : Long.MAX_VALUE;
        verdict.check(
                Promise.STAMPS_ARE_TRUE_TIME,
                stamp >= possible.getFirst().reply().sent() - slackMs && stamp - slackMs <= known,
                () -> "stamp " + Instant.ofEpochMilli(stamp) + " after " + possible);
        for (Fault fault : faults) {
            boolean alone = (fault.kind() == Fault.Kind.CUT || fault.kind() == Fault.Kind.RETIRED)
                    && fault.targets().equals(List.of(batch.site()));
            if (alone && attempts.stream().anyMatch(attempt -> fault.spans(attempt.reply()))) {
                Attempt last = possible.getLast();
                verdict.check(
                        Promise.LONE_SITE_ACKNOWLEDGES_NOTHING,
                        !(last.acknowledged()
                                && possible.getFirst().reply().sent() > fault.from()
                                && fault.spans(last.reply())),
                        () -> last + " during " + fault);
            }
        }
    }

    private void checkLookUp(LookUp lookUp) {
        Reply reply = lookUp.reply();
        Long stamp = stamps.get(lookUp.batch());
        if (reply.status() != 200 && reply.status() != 404) {
            verdict.check(Promise.ERRORS_ARE_EXPLICIT, reply.status() <= 0 || reply.status() == 503, lookUp::toString);
        } else if (stamp == null) {
            verdict.check(Promise.REFUSED_BATCHES_NEVER_COUNT, reply.status() == 404, lookUp::toString);
        } else if (isRemembered(lookUp.batch(), reply)) {
            verdict.check(
                    Promise.LOOK_UPS_TELL_THE_TRUTH,
                    reply.succeeded() ? reply.number("stamp") == stamp : !wasSurelySaved(lookUp, stamp),
                    () -> lookUp + ", but its stamp is " + stamp);
        }
    }

    /** It had been acknowledged, or its site had been retired since its stamp, which makes every reply final. */
    private boolean wasSurelySaved(LookUp lookUp, long stamp) {
        long asked = lookUp.reply().sent();
        return requireNonNull(saves.get(lookUp.batch())).stream()
                        .anyMatch(attempt ->
                                attempt.acknowledged() && attempt.reply().received() <= asked)
                || faults.stream()
                        .anyMatch(fault -> fault.kind() == Fault.Kind.RETIRED
                                && fault.targets().contains(lookUp.batch().site())
                                && stamp < fault.from()
                                && fault.from() < asked);
    }

    private void checkDoubtsAreSettled() {
        Map<Batch, Long> lastAbsent = history.lookUps().stream()
                .filter(lookUp -> lookUp.reply().status() == 404)
                .collect(
                        Collectors.toMap(LookUp::batch, lookUp -> lookUp.reply().sent(), Math::max));
        for (Batch batch : history.doubted()) {
            long absent = lastAbsent.getOrDefault(batch, 0L);
            verdict.check(
                    Promise.LOOK_UPS_TELL_THE_TRUTH,
                    stamps.containsKey(batch)
                            || requireNonNull(saves.get(batch)).stream()
                                    .allMatch(attempt ->
                                            attempt.refused() || attempt.reply().received() <= absent),
                    () -> "nobody would say what became of " + batch);
        }
    }
}
