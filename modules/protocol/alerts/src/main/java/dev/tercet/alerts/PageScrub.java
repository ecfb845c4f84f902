package dev.tercet.alerts;

import dev.tercet.cluster.Document;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scrubber;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Reads every page of alerts back from this node's disk, and fetches those that it lacks. Redundancy is not whole until
 * that has succeeded, so a node with a new disk has the pages again before the next disk is replaced.
 */
final class PageScrub implements Scrubber.Check {
    private final Platform platform;
    private final PageFiles files;
    private final Shelves shelves;
    private final Document<Manifest> manifest;

    PageScrub(Platform platform, PageFiles files, Shelves shelves) {
        this.platform = platform;
        this.files = files;
        this.shelves = shelves;
        this.manifest = new Document<>(platform, Manifest.KEY, Manifest.class, Manifest.EMPTY);
    }

    @Override
    public void run(LongConsumer throttle) {
        for (PageName name : currentPages()) {
            try {
                if (!name.holdsStages()) {
                    throttle.accept(files.keep(name));
                }
            } catch (TercetException e) {
                // The change that has replaced a page meanwhile has saved the new one at two sites.
                if (currentPages().contains(name)) {
                    throw e.code() == ErrorCode.NOT_READY ? withRemedy(e, name) : e;
                }
            }
        }
    }

    private List<PageName> currentPages() {
        return shelves.filesOf(currentManifest());
    }

    /** The lack of a quorum says nothing about this disk, so it waits. */
    private Manifest currentManifest() {
        while (true) {
            try {
                return manifest.read().value();
            } catch (TercetException noQuorum) {
                platform.scheduler().sleep(platform.tuning().disk().scrubRetryMillis);
            }
        }
    }

    private static TercetException withRemedy(TercetException e, PageName name) {
        return new TercetException(
                e.code(),
                e.getMessage() + "; bring back a node that has it, or a node's own copy of " + PageFiles.path(name)
                        + ". If it is lost for good, take a backup --without-alerts, and restore that");
    }
}
