package dev.tercet.bookkeeper;

import dev.tercet.model.Topology;
import dev.tercet.platform.Listening;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;

/** BookKeeper, set up for a small footprint, short-lived ledgers and long links. */
final class BookieSettings {
    /** The size of a journal, and of an entry log. */
    static final int FILE_MIB = 32;

    private static final int MIB = 1 << 20;

    private BookieSettings() {}

    static ServerConfiguration server(Topology.Node self, Path folder, Credentials credentials) throws IOException {
        ServerConfiguration server = new ServerConfiguration();
        server.setAdvertisedAddress(self.host());
        server.setBookiePort(self.bookiePort());
        server.setAllowLoopback(true);
        if (!Listening.isEverywhere()) {
            // Any value makes the bookie bind its advertised address instead of all addresses.
            server.setListeningInterface("advertised");
        }
        server.setServerNumIOThreads(2);
        server.setNumAddWorkerThreads(1);
        server.setNumReadWorkerThreads(2);
        server.setNumHighPriorityWorkerThreads(1);
        server.setNumLongPollWorkerThreads(1);
        server.setProperty("allocatorPoolingConcurrency", 2); // its setter writes the wrong key

        server.setJournalDirName(folder.resolve("journal").toString());
        server.setJournalSyncData(true);
        server.setMaxJournalSizeMB(FILE_MIB);
        server.setMaxBackupJournals(0);
        server.setProperty("journalPreAllocSizeMB", 4);
        server.setJournalMaxMemorySizeMb(32);
        // This would unpack a native library in the temporary folder, where a killed process leaves it.
        server.setJournalRemovePagesFromCache(false);
        server.setSkipReplayJournalInvalidRecord(true);

        server.setLedgerDirNames(new String[] {folder.resolve("ledgers").toString()});
        server.setProperty(DbLedgerStorage.WRITE_CACHE_MAX_SIZE_MB, 32);
        server.setProperty(DbLedgerStorage.READ_AHEAD_CACHE_MAX_SIZE_MB, 32);
        server.setProperty("dbStorage_readAheadCacheBatchBytesSize", MIB);
        server.setProperty("dbStorage_rocksDB_blockCacheSize", 4 * MIB);
        server.setProperty("dbStorage_rocksDB_writeBufferSizeMB", 4);
        // With the usual 512 bytes, reading a large batch back takes a system call for every hundred records.
        server.setReadBufferBytes(4 << 10);
        server.setFlushInterval(5000);
        server.setEntryLogSizeLimit((long) FILE_MIB * MIB);
        server.setEntryLogFilePreAllocationEnabled(false);

        server.setGcWaitTime(30_000);
        server.setVerifyMetadataOnGc(false);
        server.setGcOverreplicatedLedgerWaitTime(0, TimeUnit.SECONDS);
        // Compacts into files of its own, so that a failure cannot damage the log that new entries go to.
        server.setUseTransactionalCompaction(true);
        server.setMinorCompactionInterval(60);
        server.setMajorCompactionInterval(300);
        // However small their share of a file, the bytes of a deleted ledger may be those of an erased subscriber.
        server.setMajorCompactionThreshold(1);

        // Refuse appends shortly before the disk is full, and take them again when there is room.
        long diskBytes = Files.getFileStore(folder).getTotalSpace();
        float full = Math.clamp(1 - (float) Folders.ROOM_BYTES / diskBytes, 0.5f, 0.9999f);
        server.setDiskUsageThreshold(full);
        server.setDiskUsageWarnThreshold(full);
        server.setDiskLowWaterMarkUsageThreshold(full);
        server.setDiskCheckInterval(1000);

        server.setProperty(BookieTls.NODE, self.name());
        BookieGate.configure(server, credentials);
        return server;
    }

    static ClientConfiguration client(Credentials credentials) {
        ClientConfiguration client = new ClientConfiguration();
        // A fixed buffer caps a long link at a few MB/s; 0 lets the kernel grow it.
        client.setClientSendBufferSize(0);
        client.setClientReceiveBufferSize(0);
        client.setClientConnectTimeoutMillis(2000);
        // These bound one request on a busy link. BookieLink notices a silent one much sooner.
        client.setAddEntryTimeout(8);
        client.setReadEntryTimeout(8);
        client.setTimeoutMonitorIntervalSec(1);
        BookieGate.configure(client, credentials);
        return client;
    }
}
