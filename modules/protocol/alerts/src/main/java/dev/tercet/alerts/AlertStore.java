package dev.tercet.alerts;

import dev.tercet.cluster.Document;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Keeps the alerts in immutable pages, of which a {@link Manifest} in the registry lists the current ones.
 *
 * <p>It has no leader. Any node changes it by writing new pages at two sites and then replacing the manifest by
 * compare-and-set. If another node was first, it works the change out again from that node's version. So changes happen
 * one at a time, and a crash leaves all of one or none of it.
 */
final class AlertStore {
    private final Scheduler scheduler;
    private final AlertTuning tuning;
    private final PageFiles files;
    private final Handover handover;
    private final Document<Manifest> manifest;
    private final Turns loading;
    private final Turns writing;
    private final Shelves shelves;
    private final Outlines outlines;
    private final Map<PageName, Extent> extents = new HashMap<>();
    private final Map<PageName, Page.Outline> held = new HashMap<>();
    private Index index;
    private int pagesChecked;

    AlertStore(Platform platform, PageFiles files, Shelves shelves, Handover handover) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().alerts();
        this.files = files;
        this.shelves = shelves;
        this.outlines = new Outlines(platform, files);
        this.index = new Index(
                new Document.Versioned<>(Registry.ABSENT, Manifest.EMPTY),
                List.of(),
                Lists.EMPTY,
                List.of(),
                Map.of(),
                outlines);
        this.handover = handover;
        this.manifest = new Document<>(platform, Manifest.KEY, Manifest.class, Manifest.EMPTY);
        this.loading = new Turns(platform);
        this.writing = new Turns(platform);
    }

    /** Sees every change that was complete before the call. */
    Index index() {
        return read(Draft::base);
    }

    /** The question may be asked more than once, if a page is replaced while it is being read. */
    <T> T read(Function<Draft, T> question) {
        Document.Versioned<Manifest> found = manifest.read();
        while (true) {
            try {
                return question.apply(new Draft(indexAtLeast(found), this::page, tuning.alertsPerPage));
            } catch (TercetException e) {
                Document.Versioned<Manifest> newer = e.code() == ErrorCode.NOT_READY ? manifest.read() : found;
                if (newer.version() == found.version()) {
                    throw e;
                }
                found = newer;
            }
        }
    }

    /** The change may be worked out more than once. If this fails with NO_QUORUM, it may still take effect. */
    <T> T change(Function<Draft, T> change) {
        record Attempt<T>(Draft draft, T result) {}
        long deadline = scheduler.monotonicMillis() + tuning.patienceMillis;
        return writing.take(() -> {
            do {
                Attempt<T> attempt = read(draft -> new Attempt<>(draft, change.apply(draft)));
                if (!attempt.draft.hasChanges() || commit(attempt.draft)) {
                    return attempt.result;
                }
            } while (scheduler.monotonicMillis() < deadline);
            throw new TercetException(ErrorCode.OVERLOADED, "too many changes to the alerts are under way");
        });
    }

    /** @param keepsAll whether this node is the one that holds every page for its site */
    void tidy(boolean keepsAll) {
        if (keepsAll) {
            List<PageName> pages = index().names();
            if (!pages.isEmpty()) {
                // Reading a page repairs it, so this is the scrub.
                files.read(pages.get(Math.floorMod(pagesChecked++, pages.size())));
            }
        } else if (index.manifest().version() != Registry.ABSENT) {
            // What has been erased must leave this node's memory too.
            index();
        }
    }

    void deleteReplaced() {
        Document.Versioned<Manifest> found = manifest.read();
        files.deleteReplaced(found.version(), shelves.filesOf(found.value()));
    }

    private boolean commit(Draft draft) {
        Document.Versioned<Manifest> before = draft.base().manifest();
        Draft.Next next = shelves.shelve(scheduler.offload(draft::next), before.value(), before.version() + 1);
        return handover.replicate(next) && manifest.write(next.manifest(), before.version());
    }

    private Index indexAtLeast(Document.Versioned<Manifest> wanted) {
        if (wanted.value().format() > Manifest.FORMAT) {
            throw new TercetException(ErrorCode.CONFLICT, "the alerts have a newer format; upgrade this node");
        }
        return loading.take(() -> {
            if (index.manifest().version() < wanted.version()) {
                index = load(wanted);
            }
            return index;
        });
    }

    /** Outlines are kept as they are read, so a load that fails halfway is not wasted. */
    private Index load(Document.Versioned<Manifest> wanted) {
        List<PageName> names = shelves.pagesOf(wanted.value());
        List<PageName> ofAlerts = names.stream()
                .filter(name -> name.page() != PageName.LISTS && !name.holdsStages())
                .toList();
        Set<PageName> current = new HashSet<>(ofAlerts);
        extents.keySet().retainAll(current);
        held.keySet().retainAll(current);
        List<Extent> pages = new ArrayList<>();
        for (PageName name : ofAlerts) {
            pages.add(extentOf(name, ofAlerts.size() - pages.size() <= tuning.pagesInMemory));
        }
        Lists lists = names.stream()
                .filter(name -> name.page() == PageName.LISTS)
                .findFirst()
                .map(name -> index.names().contains(name) ? index.lists() : files.decode(name, Lists.class))
                .orElse(Lists.EMPTY);
        return new Index(wanted, names, lists, pages, Map.copyOf(held), outlines);
    }

    /** It also moves the page's outline into memory or out of it. */
    private Extent extentOf(PageName name, boolean isHeld) {
        Page.Outline outline = isHeld ? held.computeIfAbsent(name, outlines::fromPage) : held.remove(name);
        if (outline != null && !isHeld) {
            outlines.saved(name, outline);
        }
        return extents.computeIfAbsent(
                name,
                _ -> Extent.of(
                        name,
                        Objects.requireNonNull(
                                outline == null ? outlines.read(List.of(name)).get(name) : outline)));
    }

    Page page(PageName name) {
        return files.decode(name, Page.class);
    }
}
