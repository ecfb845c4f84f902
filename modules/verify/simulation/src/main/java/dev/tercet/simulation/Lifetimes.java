package dev.tercet.simulation;

import dev.tercet.graph.Sharding;
import dev.tercet.model.Erasure;
import dev.tercet.model.RetentionPolicy.Pace;
import dev.tercet.model.Settings;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** When each edge is in the graph, by the rules in docs/dev/recounting.md. It shares only the hash of keys with the cluster. */
final class Lifetimes {
    static final long NEVER = Long.MAX_VALUE;

    /** From one stamp, up to but not including another. */
    record Life(long from, long until) {
        boolean covers(long stamp) {
            return from <= stamp && stamp < until;
        }
    }

    /**
     * What the cluster publishes.
     *
     * @param eras by their first epochs
     */
    record Published(Settings settings, long seed, NavigableMap<Long, Setting> eras) {}

    record Setting(long seconds, @Nullable Pace pace, boolean staggered, long resumes) {}

    private record Order(long epoch, int steps) {}

    private final Published published;
    private final long epochMs;
    private final Map<Long, List<Order>> erasures = new TreeMap<>();

    Lifetimes(Published published) {
        this.published = published;
        this.epochMs = published.settings.epochMs();
    }

    void add(Erasure erasure, long stamp) {
        erasures.computeIfAbsent(erasure.number(), _ -> new ArrayList<>())
                .add(new Order(stamp / epochMs, erasure.steps()));
    }

    /** An edge that is seen in the epoch in which it leaves begins a new life. */
    List<Life> of(long low, long high, SortedSet<Long> stamps) {
        List<Life> lives = new ArrayList<>();
        for (long stamp : stamps) {
            long epoch = stamp / epochMs;
            if (!drops(low, high, stamp)) {
                long end = Math.min(
                        expiry(low, high, epoch), Math.min(erasure(low, high, epoch), erasure(high, low, epoch)));
                long from = !lives.isEmpty() && lives.getLast().covers(stamp) ? lives.removeLast().from : stamp;
                lives.add(new Life(from, end == NEVER ? NEVER : end * epochMs));
            }
        }
        return lives;
    }

    /** The stamp at which the number's latest erasure by this stamp was done, or 0. */
    long erasedBy(long number, long stamp) {
        return erasures.getOrDefault(number, List.of()).stream()
                .mapToLong(order -> epochMs * (order.epoch + (order.steps - 1) * Math.max(1, 500 / epochMs)))
                .filter(done -> done <= stamp)
                .max()
                .orElse(0);
    }

    /** The stamp of the number's latest erasure before this stamp, or 0. */
    long erasureBefore(long number, long stamp) {
        return erasures.getOrDefault(number, List.of()).stream()
                .mapToLong(order -> epochMs * order.epoch)
                .filter(begun -> begun < stamp)
                .max()
                .orElse(0);
    }

    /** Whether a record shares its epoch with an erasure of either end. */
    boolean drops(long low, long high, long stamp) {
        return isErasedAt(low, stamp / epochMs) || isErasedAt(high, stamp / epochMs);
    }

    private boolean isErasedAt(long number, long epoch) {
        return erasures.getOrDefault(number, List.of()).stream().anyMatch(order -> order.epoch == epoch);
    }

    private long erasure(long number, long contact, long seen) {
        long fraction = contact * 0x9e3779b97f4a7c15L >>> 32;
        return erasures.getOrDefault(number, List.of()).stream()
                .filter(order -> order.epoch > seen)
                .mapToLong(order -> order.epoch + (fraction * order.steps >>> 32) * Math.max(1, 500 / epochMs))
                .min()
                .orElse(NEVER);
    }

    private long expiry(long low, long high, long epoch) {
        long seen = epoch;
        boolean wasOff = false;
        boolean staggered = false;
        for (Long from = published.eras.floorKey(epoch); from != null; from = published.eras.higherKey(from)) {
            Long next = published.eras.higherKey(from);
            Setting setting = Objects.requireNonNull(published.eras.get(from));
            long seconds = setting.seconds;
            if (seconds > 0) {
                seen = wasOff ? from - 1 : seen;
                staggered = wasOff || from <= epoch ? setting.staggered : staggered;
                long window = 1_000 * seconds / epochMs;
                long earliest = Math.max(Math.max(from, setting.resumes), seen + window + 1);
                long visit = firstVisit(low, high, setting, staggered, earliest);
                if (next == null || visit < next) {
                    return visit;
                }
                seen = from <= epoch ? Math.min(visit - window - 1, next - 1) : seen;
            }
            wasOff = seconds == 0;
        }
        return NEVER;
    }

    private long firstVisit(long low, long high, Setting setting, boolean staggered, long earliest) {
        Pace pace = setting.pace;
        long beat = Math.max(1, 500 / epochMs);
        long slackMs = Math.max(1_000 * setting.seconds / 30, 20_000);
        long laps = pace != null ? pace.laps() : Math.clamp(slackMs / 60_000, 1, 32);
        long stride = pace != null ? beat : Math.max(beat, Math.ceilDiv(slackMs / epochMs, 32_768));
        long steps = pace != null ? pace.steps() : slackMs / epochMs / stride / laps;
        long cells = staggered ? steps * laps : steps;
        long gap = staggered ? Math.min(steps, Math.ceilDiv(10_000, stride * epochMs)) : steps;
        Sharding keys = new Sharding(published.seed, 1);
        long cell = BigInteger.valueOf(keys.key(low))
                        .multiply(BigInteger.valueOf(published.settings.parts() * cells))
                        .shiftRight(50)
                        .longValueExact()
                % cells;
        long phase = (keys.key(high) % laps * gap + cell) * stride;
        return earliest + Math.floorMod(phase - earliest, laps * steps * stride);
    }
}
