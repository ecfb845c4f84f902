package dev.tercet.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How long edges stay. An edge's age is stored in the terms of the setting under which it was last seen, so earlier
 * settings are kept for as long as such an edge may be left.
 *
 * @param eras oldest first, each ending where the next begins. There are none if retention has never been on.
 */
public record RetentionPolicy(List<Era> eras) {
    public static final RetentionPolicy NONE = new RetentionPolicy(List.of());

    /** Ten years. */
    public static final long MAX_SECONDS = 3_653L * 86_400;

    /** An age is one byte, which has room for this many settings. */
    public static final int SLOTS = 7;

    /** From this format on, new eras are staggered, and may put their visits off. */
    public static final int STAGGERED_FORMAT = 11;

    private static final long NOT_YET_KNOWN = -1;

    /**
     * @param seconds how long an edge stays after its last record, or 0 for ever
     * @param from the first epoch
     * @param slot tells this era's ages from those of the others
     * @param pace null unless too many edges were due for the window's own timetable. While retention is off, it is that
     *     of the one sweep which clears all ages.
     * @param staggered whether the edges that are last seen in this era have staggered laps, also in later eras
     * @param resumes if not 0, no edge leaves before this epoch, so that T can leap over a stop
     */
    public record Era(
            long seconds,
            long from,
            int slot,
            @Nullable Pace pace,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean staggered,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long resumes) {
        public Era(long seconds, long from, int slot, @Nullable Pace pace) {
            this(seconds, from, slot, pace, false, 0);
        }

        public Sweep sweep(Settings settings) {
            Sweep usual = Sweep.of(seconds, settings);
            Sweep plain = pace == null
                    ? new Sweep(usual.window(), usual.stride(), usual.steps(), usual.laps(), 0, resumes)
                    : new Sweep(usual.window(), settings.stepEpochs(), pace.steps, pace.laps, 0, resumes);
            return staggered ? plain.staggered(settings) : plain;
        }

        /** The first epoch that may visit an edge. */
        public long sweptFrom() {
            return Math.max(from, resumes);
        }
    }

    /** Takes the place of a window's own {@link Sweep}, whose period it never shortens. */
    public record Pace(int steps, int laps) {}

    /** For a new cluster. Edges that it starts with count as last seen just before the epoch. */
    public static RetentionPolicy first(long seconds, long from) {
        return seconds == 0 ? NONE : new RetentionPolicy(List.of(new Era(seconds, from, 0, null, true, 0)));
    }

    public long seconds() {
        return eras.isEmpty() ? 0 : eras.getLast().seconds;
    }

    /** Whether the newest era starts with the rules that carry it, and has yet to be told that epoch. */
    public boolean lacksStart() {
        return !eras.isEmpty() && eras.getLast().from == NOT_YET_KNOWN;
    }

    public RetentionPolicy startingAt(long epoch) {
        return withNewEra(era -> new Era(era.seconds, epoch, era.slot, era.pace, era.staggered, era.resumes));
    }

    public RetentionPolicy staggered() {
        return withNewEra(era -> new Era(era.seconds, era.from, era.slot, era.pace, era.seconds > 0, era.resumes));
    }

    public RetentionPolicy resumingAt(long epoch) {
        return withNewEra(era -> new Era(era.seconds, era.from, era.slot, era.pace, era.staggered, epoch));
    }

    /** Changes the newest era, but only while it {@link #lacksStart}. */
    private RetentionPolicy withNewEra(UnaryOperator<Era> change) {
        if (!lacksStart()) {
            return this;
        }
        List<Era> all = new ArrayList<>(eras);
        all.add(change.apply(all.removeLast()));
        return new RetentionPolicy(List.copyOf(all));
    }

    /**
     * Adds an era that still {@link #lacksStart}, and drops those whose edges have all left or been seen again.
     *
     * @param watermark T, as an epoch
     * @throws TercetException CONFLICT if there have been too many changes lately
     */
    public RetentionPolicy changedTo(long seconds, @Nullable Pace pace, long watermark, Settings settings) {
        List<Era> kept = new ArrayList<>(eras.subList(firstNeeded(watermark, settings), eras.size()));
        // No slot becomes free while retention is off, so this keeps one for turning it on again.
        kept.add(new Era(seconds, NOT_YET_KNOWN, freeSlot(kept), pace));
        return new RetentionPolicy(List.copyOf(kept));
    }

    /**
     * Turns retention off although no slot is free. It can then be on again only after a {@link #clearing}, because the
     * ages that are left would be taken for those of the new era.
     */
    public RetentionPolicy turnedOffWithoutASlot() {
        List<Era> all = new ArrayList<>(eras);
        // Nothing is given an age in this era, so its slot is never read.
        all.add(new Era(0, NOT_YET_KNOWN, 0, null));
        return new RetentionPolicy(List.copyOf(all));
    }

    /** Whether it has been {@link #turnedOffWithoutASlot}. */
    public boolean wasTurnedOffWithoutASlot() {
        return seconds() == 0 && eras.stream().filter(era -> era.seconds > 0).count() >= SLOTS;
    }

    /** Adds an era in which retention stays off, and every edge loses its age. That frees all slots. */
    public RetentionPolicy clearing(Pace pace) {
        List<Era> all = new ArrayList<>(eras);
        all.add(new Era(0, NOT_YET_KNOWN, 0, pace));
        return new RetentionPolicy(List.copyOf(all));
    }

    public boolean clearsAges() {
        return seconds() == 0 && !eras.isEmpty() && eras.getLast().pace != null;
    }

    /** The epoch after which no age is left, if it {@link #clearsAges}. */
    public long clearedAfter(Settings settings) {
        return eras.getLast().from + eras.getLast().sweep(settings).period();
    }

    /**
     * Adds an era with the same window. Nobody has asked for it, so those who recount may not have noted the earlier
     * ones. They are therefore dropped only to make room.
     */
    public RetentionPolicy pacedAt(@Nullable Pace pace, long watermark, Settings settings) {
        int first = Math.min(firstNeeded(watermark, settings), Math.max(0, eras.size() + 1 - SLOTS));
        List<Era> kept = new ArrayList<>(eras.subList(first, eras.size()));
        kept.add(new Era(seconds(), NOT_YET_KNOWN, freeSlot(kept), pace));
        return new RetentionPolicy(List.copyOf(kept));
    }

    /** How many more eras there is room for. */
    public long freeSlots(long watermark, Settings settings) {
        return SLOTS
                - eras.stream()
                        .skip(firstNeeded(watermark, settings))
                        .filter(era -> era.seconds > 0)
                        .count();
    }

    /** The first era since which retention has been on without a break. Older ages say nothing, since repeats went unnoticed. */
    public int unbrokenFrom() {
        int first = eras.size();
        while (first > 0 && eras.get(first - 1).seconds > 0) {
            first--;
        }
        return first;
    }

    private int firstNeeded(long watermark, Settings settings) {
        if (seconds() == 0) {
            return clearsAges() && !lacksStart() && watermark > clearedAfter(settings) ? eras.size() - 1 : 0;
        }
        Sweep sweep = eras.getLast().sweep(settings);
        int first = 0;
        for (int next = Math.max(1, unbrokenFrom()); next < eras.size(); next++) {
            long due = Math.max(
                    eras.get(next).from + sweep.window(), eras.getLast().sweptFrom());
            first = watermark > due + sweep.period() ? next : first;
        }
        return first;
    }

    private int freeSlot(List<Era> kept) {
        return IntStream.range(0, SLOTS)
                .filter(slot -> kept.stream().noneMatch(era -> era.seconds > 0 && era.slot == slot))
                .findFirst()
                .orElseThrow(() -> new TercetException(
                        ErrorCode.CONFLICT,
                        "edges may be left from " + SLOTS + " settings of retention; " + remedyWithoutASlot()));
    }

    private String remedyWithoutASlot() {
        return seconds() > 0
                ? "wait until the oldest have gone, or turn retention off with `tercet retention 0 --yes`"
                : "run `tercet upgrade finalize`, so that their ages can be cleared";
    }
}
