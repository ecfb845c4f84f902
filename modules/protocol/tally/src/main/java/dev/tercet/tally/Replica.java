package dev.tercet.tally;

import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.TallyReport;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a tally, through its whole life on this node.
 *
 * <pre>
 * loading  -> serving   its files give the counts at some epoch, however old
 * loading  -> loading   they are too damaged for that, and are deleted; an empty tally is merely a very old one
 * serving  -> loading   neither replica has some entry of the log intact; the files are deleted
 * serving  -> copying   neither the slices nor the other replica's log reach back far enough; the files are deleted
 * copying  -> loading   the other replica's files have arrived, or the attempt failed
 * </pre>
 *
 * Only the table's files are ever deleted, since a recount can make them again. The {@link GlobalHistory} stays.
 */
final class Replica implements HostedParts.Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    interface SessionFactory {
        Session create(Store store, Scope scope);
    }

    private final Platform platform;
    private final Scheduler scheduler;
    private final Identity identity;
    private final OtherTallies others;
    private final LongSupplier watermark;
    private final Scope scope;
    private final SessionFactory sessions;
    private @Nullable Store openStore;
    private @Nullable Session session;
    private boolean needsFullCopy;

    /** @param watermark gives T, as an epoch */
    Replica(
            Platform platform,
            Identity identity,
            OtherTallies others,
            LongSupplier watermark,
            Scope scope,
            SessionFactory sessions) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.identity = identity;
        this.others = others;
        this.watermark = watermark;
        this.scope = scope;
        this.sessions = sessions;
    }

    @Override
    public void run() {
        while (true) {
            Store store = new Store(platform, identity);
            openStore = store;
            Optional<String> source = Optional.empty();
            try {
                store.recover();
                source = Optional.of(serve(store));
            } catch (TercetException e) {
                if (e.code() != ErrorCode.CORRUPT) {
                    throw e;
                }
                LOG.warn("Rebuilding {}: {}", identity.folder(), e.getMessage());
            }
            platform.counters().increment(Counter.TALLY_REBUILDS);
            saveGlobalCounts(store);
            scheduler.offload(this::release);
            deleteTable();
            source.ifPresentOrElse(this::copyFrom, this::pause);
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

    /** A replica that waits for a full copy must say that it cannot help, or each would wait for the other for ever. */
    ReplicaCopy.Bytes entry(long epoch) {
        return needsFullCopy ? new ReplicaCopy.Bytes(new byte[0]) : session().entry(epoch);
    }

    TallyReport report() {
        return session != null
                ? session.report()
                : new TallyReport(identity.part(), identity.origin(), identity.origin(), false, 0, new byte[0]);
    }

    /** Returns as {@link Session#run} does, once nothing uses the store any more. */
    private String serve(Store store) {
        Scope serving = scope.child();
        session = sessions.create(store, serving);
        try {
            return session.run();
        } finally {
            session = null;
            serving.close();
            scheduler.await(serving.ended());
        }
    }

    private void saveGlobalCounts(Store store) {
        try {
            store.saveGlobalCounts(identity.retention(watermark.getAsLong()));
        } catch (TercetException diskFull) {
            // Deleting the log is what makes room. The other tallies have these counts, and a recount finds them too.
            LOG.warn("Could not keep the recent global counts of {}: {}", identity.folder(), diskFull.getMessage());
        }
    }

    private void copyFrom(String node) {
        LOG.info("Copying {} from {}", identity.folder(), node);
        needsFullCopy = true;
        try {
            ReplicaCopy.receiveFiles(platform, identity, others.files(node));
            needsFullCopy = false;
        } catch (TercetException e) {
            LOG.warn("Could not copy {} from {}: {}", identity.folder(), node, e.getMessage());
            deleteTable();
            pause();
        }
    }

    private void pause() {
        scheduler.sleep(platform.tuning().tally().maintenanceMillis);
    }

    private void deleteTable() {
        scheduler.offload(() -> platform.disk().delete(identity.tableFolder()));
    }
}
