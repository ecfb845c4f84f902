package dev.tercet.alerts;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Writes a backup's alerts onto the disks of a cluster that has not started yet. Beside the pages it leaves their
 * {@link Manifest}, which the first node to start puts into the registry.
 */
public final class FirstAlerts {
    private static final String FOLDER = "first-alerts";
    private static final int ALERTS_PER_PAGE = Tuning.SHIPPED.alerts().alertsPerPage;

    private final Collection<Disk> disks;
    private final List<PageName> names = new ArrayList<>();
    private final List<StoredAlert> page = new ArrayList<>();
    private final List<Alerts.Listed> allow = new ArrayList<>();
    private final List<Alerts.Listed> watch = new ArrayList<>();
    private long lastId;
    private long lastPosition;
    private long lastMadeUp;

    /**
     * This and {@link #finish} block on the disks.
     *
     * @param takenMillis when the backup was taken, which is beyond every position that its cluster had given out
     */
    public FirstAlerts(Collection<Disk> disks, long takenMillis) {
        this.disks = disks;
        lastMadeUp = takenMillis;
    }

    public void add(AlertArchive piece) {
        allow.addAll(piece.allow());
        watch.addAll(piece.watch());
        Map<Long, List<Change>> changes = piece.events().stream()
                .collect(Collectors.groupingBy(
                        AlertArchive.Mark::id,
                        Collectors.mapping(mark -> new Change(mark.position(), mark.event()), Collectors.toList())));
        for (Alerts.Details details : piece.alerts()) {
            // If the backup does not say where an alert was raised, readers had better hear of it twice than never.
            List<Change> own = Objects.requireNonNullElseGet(
                    changes.get(Long.valueOf(details.alert().id())),
                    () -> List.of(new Change(++lastMadeUp, Alerts.Happening.RAISED)));
            lastPosition = Math.max(lastPosition, own.getLast().position());
            StoredAlert alert = StoredAlert.of(details).with(own);
            if (pageOf(alert.summary().id()) != pageOf(lastId)) {
                endPage();
            }
            page.add(alert);
            lastId = alert.summary().id();
        }
    }

    /** No cluster raises an alert in every millisecond, so ids that go on from the time have never been used. */
    public void finish(long nowMillis) {
        endPage();
        if (!allow.isEmpty() || !watch.isEmpty()) {
            names.addFirst(write(PageName.LISTS, new Lists(allow, watch, List.of())));
        }
        byte[] manifest =
                Json.write(new Manifest(Manifest.FORMAT, Math.max(lastId, nowMillis), lastPosition, 0, names));
        String name = PageName.of(0, 0, manifest).text();
        disks.forEach(disk -> disk.replace(FOLDER + "/" + name, manifest));
    }

    /** Waits for the registry. It must come before anything else on this node can change the alerts. */
    static void propose(Platform platform) {
        Scheduler scheduler = platform.scheduler();
        Disk disk = platform.disk();
        for (String name : scheduler.offload(() -> disk.list(FOLDER))) {
            byte[] manifest = scheduler.offload(() -> disk.readAll(FOLDER + "/" + name));
            // Every restored node has such a file, so a damaged one is left to the others.
            while (name.equals(PageName.of(0, 0, manifest).text()) && !tryToPropose(platform, manifest)) {
                scheduler.sleep(platform.tuning().deadlines().retryMillis);
            }
            scheduler.offload(() -> disk.delete(FOLDER + "/" + name));
        }
    }

    /** Returns whether the registry now has a manifest, whoever wrote it. */
    private static boolean tryToPropose(Platform platform, byte[] manifest) {
        try {
            platform.scheduler().await(platform.registry().write(Manifest.KEY, manifest, Registry.ABSENT));
            return true;
        } catch (TercetException noQuorum) {
            return false;
        }
    }

    private void endPage() {
        if (!page.isEmpty()) {
            names.add(write(pageOf(lastId), new Page(page)));
            page.clear();
        }
    }

    private PageName write(long number, Object content) {
        PageFiles.Copy copy = Draft.encode(number, 0, content);
        disks.forEach(disk -> disk.replace(PageFiles.path(copy.name()), copy.bytes()));
        return copy.name();
    }

    private static long pageOf(long id) {
        return PageName.pageOf(id, ALERTS_PER_PAGE);
    }
}
