package dev.tercet.workload;

import dev.tercet.api.Privacy;
import dev.tercet.model.RetentionPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** When edges leave, worked out from docs/dev/recounting.md and from what the cluster has published, with none of its code. */
final class Departures {
    static final long NEVER = Long.MAX_VALUE;

    private static final long FIFTY_BITS = (1L << 50) - 1;

    /** One setting of retention, in epochs. Its window is 0 while retention is off. */
    private record Era(
            long from,
            long through,
            long window,
            long stride,
            long steps,
            long laps,
            boolean staggered,
            long resumes) {}

    private final long epochMs;
    private final long beat;
    private final long parts;
    private final long seed;
    private final List<Era> eras = new ArrayList<>();
    private final Map<Long, List<Privacy.Order>> erasures = new HashMap<>();

    /** @param subscribers all that are in the records, since the list of erasures has only fingerprints */
    Departures(History.Forgetting published, LongStream subscribers) {
        Privacy.Retention retention = published.retention();
        epochMs = retention.epochMs();
        beat = Math.max(1, 500 / epochMs);
        parts = retention.parts();
        seed = Long.parseLong(retention.seed());
        List<RetentionPolicy.Era> settings = retention.eras();
        for (int i = 0; i < settings.size(); i++) {
            eras.add(era(
                    settings.get(i),
                    i + 1 < settings.size() ? settings.get(i + 1).from() - 1 : NEVER));
        }
        Map<String, List<Privacy.Order>> byFingerprint = new HashMap<>();
        published
                .erasures()
                .forEach(order -> order.fingerprints()
                        .forEach(one -> byFingerprint
                                .computeIfAbsent(one, _ -> new ArrayList<>())
                                .add(order)));
        if (!byFingerprint.isEmpty()) {
            subscribers.forEach(number -> erasures.compute(
                    number, (_, _) -> byFingerprint.get(Privacy.fingerprint(published.salt(), number))));
        }
    }

    /** A record counts unless it has the very stamp of an erasure of either end. */
    boolean counts(long a, long b, long stamp) {
        return erasures.isEmpty() || !isErasedAt(a, stamp) && !isErasedAt(b, stamp);
    }

    /** The first stamp without the edge, if this is its last record's. */
    long end(long a, long b, long stamp) {
        long expiry = expiry(Math.min(a, b), Math.max(a, b), stamp / epochMs);
        return erasures.isEmpty() ? expiry : Math.min(expiry, endByErasure(a, b, stamp));
    }

    /** The same, were it not for retention. */
    long endByErasure(long a, long b, long stamp) {
        return Math.min(erasure(a, b, stamp), erasure(b, a, stamp));
    }

    /** The stamp after which a subscriber's closings count in a surge: the window's start, unless it was erased since. */
    long surgeStart(long number, long since, long watermark) {
        return erasures.getOrDefault(number, List.of()).stream()
                .filter(order -> order.done() <= watermark)
                .mapToLong(order -> order.done() - 1)
                .reduce(since, Math::max);
    }

    /** The first stamp without an edge that was already overdue when the cluster was founded on it, and has had no record since. */
    long endOfOverdue(long a, long b) {
        if (eras.isEmpty()) {
            return NEVER;
        }
        Era first = eras.getFirst();
        return expiry(Math.min(a, b), Math.max(a, b), first.from, first.from - 1 - first.window);
    }

    private boolean isErasedAt(long number, long stamp) {
        return erasures.getOrDefault(number, List.of()).stream().anyMatch(order -> order.stamp() == stamp);
    }

    private long erasure(long number, long contact, long stamp) {
        long first = NEVER;
        for (Privacy.Order order : erasures.getOrDefault(number, List.of())) {
            if (order.stamp() > stamp) {
                long steps = (order.done() - order.stamp()) / (beat * epochMs) + 1;
                long step = (contact * 0x9e3779b97f4a7c15L >>> 32) * steps >>> 32;
                first = Math.min(first, order.stamp() + step * beat * epochMs);
            }
        }
        return first;
    }

    private long expiry(long smaller, long larger, long epoch) {
        return expiry(smaller, larger, epoch, eras.isEmpty() ? epoch : Math.max(epoch, eras.getFirst().from - 1));
    }

    /** @param epoch in which the edge got its age */
    private long expiry(long smaller, long larger, long epoch, long lastSeen) {
        long seen = lastSeen;
        Era aged = null;
        for (Era era : eras) {
            if (era.through < epoch) {
                continue;
            }
            if (era.window == 0) {
                seen = era.through;
                aged = null;
                continue;
            }
            aged = aged == null ? era : aged;
            long earliest = Math.max(Math.max(era.from, era.resumes), seen + era.window + 1);
            long visit = earliest
                    + Math.floorMod(
                            phase(era, aged.staggered, smaller, larger) - earliest, era.laps * era.steps * era.stride);
            if (visit <= era.through) {
                return visit * epochMs;
            }
            if (epoch >= era.from) {
                seen = Math.min(era.through, visit - era.window - 1);
            }
        }
        return NEVER;
    }

    private long phase(Era era, boolean staggered, long smaller, long larger) {
        long cells = staggered ? era.steps * era.laps : era.steps;
        long gap = staggered ? Math.min(era.steps, Math.ceilDiv(10_000, era.stride * epochMs)) : era.steps;
        long cell = Math.unsignedMultiplyHigh(key(smaller) << 14, parts * cells) % cells;
        return (cell + key(larger) % era.laps * gap) * era.stride;
    }

    private Era era(RetentionPolicy.Era setting, long through) {
        RetentionPolicy.Pace pace = setting.pace();
        long slackMs = Math.max(1_000 * setting.seconds() / 30, 20_000);
        long laps = pace != null ? pace.laps() : Math.clamp(slackMs / 60_000, 1, 32);
        long stride = pace != null ? beat : Math.max(beat, Math.ceilDiv(slackMs / epochMs, 32_768));
        return new Era(
                setting.from(),
                through,
                1_000 * setting.seconds() / epochMs,
                stride,
                pace != null ? pace.steps() : slackMs / epochMs / stride / laps,
                laps,
                setting.staggered(),
                setting.resumes());
    }

    private long key(long number) {
        return fold((fold((number ^ seed) * 0xbf58476d1ce4e5b9L) ^ seed >>> 14) * 0x94d049bb133111ebL);
    }

    private static long fold(long bits) {
        return bits & FIFTY_BITS ^ (bits & FIFTY_BITS) >>> 25;
    }
}
