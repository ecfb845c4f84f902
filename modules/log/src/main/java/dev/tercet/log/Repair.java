package dev.tercet.log;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Cancelled;
import dev.tercet.runtime.Platform;
import java.util.ArrayList;
import java.util.List;

/** Gives closed segments their two copies back, one segment at a time. */
final class Repair {
    private final Platform platform;
    private final Bookies bookies;
    private final Catalog catalog;

    Repair(Platform platform, Bookies bookies, Catalog catalog) {
        this.platform = platform;
        this.bookies = bookies;
        this.catalog = catalog;
    }

    boolean isWhole() {
        return catalog.closed().values().stream().allMatch(segment -> bookies.areSound(segment.copies()));
    }

    /**
     * Newest first, since the oldest are the first to be trimmed. A segment that cannot be mended now is left for
     * later.
     */
    void mendAll() {
        for (Segment segment : List.copyOf(catalog.closed().values()).reversed()) {
            try {
                if (catalog.closed().containsKey(segment.number())) {
                    mend(segment);
                }
            } catch (TercetException failed) {
                if (failed.code() == ErrorCode.FENCED) {
                    throw failed;
                }
            }
        }
    }

    private void mend(Segment segment) {
        List<Copy> checked = new ArrayList<>();
        for (Copy copy : segment.copies()) {
            Copy present = bookies.restarted(copy).orElse(copy);
            if (bookies.isGivenUp(copy.node()) || (!present.equals(copy) && !holdsAll(copy.node(), segment))) {
                copyElsewhere(segment);
                return;
            }
            checked.add(present);
        }
        if (!checked.equals(segment.copies())) {
            catalog.replace(segment, segment.movedTo(segment.ledger(), checked));
        }
    }

    private boolean holdsAll(String node, Segment segment) {
        SegmentReader reader = new SegmentReader(platform, catalog, segment, List.of(node));
        try {
            for (long entryId = 0; entryId <= segment.last(); entryId++) {
                reader.read(entryId, segment.last());
            }
            return true;
        } catch (TercetException failed) {
            if (failed.code() == ErrorCode.NOT_FOUND || failed.code() == ErrorCode.CORRUPT) {
                return false;
            }
            throw failed;
        }
    }

    private void copyElsewhere(Segment segment) {
        SegmentReader reader = new SegmentReader(platform, catalog, segment, bookies.nearestFirst(segment.nodes()));
        Entry opening = reader.read(0, segment.last());
        Draft draft = new Draft(platform, bookies, catalog.author());
        try {
            draft.append(opening);
            for (long entryId = 1; entryId <= segment.last(); entryId++) {
                draft.append(reader.read(entryId, segment.last()));
            }
            draft.awaitConfirmed();
        } catch (TercetException | Cancelled failure) {
            draft.discard();
            throw failure;
        }
        draft.writer().abandon();
        catalog.replace(segment, segment.movedTo(draft.writer().id(), draft.copies()));
        catalog.save();
    }
}
