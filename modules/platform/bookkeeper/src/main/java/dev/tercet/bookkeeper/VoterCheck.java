package dev.tercet.bookkeeper;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;

/**
 * Reads a voter's newest snapshot and its transaction log, and holds them to its {@link VoterManifest}. It changes
 * nothing, and the voter may be running. Damage is thrown as CORRUPT, and an I/O error as IOException.
 *
 * <p>ZooKeeper's own reader will not do. It falls back to an older snapshot, and it takes most damage to a log file
 * for the end of that file and goes on with the next. The parts of its formats that matter here are:
 *
 * <pre>
 * snapshot     contents | Adler-32 of the contents: 8 | the string "/": 5
 * log          magic: 4 | version: 4 | database id: 8 | transactions | zeros
 * transaction  Adler-32 of the body: 8 | body's length: 4 | body, with the zxid at offset 12 | 'B'
 * </pre>
 */
final class VoterCheck {
    private static final int SNAPSHOT_TRAILER_BYTES = 13;
    private static final int LOG_HEADER_BYTES = 16;
    private static final int TRANSACTION_HEADER_BYTES = 12;
    private static final int ZXID_OFFSET = 12;

    /**
     * @param snapshotZxid that of the newest snapshot, which a crash may have kept out of the manifest
     * @param zxids of the transactions after that snapshot
     */
    record Contents(long snapshotZxid, NavigableSet<Long> zxids, List<Path> logs, long bytes) {}

    private final VoterManifest manifest;
    private final NavigableSet<Long> zxids = new TreeSet<>();
    private long bytesRead;

    private VoterCheck(VoterManifest manifest) {
        this.manifest = manifest;
    }

    static VoterManifest readManifest(Path folder) throws IOException {
        if (!Folders.names(folder).contains(VoterManifest.FILE)) {
            throw damage("the manifest is missing");
        }
        return VoterManifest.decode(Files.readAllBytes(folder.resolve(VoterManifest.FILE)))
                .orElseThrow(() -> damage("the manifest fails its checksum"));
    }

    static Contents verify(Path folder, VoterManifest manifest) throws IOException {
        return new VoterCheck(manifest).verify(folder);
    }

    private Contents verify(Path folder) throws IOException {
        Map.Entry<Long, Path> snapshot = byZxid(folder, "snapshot").lastEntry();
        if (snapshot == null || snapshot.getKey() < manifest.snapshotZxid()) {
            throw damage(Util.makeSnapshotName(manifest.snapshotZxid()) + " is missing");
        }
        verifySnapshot(snapshot.getValue());

        // ZooKeeper begins with the last file whose first transaction is in the snapshot.
        NavigableMap<Long, Path> logs = byZxid(folder, "log");
        Long first = logs.floorKey(manifest.snapshotZxid());
        List<Path> needed =
                new ArrayList<>(logs.tailMap(first == null ? 0 : first, true).values());
        for (Path log : needed) {
            // A crash may leave the newest file empty.
            if (!log.equals(needed.getLast()) || Files.size(log) > 0) {
                readLog(log);
            }
        }
        long found = zxids.tailSet(manifest.snapshotZxid(), false).stream()
                .filter(zxid -> zxid <= manifest.loggedZxid())
                .count();
        if (found < manifest.transactions()) {
            throw damage("the log has only " + found + " of its " + manifest.transactions() + " transactions");
        }
        return new Contents(snapshot.getKey(), zxids.tailSet(snapshot.getKey(), false), needed, bytesRead);
    }

    private static NavigableMap<Long, Path> byZxid(Path folder, String kind) throws IOException {
        NavigableMap<Long, Path> files = new TreeMap<>();
        for (String name : Folders.names(folder)) {
            long zxid = Util.getZxidFromName(name, kind);
            if (zxid >= 0) {
                files.put(zxid, folder.resolve(name));
            }
        }
        return files;
    }

    private void verifySnapshot(Path file) throws IOException {
        byte[] bytes = read(file);
        int length = bytes.length - SNAPSHOT_TRAILER_BYTES;
        if (length < 0
                || !ByteBuffer.wrap(bytes, length, SNAPSHOT_TRAILER_BYTES)
                        .equals(ByteBuffer.allocate(SNAPSHOT_TRAILER_BYTES)
                                .putLong(adler(bytes, 0, length))
                                .putInt(1)
                                .put((byte) '/')
                                .flip())) {
            throw damage(file.getFileName() + " fails its checksum");
        }
    }

    /** A crash may leave half a transaction at the end of any file. The count tells that from a truncation. */
    private void readLog(Path file) throws IOException {
        byte[] bytes = read(file);
        ByteBuffer log = ByteBuffer.wrap(bytes);
        if (bytes.length < LOG_HEADER_BYTES || log.getInt(0) != FileTxnLog.TXNLOG_MAGIC) {
            throw damage(file.getFileName() + " fails its checksum");
        }
        for (int at = LOG_HEADER_BYTES; at <= bytes.length - TRANSACTION_HEADER_BYTES; ) {
            int length = log.getInt(at + Long.BYTES);
            int body = at + TRANSACTION_HEADER_BYTES;
            if (length < 0 || length > ZooKeeperSettings.MAX_MESSAGE_BYTES) {
                throw damage(file.getFileName() + " fails its checksum");
            }
            if (length < ZXID_OFFSET + Long.BYTES || length >= bytes.length - body || bytes[body + length] != 'B') {
                return;
            }
            if (log.getLong(at) != adler(bytes, body, length)) {
                throw damage(file.getFileName() + " fails its checksum");
            }
            zxids.add(log.getLong(body + ZXID_OFFSET));
            at = body + length + 1;
        }
    }

    private byte[] read(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytesRead += bytes.length;
        return bytes;
    }

    private static long adler(byte[] bytes, int offset, int length) {
        Adler32 checksum = new Adler32();
        checksum.update(bytes, offset, length);
        return checksum.getValue();
    }

    private static TercetException damage(String what) {
        return new TercetException(ErrorCode.CORRUPT, what);
    }
}
