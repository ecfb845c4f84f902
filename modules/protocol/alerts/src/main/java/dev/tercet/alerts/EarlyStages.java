package dev.tercet.alerts;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Keeps in the store the bursts that were noticed but have raised no alert, so that the next node to scan knows them.
 * No client was ever told of them, so nothing waits for a page of them that is out of reach.
 */
final class EarlyStages {
    /** @param begun the stamp of the first scan that wrote to it */
    record Sheet(long begun, List<Link> links) {
        static final Sheet EMPTY = new Sheet(0, List.of());
    }

    private final Scheduler scheduler;
    private final AlertTuning tuning;
    private final AlertStore store;

    EarlyStages(Platform platform, AlertStore store) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().alerts();
        this.store = store;
    }

    /** Adds them to the newest page, or begins another. There may be no more of them than fill one. */
    void add(Draft draft, List<Link> links, long scannedAt) {
        List<PageName> names = draft.stagePages();
        long last = names.isEmpty() ? PageName.FIRST_STAGES : names.getLast().page();
        Sheet newest = names.isEmpty() ? Sheet.EMPTY : read(names.getLast());
        List<Link> together =
                Stream.concat(newest.links.stream(), links.stream()).distinct().toList();
        if (together.size() == newest.links.size()) {
            return;
        }
        if (together.size() <= tuning.stageLinksPerPage && scannedAt < newest.begun + tuning.stagePageMillis) {
            draft.setStages(last, new Sheet(newest.begun, together));
        } else {
            draft.setStages(last + 1, new Sheet(scannedAt, links));
            if (names.size() >= tuning.stagePages) {
                draft.setStages(names.getFirst().page(), Sheet.EMPTY);
            }
        }
    }

    Stream<Link> links(Draft draft) {
        return draft.stagePages().stream().flatMap(name -> read(name).links.stream());
    }

    /** Every number on the page. One that cannot be read is dropped, since it may name any. */
    Supplier<LongStream> mentions(Draft draft, PageName name) {
        List<Link> links = read(name).links;
        if (links.isEmpty()) {
            draft.setStages(name.page(), Sheet.EMPTY);
        }
        return () -> links.stream().flatMapToLong(link -> LongStream.of(link.low(), link.high()));
    }

    /** Takes out what the erasures cover, and drops the oldest page once no scan will want it. */
    void expire(Draft draft, List<Erasure> erasures, long scannedThrough) {
        List<PageName> names = draft.stagePages();
        if (!erasures.isEmpty() && !names.isEmpty()) {
            Erasures erased = scheduler.offload(() -> new Erasures(erasures, 0));
            for (PageName name : names) {
                Sheet sheet = read(name);
                List<Link> kept = scheduler.offload(() -> erased.keep(sheet.links));
                if (kept.isEmpty() || kept.size() < sheet.links.size()) {
                    draft.setStages(name.page(), new Sheet(sheet.begun, kept));
                }
            }
        }
        if (!names.isEmpty()
                && read(names.getFirst()).begun + tuning.stagePageMillis + tuning.memoryMillis < scannedThrough) {
            draft.setStages(names.getFirst().page(), Sheet.EMPTY);
        }
    }

    private Sheet read(PageName name) {
        try {
            return store.decode(name, Sheet.class);
        } catch (TercetException e) {
            if (e.code() != ErrorCode.NOT_READY) {
                throw e;
            }
            return Sheet.EMPTY;
        }
    }
}
