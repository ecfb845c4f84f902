package dev.tercet.feed;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the gaps of an {@link EpochLog}, as far as patches can be had, while the log stays in use.
 *
 * <p>A damaged file is never changed. Its intact records and the patches go into a new file, which takes its place, and
 * the damaged one is <i>set aside</i> under another suffix. Files that are set aside still give patches, to this log
 * and to others, until their owner knows that it is safe to {@link #delete} them.
 */
public final class LogRepair {
    private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
    private static final String DAMAGED = ".damaged-";
    private static final String COPY = ".repair-";

    private final EpochLog log;
    private final LogFolder folder;
    private final LogFolder unlabelled;
    private final Counters counters;
    private final int chunkBytes;
    /** Damaged files, and copies that a crash kept from taking their place. */
    private final TreeSet<String> setAside = new TreeSet<>();

    private final Map<String, LogSegment> scanned = new HashMap<>();

    /** Waits for the disk. */
    public LogRepair(Platform platform, EpochLog log) {
        this.log = log;
        this.folder = log.folder();
        this.unlabelled = folder.unlabelled();
        this.counters = platform.counters();
        this.chunkBytes = platform.tuning().feed().chunkBytes;
        folder.list().stream().filter(name -> name.matches("\\d{1,18}\\..+")).forEach(setAside::add);
    }

    public void awaitGaps() {
        log.gapsChanged().await(() -> !log.damagedSegments().isEmpty());
    }

    public void awaitRepair(long timeoutMillis) {
        log.gapsChanged().await(() -> log.damagedSegments().isEmpty(), timeoutMillis);
        // A sector that could not be read the last time gets another chance.
        scanned.clear();
    }

    /** Asks once for every known gap. What cannot be had stays a gap. One task at a time may call this. */
    public void fillGaps(Function<Gap, Patch> source) {
        for (LogSegment segment : log.damagedSegments()) {
            new Rewrite(segment).run(source);
        }
    }

    /** What this node's disk has of the gap: in the log itself, or in a file that was set aside. */
    public Patch patch(Gap gap) {
        Patch best = fromLog(gap);
        for (String name : List.copyOf(setAside)) {
            if (!best.fits(gap)) {
                best = best.or(fromSetAside(folder, name, gap));
            }
        }
        for (String name : best.fits(gap) ? List.<String>of() : unlabelled.listNested()) {
            best = best.or(fromSetAside(unlabelled, name, gap));
        }
        return best;
    }

    public List<String> setAside() {
        return List.copyOf(setAside);
    }

    /** The newest epoch of the files that these were once, or were to become. */
    public long lastEpochOf(List<String> names) {
        return names.stream()
                .mapToLong(name -> log.endOfFile(Long.parseLong(name.substring(0, name.indexOf('.')))))
                .max()
                .orElse(log.start());
    }

    /** Deletes files that were set aside. The caller must know that all they could hold is durable at two sites. */
    public void delete(List<String> names) {
        for (String name : names) {
            setAside.remove(name);
            scanned.remove(name);
            folder.delete(name);
            LOG.info("Deleted {}, since good copies are durable at two sites", folder.path(name));
        }
    }

    private Patch fromLog(Gap gap) {
        try {
            return Patch.of(gap, log.read(gap.after(), chunkBytes));
        } catch (TercetException damage) {
            return log.gaps().stream()
                    .filter(own -> own.after() <= gap.after() && gap.after() < own.through())
                    .map(own -> Patch.askAgainAfter(own.through()))
                    .findFirst()
                    .orElse(Patch.NONE);
        }
    }

    private Patch fromSetAside(LogFolder place, String name, Gap gap) {
        try {
            LogSegment segment = scanned.get(name);
            if (segment == null) {
                segment = LogSegment.scan(place, name, log.start(), _ -> {});
                scanned.put(name, segment);
            }
            long resumesAfter = segment.resumesAfter(gap.after());
            return resumesAfter == gap.after()
                    ? Patch.of(gap, segment.read(gap.after(), chunkBytes))
                    : Patch.askAgainAfter(resumesAfter);
        } catch (TercetException moreDamage) {
            scanned.remove(name);
            return Patch.NONE;
        }
    }

    private String unusedName(String prefix) {
        int number = 1;
        while (setAside.contains(prefix + number)) {
            number++;
        }
        return prefix + number;
    }

    /** One attempt to replace one file. It writes nothing until it has a patch. */
    private final class Rewrite {
        private final LogSegment original;
        private final String copyName;
        private final LogSegment copy;
        private boolean hasBegun;

        Rewrite(LogSegment original) {
            this.original = original;
            this.copyName = unusedName(original.start() + COPY);
            this.copy = new LogSegment(folder, copyName, original.start());
        }

        void run(Function<Gap, Patch> source) {
            try {
                log.gapsIn(original).forEach(gap -> fill(gap, source));
                if (!hasBegun) {
                    return;
                }
                copyIntactRecordsBefore(Long.MAX_VALUE);
                folder.sync(copyName);
            } catch (TercetException e) {
                // The original is untouched, and a full disk needs the room back.
                folder.delete(copyName);
                if (e.code() != ErrorCode.CORRUPT) {
                    throw e;
                }
                return;
            }
            String keptAs = unusedName(original.start() + DAMAGED);
            setAside.add(copyName);
            try {
                log.replace(original.start(), copyName, keptAs);
                setAside.remove(copyName);
            } finally {
                setAside.add(keptAs);
                scanned.clear();
            }
            counters.increment(Counter.LOG_FILES_REPAIRED);
            LOG.warn("Repaired a file from other copies, and set the damaged one aside as {}", folder.path(keptAs));
        }

        private void fill(Gap gap, Function<Gap, Patch> source) {
            for (long cursor = gap.after(); cursor < gap.through(); ) {
                Gap rest = new Gap(cursor, gap.through());
                Patch patch = source.apply(rest);
                if (patch.fits(rest)) {
                    hasBegun = true;
                    copyIntactRecordsBefore(cursor);
                    copy.append(cursor, patch.chunk());
                }
                cursor = patch.chunk().through();
            }
        }

        private void copyIntactRecordsBefore(long epoch) {
            long after = original.resumesAfter(copy.through());
            while (after < epoch) {
                copy.append(after, log.read(original, after, chunkBytes));
                after = original.resumesAfter(copy.through());
            }
        }
    }
}
