package dev.tercet.storage;

import dev.tercet.model.Topology;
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
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.bookie.UncleanShutdownDetectionImpl;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's bookie running. It serves reads and fences as soon as its files are open, and appends once ZooKeeper
 * has told it which ledgers are newer than itself. Files that repeatedly fail to open are set aside.
 */
final class LocalBookie implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalBookie.class);
    private static final int OPEN_ATTEMPTS = 2;
    private static final long POLL_MILLIS = 250;
    private static final int POLLS_PER_COLLECTION = 20;

    /** The files could not be opened, as opposed to the port or the certificates. */
    private static final class Unreadable extends IOException {
        Unreadable(Throwable cause) {
            super("cannot open the bookie's files", cause);
        }
    }

    private final Topology.Node self;
    private final Path folder;
    private final Optional<Certificates> certificates;
    private final LedgerIds ids;
    private final CountDownLatch writable = new CountDownLatch(1);
    private final Supervisor supervisor;
    private int failedOpens;

    LocalBookie(Topology.Node self, Path folder, Optional<Certificates> certificates, LedgerIds ids) {
        this.self = self;
        this.folder = folder;
        this.certificates = certificates;
        this.ids = ids;
        supervisor = new Supervisor("bookie", this::run);
    }

    void awaitWritable() throws InterruptedException {
        writable.await();
    }

    private void run() throws Exception {
        Files.createDirectories(folder);
        // By default RocksDB unpacks itself under a new temporary name, which every killed process leaves behind.
        NativeLibraryLoader.getInstance().loadLibrary(folder.getParent().toString());
        Doubt doubt = new Doubt();
        BookieServer server;
        try {
            server = start(doubt);
            failedOpens = 0;
        } catch (Unreadable e) {
            Folders.requireRoom(folder, e);
            salvage();
            throw e;
        }
        try {
            doubt.beganAt(freshLedger());
            writable.countDown();
            for (long poll = 1; server.isRunning(); poll++) {
                Thread.sleep(POLL_MILLIS);
                if (poll % POLLS_PER_COLLECTION == 0) {
                    // BookKeeper's own schedule begins one period later for each bookie that the process has had.
                    server.getBookie().getLedgerStorage().forceGC(false, true);
                }
            }
        } finally {
            server.shutdown();
        }
    }

    private void salvage() throws IOException {
        if (++failedOpens < OPEN_ATTEMPTS) {
            // The mark says where to begin replaying the journal. Without it, all of the journal is replayed.
            Files.deleteIfExists(folder.resolve("ledgers/current/lastMark"));
        } else {
            LOG.error("The bookie's files in {} are damaged, and are set aside", folder);
            Folders.setAside(folder);
            failedOpens = 0;
        }
    }

    private BookieServer start(Doubt doubt) throws Exception {
        ServerConfiguration settings = BookieSettings.server(self, folder, certificates);
        ByteBufAllocator allocator = BookieResources.createAllocator(settings);
        DiskChecker disk = BookieResources.createDiskChecker(settings);
        BookieImpl.checkDirectoryStructure(BookieImpl.getCurrentDirectory(settings.getLedgerDirs()[0]));
        LedgerDirsManager folders = BookieResources.createLedgerDirsManager(settings, disk, NullStatsLogger.INSTANCE);
        LedgerStorage storage;
        try {
            storage = BookieResources.createLedgerStorage(
                    settings, new LiveLedgers(ids), folders, folders, NullStatsLogger.INSTANCE, allocator);
        } catch (IOException | RuntimeException e) {
            throw new Unreadable(e);
        }
        BookieServer server = null;
        try {
            DoubtingBookie bookie = new DoubtingBookie(settings, storage, disk, folders, allocator, doubt);
            server = new BookieServer(
                    settings, bookie, NullStatsLogger.INSTANCE, allocator, new UncleanShutdownDetectionImpl(folders));
            replayAndServe(server);
            return server;
        } catch (Exception e) {
            if (server != null) {
                server.shutdown();
            }
            storage.shutdown();
            throw e;
        }
    }

    private static void replayAndServe(BookieServer server) throws IOException, InterruptedException {
        try {
            server.start();
        } catch (RuntimeException e) {
            throw new Unreadable(e);
        }
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        if (!server.isRunning()) {
            throw new Unreadable(new IOException("the journal could not be replayed"));
        }
    }

    private long freshLedger() throws InterruptedException {
        while (true) {
            try {
                long ledger = ids.create().get();
                ids.delete(ledger);
                return ledger;
            } catch (ExecutionException noQuorum) {
                LOG.info("The bookie of {} takes no appends until the registry has a quorum", self.name());
                Thread.sleep(POLL_MILLIS);
            }
        }
    }

    @Override
    public void close() {
        supervisor.close();
    }
}
