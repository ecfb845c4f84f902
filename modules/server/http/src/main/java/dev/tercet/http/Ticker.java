package dev.tercet.http;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Polls T on behalf of all of a node's watchers, so that they cost one question between them. It rests while there are none. */
final class Ticker implements AutoCloseable {
    private static final long WAIT_MS = 1_000;
    private static final long RETRY_MS = 200;

    /** @param local the quorum could not be asked, so this is what the site knows */
    record Reading<T>(T answer, boolean local) {}

    private final Answers answers;
    private final boolean isForLocalWatchers;
    private final Thread poller;
    private Reading<Answers.Count> latest = new Reading<>(new Answers.Count(-1, 0, 0), false);
    private int waiting;

    /** @param isForLocalWatchers whether it must never be ahead of this node's local answers */
    Ticker(Answers answers, boolean isForLocalWatchers) {
        this.answers = answers;
        this.isForLocalWatchers = isForLocalWatchers;
        this.poller = Thread.ofPlatform().daemon().name("ticker").start(this::poll);
    }

    /** Asks at the given moment, and falls back to {@code consistency=local} if the node says 503. */
    static <T> Reading<T> read(Function<Moment, T> question, Moment moment) {
        try {
            return new Reading<>(question.apply(moment), moment.local());
        } catch (TercetException e) {
            if (moment.local() || e.code().httpStatus() != 503 || e.code() == ErrorCode.WATERMARK_BEHIND) {
                throw e;
            }
            return new Reading<>(
                    question.apply(new Moment(true, moment.minWatermark(), moment.at(), moment.timeoutMs())), true);
        }
    }

    /** Waits for a count at a watermark after the stamp. Returns null if the time runs out. */
    synchronized @Nullable Reading<Answers.Count> after(long stamp, long timeoutMs) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        if (waiting++ == 0) {
            notifyAll();
        }
        try {
            while (latest.answer().watermark() <= stamp) {
                long leftNanos = deadlineNanos - System.nanoTime();
                if (leftNanos <= 0) {
                    return null;
                }
                TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
            }
            return latest;
        } finally {
            waiting--;
        }
    }

    @Override
    public void close() {
        poller.interrupt();
    }

    private void poll() {
        try {
            while (true) {
                Moment next = new Moment(false, awaitWatchers() + 1, null, WAIT_MS);
                try {
                    Reading<Answers.Count> count = read(answers::count, next);
                    publish(isForLocalWatchers && !count.local() ? asLocal(count.answer(), next) : count);
                } catch (RuntimeException e) {
                    // Watchers notice the silence, and say what holds T back.
                    Thread.sleep(RETRY_MS);
                }
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    /** A local answer that has reached the confirmed T is as good as a default one. */
    private Reading<Answers.Count> asLocal(Answers.Count confirmed, Moment next) {
        Answers.Count here = answers.count(new Moment(true, next.minWatermark(), null, next.timeoutMs()));
        return new Reading<>(here, here.watermark() < confirmed.watermark());
    }

    private synchronized long awaitWatchers() throws InterruptedException {
        while (waiting == 0) {
            wait();
        }
        return latest.answer().watermark();
    }

    private synchronized void publish(Reading<Answers.Count> count) {
        latest = count;
        notifyAll();
    }
}
