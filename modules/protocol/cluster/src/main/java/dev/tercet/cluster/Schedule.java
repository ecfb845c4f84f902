package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.tercet.model.Fading;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * From which epoch each of the {@link Rules} holds. No epoch beyond the horizon is computed, and new rules start just
 * beyond it. So every replica computes every epoch under the same rules, without being asked first.
 *
 * @param horizon the last epoch whose rules are settled
 * @param oldest the number of the oldest rules that may still be needed
 * @param starts the first epoch of those rules, and of each later one
 * @param fading it is settled up to the horizon too
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Schedule(long horizon, int oldest, List<Long> starts, Fading fading) {
    public static final Schedule FIRST = new Schedule(0, 0, List.of(0L));

    /** From this format on, fading may be delayed. */
    public static final int FADING_FORMAT = 10;

    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    public Schedule {
        fading = Objects.requireNonNullElse(fading, Fading.ON_TIME);
    }

    public Schedule(long horizon, int oldest, List<Long> starts) {
        this(horizon, oldest, starts, Fading.ON_TIME);
    }

    /** Without a delay, it is written as in format 9. */
    @JsonValue
    Iterator<Object> fields() {
        List<Object> all = List.of(horizon, oldest, starts, fading);
        return all.subList(0, all.size() - (fading.equals(Fading.ON_TIME) ? 1 : 0))
                .iterator();
    }

    public Schedule with(Fading other) {
        return new Schedule(horizon, oldest, starts, other);
    }

    /** The number of the newest rules that have been given an epoch. */
    public int newest() {
        return oldest + starts.size() - 1;
    }

    /** Empty beyond the horizon, and before the oldest rules. */
    public OptionalInt numberAt(long epoch) {
        int number = newest();
        while (number >= oldest && startOf(number) > epoch) {
            number--;
        }
        return number < oldest || epoch > horizon ? OptionalInt.empty() : OptionalInt.of(number);
    }

    public long startOf(int number) {
        return starts.get(number - oldest);
    }

    /** The last epoch that is known to have those rules. */
    public long endOf(int number) {
        return number == newest() ? horizon : startOf(number + 1) - 1;
    }

    /** Lets the next rules start at the first epoch that nobody can have computed. */
    public Schedule withNextRules() {
        return new Schedule(
                horizon + 1,
                oldest,
                Stream.concat(starts.stream(), Stream.of(horizon + 1)).toList(),
                fading);
    }

    public Schedule reaching(long epoch) {
        return new Schedule(Math.max(horizon, epoch), oldest, starts, fading);
    }

    /** Drops the rules that ended before the epoch. */
    public Schedule from(long epoch) {
        int kept = numberAt(Math.min(epoch, horizon)).orElse(oldest);
        return new Schedule(horizon, kept, List.copyOf(starts.subList(kept - oldest, starts.size())), fading);
    }
}
