package dev.tercet.tally;

import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.TallyReport;
import dev.tercet.feed.Feeds;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a tally.
 *
 * <pre>
 * loading  -> serving   its files prove some epoch, however old
 * loading  -> loading   they prove none, and are deleted: an empty tally is merely a very old one
 * serving  -> loading   no replica has some entry of the log intact; the files are deleted
 * serving  -> copying   neither the slices nor the other replica's log reach back far enough
 * copying  -> loading   the other replica's files have arrived, or the attempt failed
 * </pre>
 *
 * Only the table's files are ever deleted, since a recount can make them again. The {@link GlobalHistory} stays.
 */
final class Replica implements HostedParts.Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final long RETRY_MILLIS = 500;

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final Feeds feeds;
    private final Identity identity;
    private final Scope scope;
    private final Peers peers;
    private Store store;
    private Session session;
    private boolean needsFullCopy;

    Replica(Platform platform, Membership membership, Feeds feeds, Identity identity, Scope scope) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.feeds = feeds;
        this.identity = identity;
        this.scope = scope;
        this.peers = new Peers(platform, membership, identity.part());
    }

    @Override
    public void run() {
        while (true) {
            Optional<String> donor = Optional.empty();
            try {
                donor = Optional.of(loadAndServe());
            } catch (TercetException e) {
                if (e.code() != ErrorCode.CORRUPT) {
                    throw e;
                }
                LOG.warn("Starting {} afresh: {}", identity.folder(), e.getMessage());
            }
            platform.counters().increment(Counter.TALLY_REBUILDS);
            saveGlobalCounts();
            scheduler.offload(this::release);
            deleteFiles();
            donor.ifPresentOrElse(this::copyFrom, () -> scheduler.sleep(RETRY_MILLIS));
        }
    }

    @Override
    public void release() {
        if (store != null) {
            store.close();
            store = null;
        }
    }

    Session session() {
        if (session == null) {
            throw new TercetException(ErrorCode.NOT_READY, membership.self() + " is loading " + identity.folder());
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

    /** Returns only with the other replica that everything must be copied from. */
    private String loadAndServe() {
        store = new Store(platform, identity);
        store.recover();
        Scope serving = scope.child();
        session = new Session(platform, membership, feeds, peers, identity, store, serving);
        try {
            return session.run();
        } finally {
            session = null;
            serving.close();
            scheduler.await(serving.ended());
        }
    }

    private void saveGlobalCounts() {
        try {
            store.saveGlobalCounts(identity.retention(membership.progress().watermark()));
        } catch (TercetException diskFull) {
            // Deleting the log is what makes room. The other tallies have these counts, and a recount finds them too.
            LOG.warn("Could not keep the recent global counts of {}: {}", identity.folder(), diskFull.getMessage());
        }
    }

    private void copyFrom(String replica) {
        LOG.info("Copying {} from {}", identity.folder(), replica);
        needsFullCopy = true;
        try {
            ReplicaCopy.receiveFiles(platform, peers, identity, replica);
            needsFullCopy = false;
        } catch (TercetException e) {
            LOG.warn("Could not copy {} from {}: {}", identity.folder(), replica, e.getMessage());
            deleteFiles();
            scheduler.sleep(RETRY_MILLIS);
        }
    }

    private void deleteFiles() {
        scheduler.offload(() -> platform.disk().delete(identity.tableFolder()));
    }
}
