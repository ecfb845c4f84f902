package dev.tercet.tally;

import dev.tercet.cluster.Digest;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.TallyReport;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a tally, through its whole life on this node.
 *
 * <pre>
 * loading  -> serving   its files give the counts at some epoch, however old
 * loading  -> loading   they are too damaged for that; an empty tally is merely a very old one
 * serving  -> loading   a part of its table had spilled, and came back damaged
 * serving  -> copying   neither the graphs' credits nor the other replicas' logs reach back far enough
 * copying  -> loading   the pieces have arrived, or the attempt failed
 * </pre>
 *
 * A tally cannot be counted again, so files that it gives up are {@link SetAside}, and serve as a last source of pieces
 * until good copies are durable at two sites. The {@link GlobalHistory} is repaired where it lies.
 */
final class Replica implements HostedParts.Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    interface SessionFactory {
        Session create(Store store, Scope scope);
    }

    private final Platform platform;
    private final Scheduler scheduler;
    private final MemoryShare share;
    private final Identity identity;
    private final OtherTallies others;
    private final Scope scope;
    private final SessionFactory sessions;
    private final Leftovers leftovers;
    private final Donor donor;
    private final Signal changedFiles;
    private @Nullable Store openStore;
    private @Nullable Session session;
    private boolean mayHaveLeftovers;
    /** Between sessions: whether it is known to have no table. */
    private boolean isEmpty;

    Replica(
            Platform platform,
            MemoryShare share,
            Identity identity,
            OtherTallies others,
            Scope scope,
            SessionFactory sessions) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.share = share;
        this.identity = identity;
        this.others = others;
        this.scope = scope;
        this.sessions = sessions;
        this.leftovers = new Leftovers(platform, identity, others::isLarge);
        this.donor = new Donor(platform, identity, leftovers, () -> Optional.ofNullable(session));
        this.changedFiles = new Signal(scheduler);
    }

    @Override
    public void run() {
        scope.spawn("leftovers " + identity.folder(), this::keepDiscardingLeftovers);
        while (true) {
            Store store = new Store(platform, share, identity);
            openStore = store;
            Optional<CopyPlan> plan = Optional.empty();
            try {
                store.recover();
                noteLeftovers();
                plan = Optional.of(serve(store));
            } catch (TercetException e) {
                if (e.code() != ErrorCode.CORRUPT) {
                    throw e;
                }
                if (store.table().isDamaged()) {
                    LOG.warn("Loading {} again from its files: {}", identity.folder(), e.getMessage());
                    platform.counters().increment(Counter.TALLY_RELOADS);
                    scheduler.offload(this::release);
                    continue;
                }
                LOG.warn("Setting aside {}: {}", identity.folder(), e.getMessage());
                platform.counters().increment(Counter.TALLY_REBUILDS);
            }
            saveGlobalCounts(store);
            scheduler.offload(this::release);
            setAsideTable();
            plan.ifPresentOrElse(this::copy, this::pause);
        }
    }

    @Override
    public void release() {
        if (openStore != null) {
            openStore.close();
            openStore = null;
        }
    }

    /** Fails with NOT_READY unless the replica is serving. */
    Session session() {
        if (session == null) {
            throw new TercetException(ErrorCode.NOT_READY, "a replica of " + identity.folder() + " is loading");
        }
        return session;
    }

    /** One that waits for a copy cannot get it during a dispute, and has nothing to differ by. */
    Digest digest(long epoch) {
        return session == null && isEmpty ? Digest.EMPTY : session().digest(epoch);
    }

    Donor donor() {
        return donor;
    }

    TallyReport report() {
        return session != null
                ? session.report()
                : new TallyReport(identity.part(), identity.origin(), identity.origin(), false, 0, new byte[0]);
    }

    /** Returns as {@link Session#run} does, once nothing uses the store any more. */
    private CopyPlan serve(Store store) {
        Scope serving = scope.child();
        session = sessions.create(store, serving);
        try {
            return session.run();
        } finally {
            session = null;
            isEmpty = store.applied() <= identity.origin();
            serving.close();
            scheduler.await(serving.ended());
        }
    }

    private void saveGlobalCounts(Store store) {
        try {
            store.saveGlobalCounts(identity.retention(others.progress().watermark()));
        } catch (TercetException diskFull) {
            // Other tallies have these counts too, and the scrub fetches them.
            LOG.warn("Could not keep the recent global counts of {}: {}", identity.folder(), diskFull.getMessage());
        }
    }

    private void copy(CopyPlan plan) {
        LOG.info("Copying {} from its other replicas", identity.folder());
        try (Pool memory = new Pool(share)) {
            new Copier(platform, identity, memory, others, plan).run();
            isEmpty = false;
            platform.counters().increment(Counter.TALLY_COPIES);
        } catch (TercetException e) {
            LOG.warn("Could not copy {}: {}", identity.folder(), e.getMessage());
            setAsideTable();
            pause();
        }
    }

    private void setAsideTable() {
        scheduler.offload(() -> SetAside.table(platform.disk(), identity));
        isEmpty = true;
        noteLeftovers();
    }

    private void noteLeftovers() {
        mayHaveLeftovers = true;
        changedFiles.fire();
    }

    /** T is read after the files are listed, so the copies that are waited for have all that anyone has been told. */
    private void keepDiscardingLeftovers() {
        while (true) {
            changedFiles.await(() -> mayHaveLeftovers);
            mayHaveLeftovers = false;
            List<String> paths = leftovers.paths();
            if (!paths.isEmpty()) {
                long watermark = others.progress().watermark();
                // Reports from before the files were set aside must not count.
                scheduler.sleep(platform.tuning().deadlines().siteSilenceMillis);
                while (!others.isVerifiedAtTwoSites(
                        Math.max(watermark, others.progress().archived()))) {
                    pause();
                }
                leftovers.discard(paths);
            }
        }
    }

    private void pause() {
        scheduler.sleep(platform.tuning().tally().maintenanceMillis);
    }
}
