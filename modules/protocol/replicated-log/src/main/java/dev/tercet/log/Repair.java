package dev.tercet.log;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.LogTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps closed segments at two sites, one segment at a time. A segment that is not any more is copied to a new ledger, entry by entry
 * from whichever bookie has that entry, and the old ledger is deleted only once the new one is complete and listed.
 */
final class Repair {
    private static final Logger LOG = LoggerFactory.getLogger(Repair.class);

    private final Platform platform;
    private final Bookies bookies;
    private final Catalog catalog;
    private final ReplicatedLog.Placement placement;
    /** The ledgers in which a scrub has found a damaged copy. */
    private final Set<Long> damaged = new TreeSet<>();

    /** The ledgers that have an entry of which no copy is left. */
    private final Set<Long> lost = new TreeSet<>();

    Repair(Platform platform, Bookies bookies, Catalog catalog, ReplicatedLog.Placement placement) {
        this.platform = platform;
        this.bookies = bookies;
        this.catalog = catalog;
        this.placement = placement;
    }

    boolean isWhole() {
        return catalog.closed().values().stream().allMatch(this::isWhole);
    }

    boolean hasWorkLeft() {
        return !catalog.closed().values().stream()
                .allMatch(segment -> isWhole(segment) || lost.contains(segment.ledger()));
    }

    boolean isDamaged(Segment segment) {
        return damaged.contains(segment.ledger());
    }

    /**
     * Has each bookie that can be reached verify its copies. Fails with CORRUPT until every damaged one is replaced, or
     * has turned out to be beyond repair.
     *
     * @param open the confirmed part of the segment that is being written
     */
    void scrub(Segment open, LongConsumer throttle) {
        List<Segment> segments = new ArrayList<>(catalog.closed().values());
        if (open.last() > 0) {
            segments.add(open);
        }
        damaged.retainAll(segments.stream().map(Segment::ledger).toList());
        for (Segment segment : segments) {
            for (String node : segment.nodes()) {
                if (!isDamaged(segment) && bookies.isReachable(node) && !holdsAll(node, segment, throttle)) {
                    LOG.warn("The copy of ledger {} on {} is damaged, and will be replaced", segment.ledger(), node);
                    damaged.add(segment.ledger());
                }
            }
        }
        if (!lost.containsAll(damaged)) {
            throw new TercetException(ErrorCode.CORRUPT, "a copy of each of the ledgers " + damaged + " is damaged");
        }
    }

    /**
     * Newest first, since the oldest are the first to be trimmed. A segment that cannot be repaired now is left for
     * later.
     */
    void repairAll() {
        lost.removeIf(ledger -> !catalog.lists(ledger));
        for (Segment segment : List.copyOf(catalog.closed().values()).reversed()) {
            try {
                if (catalog.closed().containsKey(segment.number())) {
                    repair(segment);
                }
            } catch (TercetException failed) {
                if (failed.code() == ErrorCode.FENCED) {
                    throw failed;
                } else if (failed.code() == ErrorCode.NOT_FOUND) {
                    lost.add(segment.ledger());
                }
            }
        }
    }

    private boolean isWhole(Segment segment) {
        return bookies.areIntact(segment.copies()) && !isDamaged(segment) && !isMisplaced(segment);
    }

    private boolean isMisplaced(Segment segment) {
        return switch (placement) {
            case TWO_SITES -> false;
            case WITH_SPARE -> bookies.couldAddSpare(segment.copies());
            case AT_HOME -> bookies.couldAddSpare(segment.copies()) || bookies.couldAddLocalCopy(segment.copies());
        };
    }

    private void repair(Segment segment) {
        List<Copy> checked = new ArrayList<>();
        for (Copy copy : segment.copies()) {
            Copy present = bookies.restarted(copy).orElse(copy);
            if (!isDamaged(segment)
                    && !bookies.isGivenUp(copy.node())
                    && (present.equals(copy) || holdsAll(copy.node(), segment, _ -> {}))) {
                checked.add(present);
            }
        }
        // In most logs, a third copy is not worth sending the segment across a link again.
        Segment rest = segment.movedTo(segment.ledger(), checked);
        if (isMisplaced(rest)
                || (checked.size() < segment.copies().size()
                        && !(bookies.areAtTwoSites(rest.nodes()) && bookies.areIntact(checked)))) {
            copyElsewhere(segment);
        } else if (!checked.equals(segment.copies())) {
            catalog.replace(segment, rest);
        }
    }

    /** Also true if the segment is trimmed or replaced meanwhile, since its ledger may then be deleted. */
    private boolean holdsAll(String node, Segment segment, LongConsumer throttle) {
        long entryBytes = Math.max(1, catalog.bytesOf(segment) / segment.last());
        for (long next = 0; next <= segment.last() && catalog.lists(segment.ledger()); ) {
            long intact = platform.scheduler().await(platform.ledgers().countIntact(node, segment.ledger(), next));
            if (intact == 0) {
                return !catalog.lists(segment.ledger());
            }
            next += intact;
            throttle.accept(intact * entryBytes);
        }
        return true;
    }

    private void copyElsewhere(Segment segment) {
        // A small log is copied gently. On a link that is narrower than configured, a burst would stall the lane.
        LogTuning tuning = platform.tuning().log();
        boolean isGentle = placement != ReplicatedLog.Placement.TWO_SITES;
        SegmentReader reader = new SegmentReader(
                platform, bookies, catalog, segment, isGentle ? tuning.gentleCopyBytes : tuning.readAheadBytes);
        Entry opening = reader.read(0, segment.last());
        Draft draft = new Draft(platform, bookies, catalog.author(), List.of());
        try {
            draft.append(opening);
            for (long entryId = 1; entryId <= segment.last(); entryId++) {
                draft.append(reader.read(entryId, segment.last()));
                if (isGentle) {
                    draft.awaitRoom(tuning.gentleCopyBytes);
                }
            }
            draft.awaitConfirmed();
        } catch (TercetException | Cancelled failure) {
            draft.discard();
            throw failure;
        }
        draft.writer().abandon();
        catalog.replace(segment, segment.movedTo(draft.writer().id(), draft.copies()));
        platform.counters().increment(Counter.SEGMENT_REPAIRS);
        catalog.save();
    }
}
