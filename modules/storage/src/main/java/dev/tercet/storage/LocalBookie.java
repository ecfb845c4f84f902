package dev.tercet.storage;

import com.google.common.base.Throwables;
import dev.tercet.model.Topology;
import dev.tercet.runtime.Ledgers;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.BookieResources;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.UncleanShutdownDetectionImpl;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's bookie running. It serves reads and fences as soon as its files are open, and appends once
 * ZooKeeper has told it which ledgers are newer than itself. Files that cannot be opened are set aside.
 */
final class LocalBookie implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalBookie.class);
    private static final long POLL_MILLIS = 250;
    private static final int POLLS_PER_COLLECTION = 20;
    private static final long ROOM_TO_OPEN_BYTES = 8 << 20;

    private final Topology.Node self;
    private final BookieFolders folders;
    private final Optional<Certificates> certificates;
    private final LedgerIds ids;
    private final CountDownLatch writable = new CountDownLatch(1);
    private final Supervisor supervisor;
    private boolean replayFailedBefore;

    LocalBookie(Topology.Node self, Path folder, Optional<Certificates> certificates, LedgerIds ids) {
        this.self = self;
        this.folders = new BookieFolders(folder);
        this.certificates = certificates;
        this.ids = ids;
        supervisor = new Supervisor("bookie", this::run);
    }

    void awaitWritable() throws InterruptedException {
        writable.await();
    }

    private void run() throws Exception {
        Path folder = folders.current();
        if (Folders.freeBytes(folder) < ROOM_TO_OPEN_BYTES) {
            throw new IOException("the disk of " + folder + " is full");
        }
        // By default RocksDB unpacks itself under a new temporary name, which every killed process leaves behind.
        NativeLibraryLoader.getInstance().loadLibrary(folders.root().getParent().toString());
        Doubt doubt = new Doubt();
        FailStopStorage storage = new FailStopStorage();
        BookieServer server = start(folder, storage, doubt);
        try {
            doubt.beganAt(freshLedger());
            writable.countDown();
            for (long poll = 1; server.isRunning(); poll++) {
                Thread.sleep(POLL_MILLIS);
                boolean room = Folders.freeBytes(folder) >= Folders.ROOM_BYTES;
                if (storage.hasFailed() && room) {
                    return;
                }
                if (poll % POLLS_PER_COLLECTION == 0) {
                    // BookKeeper's own schedule begins one period later for each bookie that the process has had.
                    storage.forceGC(false, room);
                }
            }
        } finally {
            server.shutdown();
        }
    }

    private BookieServer start(Path folder, FailStopStorage storage, Doubt doubt) throws Exception {
        ServerConfiguration settings = BookieSettings.server(self, folder, certificates);
        ByteBufAllocator allocator = BookieResources.createAllocator(settings);
        DiskChecker disk = BookieResources.createDiskChecker(settings);
        BookieImpl.checkDirectoryStructure(BookieImpl.getCurrentDirectory(settings.getLedgerDirs()[0]));
        LedgerDirsManager dirs = BookieResources.createLedgerDirsManager(settings, disk, NullStatsLogger.INSTANCE);
        try {
            storage.initialize(settings, new LiveLedgers(ids), dirs, dirs, NullStatsLogger.INSTANCE, allocator);
        } catch (IOException | RuntimeException e) {
            // An earlier life's lock is no sign of damage.
            if (!Throwables.getStackTraceAsString(e).contains("lock hold by current process")) {
                setAside(folder, e);
            }
            throw e;
        }
        BookieServer server = null;
        try {
            DoubtingBookie bookie = new DoubtingBookie(settings, storage, disk, dirs, allocator, doubt);
            server = new BookieServer(
                    settings, bookie, NullStatsLogger.INSTANCE, allocator, new UncleanShutdownDetectionImpl(dirs));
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
            throws IOException, InterruptedException {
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
            replayFailedBefore = false;
            return;
        }
        IOException failure = new IOException("cannot replay the journal in " + folder, cause);
        if (storage.hasFailed()) {
            throw failure; // the trouble is with writing, not with what was written
        }
        if (replayFailedBefore) {
            setAside(folder, failure);
        } else {
            // The mark says where the replay begins. Without it, all of the journal is replayed.
            Files.deleteIfExists(folder.resolve("ledgers/current/lastMark"));
            replayFailedBefore = true;
        }
        throw failure;
    }

    private void setAside(Path folder, Exception failure) throws IOException {
        Folders.requireRoom(folder, failure);
        LOG.error("The bookie's files in {} are damaged, and are set aside", folder);
        folders.startAfresh();
        replayFailedBefore = false;
    }

    private long freshLedger() throws InterruptedException {
        for (boolean first = true; ; first = false) {
            try {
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
