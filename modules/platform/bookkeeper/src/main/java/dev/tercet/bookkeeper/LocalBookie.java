package dev.tercet.bookkeeper;

import com.google.common.io.Closer;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Ledgers;
import io.netty.buffer.ByteBufAllocator;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.bookkeeper.bookie.BookieResources;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.UncleanShutdownDetectionImpl;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's bookie running. It serves reads and fences as soon as its files are open, and appends once
 * ZooKeeper has told it which ledgers are newer than itself.
 *
 * <p>After a failure it tries again, or stops the node if that cannot help. Files that are too damaged to open are set
 * aside, and deleted only when every ledger that they may hold has been trimmed or copied elsewhere.
 */
final class LocalBookie implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalBookie.class);
    static final String JOURNAL = "journal/current";
    private static final String LAST_MARK = "ledgers/current/lastMark";
    private static final List<String> FOLDERS =
            Stream.concat(Stream.of(JOURNAL), IndexScrub.FOLDERS.stream()).toList();
    private static final long POLL_MILLIS = 250;
    private static final int POLLS_PER_COLLECTION = 20;
    private static final long ROOM_TO_OPEN_BYTES = 8 << 20;

    /** About as many as BookKeeper and RocksDB open at a start. */
    private static final int DESCRIPTORS_TO_OPEN = 64;
    /** One replay from the mark, and two from the beginning. */
    private static final int ATTEMPTS = 3;

    private final Topology.Node self;
    private final BookieFolders folders;
    private final Identity identity;
    private final Credentials credentials;
    private final LedgerIds ids;
    private final Counters counters;
    private final CompletableFuture<Void> writable = new CompletableFuture<>();
    private final Supervisor supervisor;
    private volatile @Nullable FileReplacement replacement;

    /** While its files are open: the damage that it may be hiding, which is empty until a scrub has found some. */
    private volatile @Nullable Set<Path> hidden;

    private Set<Path> knownDamage = Set.of();
    private int failedOpenings;
    private int failedReplays;

    /** @param identity must be confirmed, since another cluster's ledgers have the same numbers */
    LocalBookie(
            Topology.Node self,
            BookieFolders folders,
            Identity identity,
            Credentials credentials,
            LedgerIds ids,
            Counters counters,
            Consumer<String> giveUp) {
        this.self = self;
        this.folders = folders;
        this.identity = identity;
        this.credentials = credentials;
        this.ids = ids;
        this.counters = counters;
        supervisor = new Supervisor("bookie", this::run, counters, giveUp);
    }

    /** Done once the bookie has begun to take appends. */
    CompletableFuture<Void> writable() {
        return writable;
    }

    /** See {@link Ledgers#replaceLocalFiles}. One at a time. */
    CompletableFuture<Void> replaceFiles() {
        FileReplacement begun = new FileReplacement(ids, self.name());
        replacement = begun;
        return begun.done;
    }

    /**
     * Checks the index. New damage makes the bookie start again, so that it serves only what would outlast a restart, and
     * the logs copy the rest anew. It then fails with CORRUPT.
     */
    synchronized void scrub(Consumer<Path> dropCache) throws IOException, InterruptedException {
        Set<Path> ofThisRun = hidden;
        if (ofThisRun == null) {
            return;
        }
        Set<Path> damaged = IndexScrub.damageIn(folders.current(), dropCache);
        boolean isNew = !knownDamage.containsAll(damaged);
        knownDamage = damaged;
        if (isNew) {
            ofThisRun.addAll(damaged);
            while (ofThisRun.equals(hidden)) {
                Thread.sleep(POLL_MILLIS);
            }
            throw new TercetException(ErrorCode.CORRUPT, "the bookie's index is damaged in " + damaged);
        }
    }

    private void run() throws Exception {
        identity.checkLabels();
        Path folder = folders.current();
        requireHealthyMachine(folder);
        // By default RocksDB unpacks itself under a new temporary name, which every killed process leaves behind.
        NativeLibraryLoader.getInstance()
                .loadLibrary(folders.root().resolveSibling(".").toString());
        JournalLengths.check(folder.resolve(JOURNAL), folder.resolve(LAST_MARK));
        OpenFolders open = new OpenFolders(FOLDERS.stream().map(folder::resolve).toList());
        Doubt doubt = new Doubt();
        FailStopStorage storage = new FailStopStorage(folder);
        RollbackCheck rollback = new RollbackCheck(ids, storage);
        BookieServer server = start(folder, storage, doubt, rollback);
        try {
            long firstLedger = freshLedger(rollback);
            doubt.beganAt(firstLedger);
            Set<Path> damaged = ConcurrentHashMap.newKeySet();
            hidden = damaged;
            writable.complete(null);
            for (long poll = 1; server.isRunning(); poll++) {
                Thread.sleep(POLL_MILLIS);
                open.requireUnchanged();
                rollback.requireNothingFound();
                boolean room = Folders.freeBytes(folder) >= Folders.ROOM_BYTES;
                if (storage.hasFailed() && room) {
                    return;
                }
                if (!damaged.isEmpty()) {
                    // What only a damaged log has on the disk is still in memory.
                    if (damaged.stream().anyMatch(Files::isDirectory)) {
                        storage.saveIndex();
                    }
                    return;
                }
                FileReplacement wanted = replacement;
                boolean isReplacing = wanted != null && !wanted.done.isDone() && room;
                if (wanted != null && isReplacing) {
                    wanted.advance(server.getBookie(), storage, folders);
                }
                if (poll % POLLS_PER_COLLECTION == 0) {
                    // BookKeeper's own schedule begins one period later for each bookie that the process has had.
                    storage.forceGC(isReplacing, room);
                    deleteSetAside(firstLedger);
                }
            }
        } finally {
            server.shutdown();
            hidden = null;
        }
    }

    /**
     * Fails while anything is missing that the bookie needs to open its files. It is better to wait here, because a
     * failed opening leaks BookKeeper's caches and RocksDB's locks.
     */
    private void requireHealthyMachine(Path folder) throws IOException {
        if (Folders.freeBytes(folder) < ROOM_TO_OPEN_BYTES) {
            throw new IOException("the disk of " + folder + " is full");
        }
        try (Closer spare = Closer.create()) {
            for (int count = 0; count < DESCRIPTORS_TO_OPEN; count++) {
                spare.register(FileChannel.open(folder));
            }
        }
        for (String part : FOLDERS) {
            Folders.requireReadable(Files.createDirectories(folder.resolve(part)));
        }
        var _ = InetAddress.getByName(self.host());
    }

    private void deleteSetAside(long firstLedger) throws InterruptedException {
        try {
            if (!folders.setAside().isEmpty()) {
                for (Path folder : folders.unneeded(ids.live().get(), firstLedger)) {
                    LOG.info("Deleting {}, since none of its ledgers is in use any more", folder);
                    Folders.delete(folder);
                }
            }
        } catch (IOException | ExecutionException notNow) {
            LOG.debug("The bookie's old folders stay for now", notNow);
        }
    }

    private BookieServer start(Path folder, FailStopStorage storage, Doubt doubt, RollbackCheck rollback)
            throws Exception {
        ServerConfiguration settings = BookieSettings.server(self, folder, credentials);
        ByteBufAllocator allocator = BookieResources.createAllocator(settings);
        DiskChecker disk = new DiskChecker(settings.getDiskUsageThreshold(), settings.getDiskUsageWarnThreshold()) {
            // The original makes a missing folder again, and its thread can outlive a bookie that failed.
            @Override
            public float checkDir(File dir)
                    throws DiskErrorException, DiskOutOfSpaceException, DiskWarnThresholdException {
                if (!dir.isDirectory()) {
                    throw new DiskErrorException(dir + " is gone");
                }
                return super.checkDir(dir);
            }
        };
        LedgerDirsManager dirs = BookieResources.createLedgerDirsManager(settings, disk, NullStatsLogger.INSTANCE);
        try {
            storage.initialize(
                    settings,
                    new LiveLedgers(ids, rollback),
                    dirs,
                    dirs,
                    NullStatsLogger.INSTANCE,
                    new BoundedAllocator(allocator));
            failedOpenings = 0;
        } catch (IOException | RuntimeException e) {
            if (++failedOpenings == ATTEMPTS) {
                throw new Supervisor.Fatal("cannot open " + folder, e);
            }
            if (BookieErrors.isDamagedIndex(e)) {
                setAside(folder);
            }
            throw e;
        }
        BookieServer server = null;
        try {
            Addressee addressee = Addressee.of(identity.cluster(), self.name());
            DoubtingBookie bookie = new DoubtingBookie(settings, storage, disk, dirs, allocator, doubt, addressee);
            server = new BookieServer(
                    settings, bookie, NullStatsLogger.INSTANCE, allocator, new UncleanShutdownDetectionImpl(dirs));
            BookieGate.guard(server, credentials, addressee);
            replayAndServe(folder, server, storage);
            return server;
        } catch (Exception e) {
            storage.stopFlushing();
            if (server != null) {
                server.shutdown();
            }
            storage.shutdown();
            throw e;
        }
    }

    private void replayAndServe(Path folder, BookieServer server, FailStopStorage storage)
            throws IOException, InterruptedException, Supervisor.Fatal {
        RuntimeException cause = null;
        try {
            server.start();
        } catch (RuntimeException e) {
            cause = e;
        }
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        if (server.isRunning()) {
            failedReplays = 0;
            return;
        }
        IOException failure = new IOException("cannot replay the journal in " + folder, cause);
        if (storage.hasFailed() || Folders.freeBytes(folder) < Folders.ROOM_BYTES) {
            throw failure; // The trouble is with writing, and not with what was written.
        }
        // BookKeeper does not say why a replay failed. It counts as damage only if it keeps failing on a healthy
        // machine, in a process that has never had these files open.
        requireHealthyMachine(folder);
        if (++failedReplays < ATTEMPTS) {
            // The mark says where the replay begins. Without it, all of the journal is replayed.
            Files.deleteIfExists(folder.resolve(LAST_MARK));
        } else if (writable.isDone()) {
            throw new Supervisor.Fatal("cannot open " + folder + " again", failure);
        } else {
            setAside(folder);
        }
        throw failure;
    }

    private void setAside(Path folder) throws IOException {
        failedReplays = 0;
        LOG.error("The bookie's files in {} are damaged, and are set aside", folder);
        counters.increment(Counter.BOOKIE_FOLDERS_SET_ASIDE);
        identity.setBookieAside();
    }

    private long freshLedger(RollbackCheck rollback) throws IOException, InterruptedException, Supervisor.Fatal {
        for (boolean first = true; ; first = false) {
            try {
                // This comes first, or each new start would move a rolled-back registry on by one number.
                rollback.run();
                long ledger = ids.create(new Ledgers.Author("start of " + self.name(), 0))
                        .get();
                ids.delete(ledger);
                return ledger;
            } catch (ExecutionException noQuorum) {
                if (first) {
                    LOG.info("The bookie of {} takes no appends until the registry has a quorum", self.name());
                }
                Thread.sleep(POLL_MILLIS);
            }
        }
    }

    @Override
    public void close() {
        supervisor.close();
    }
}
