package dev.tercet.http;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.LongToIntFunction;

/**
 * Joins single look-ups that arrive close together into one question. The protocol's tasks share one thread, so a
 * question for each of 20,000 look-ups a second would leave counting no time (journal/service-look-ups.md).
 *
 * <p>A question is asked only after all its look-ups have arrived, so its answer is as fresh as their own would be. Its
 * numbers are of one place, so that none waits for another's distant or failed nodes.
 */
final class SharedLookUps {
    /** Each place is asked at most a thousand times a second. */
    private static final long GATHER_NANOS = 1_000_000;

    private record Kind(int place, Moment moment) {}

    private record Question(List<Long> numbers, CompletableFuture<Answers.Subscribers> answer) {}

    private final LongToIntFunction placeOf;
    private final BiFunction<List<Long>, Moment, Answers.Subscribers> ask;
    private final Runnable waitForOthers;
    private final Map<Kind, Question> gathering = new HashMap<>();

    SharedLookUps(
            LongToIntFunction placeOf,
            BiFunction<List<Long>, Moment, Answers.Subscribers> ask,
            Runnable waitForOthers) {
        this.placeOf = placeOf;
        this.ask = ask;
        this.waitForOthers = waitForOthers;
    }

    static void pause() {
        LockSupport.parkNanos(GATHER_NANOS);
    }

    /** Empty if the caller must ask by itself, because it has to wait for T, or may not be the one who costs too much. */
    Optional<Answers.Subscribers> lookUp(long number, Moment moment) {
        Kind kind = new Kind(placeOf.applyAsInt(number), new Moment(moment.local(), 0, null, moment.timeoutMs()));
        Question question;
        int index;
        synchronized (gathering) {
            question = gathering.computeIfAbsent(kind, _ -> new Question(new ArrayList<>(), new CompletableFuture<>()));
            index = question.numbers.size();
            question.numbers.add(number);
            if (question.numbers.size() == Answers.MAX_SUBSCRIBERS) {
                gathering.remove(kind);
            }
        }
        if (index == 0) {
            var _ = question.answer.completeAsync(() -> askForAll(kind, question), Runnable::run);
        }
        return await(question)
                .filter(all -> all.watermark() >= moment.minWatermark())
                .map(all -> new Answers.Subscribers(
                        all.watermark(), List.of(all.subscribers().get(index))));
    }

    private Answers.Subscribers askForAll(Kind kind, Question question) {
        waitForOthers.run();
        synchronized (gathering) {
            gathering.remove(kind, question);
        }
        return ask.apply(question.numbers, kind.moment);
    }

    private static Optional<Answers.Subscribers> await(Question question) {
        try {
            return Optional.of(question.answer.join());
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof TercetException failure)) {
                throw e;
            } else if (failure.code() != ErrorCode.TOO_COSTLY) {
                throw failure;
            }
            return Optional.empty();
        }
    }
}
