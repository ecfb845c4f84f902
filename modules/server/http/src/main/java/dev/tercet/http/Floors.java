package dev.tercet.http;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * The newest default answer that each token has had from this node, below which it gets no local one. Local answers trail
 * default ones while a site catches up. If one floor served everybody, a single analyst could end all local answers there.
 * Nothing is saved, since a node's local answers begin at a T that it has read through the quorum. Thread-safe.
 */
final class Floors {
    private final int maxTokens;
    private final Map<String, Long> byToken = new HashMap<>();

    /** Of the tokens for which there was no more room. */
    private long common;

    Floors() {
        this(100_000);
    }

    Floors(int maxTokens) {
        this.maxTokens = maxTokens;
    }

    /** A local question waits for the floor as it would for {@code min_watermark}. One about a past moment has none. */
    <T extends Answers.Answer> T ask(Token token, Moment moment, Function<Moment, T> question) {
        if (moment.at() != null) {
            return question.apply(moment);
        }
        if (!moment.local()) {
            T answer = question.apply(moment);
            raise(token, answer.watermark());
            return answer;
        }
        long floor = of(token);
        try {
            return question.apply(new Moment(true, Math.max(floor, moment.minWatermark()), null, moment.timeoutMs()));
        } catch (TercetException e) {
            if (e.code() != ErrorCode.WATERMARK_BEHIND || floor <= moment.minWatermark()) {
                throw e;
            }
            throw new TercetException(
                    e.code(),
                    e.getMessage() + ", at which this token has had a default answer here; a program that needs local"
                            + " answers at all times should have a token of its own");
        }
    }

    synchronized long of(Token token) {
        return Math.max(common, byToken.getOrDefault(token.id(), 0L));
    }

    synchronized void raise(Token token, long watermark) {
        byToken.merge(token.id(), watermark, Math::max);
        if (byToken.size() > maxTokens) {
            common = byToken.values().stream().reduce(common, Math::max);
            byToken.clear();
        }
    }
}
