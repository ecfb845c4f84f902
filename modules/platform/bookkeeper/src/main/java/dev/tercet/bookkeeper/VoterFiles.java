package dev.tercet.bookkeeper;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapshotInfo;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's snapshots and transaction log, with a {@link VoterManifest} kept beside them. A load gives the newest
 * state or fails; it never gives an older or partial one.
 *
 * <p>The manifest lists only what is already synced. So it need not be synced after each transaction: if a power cut
 * leaves an older manifest, the files hold more than it asks for. Thread-safe.
 */
final class VoterFiles extends FileTxnSnapLog {
    private interface LogWrite {
        boolean run() throws IOException;
    }

    private final Path state;
    private final Object snapshotting = new Object();
    /** The synced transactions after the newest snapshot. */
    private final NavigableSet<Long> zxids;

    private final List<Long> unsynced = new ArrayList<>();
    private long snapshotZxid;
    private volatile VoterManifest manifest;
    private @Nullable RandomAccessFile manifestFile;
    private @Nullable VoterMemory memory;
    private volatile boolean failedToLoad;
    private volatile boolean failedToLog;

    private VoterFiles(Path folder, VoterManifest manifest, VoterCheck.Contents contents) throws IOException {
        super(folder.toFile(), folder.toFile());
        this.state = stateIn(folder);
        this.manifest = manifest;
        this.snapshotZxid = contents.snapshotZxid();
        this.zxids = new TreeSet<>(contents.zxids());
    }

    /** The subfolder that ZooKeeper works in. */
    static Path stateIn(Path folder) {
        return folder.resolve(version + VERSION);
    }

    static void createEmpty(Path folder) throws IOException {
        Path state = Files.createDirectories(stateIn(folder));
        writeSnapshot(state, new DataTree(), Map.of(), 0);
        Folders.replace(state.resolve(VoterManifest.FILE), VoterManifest.EMPTY.encode());
        Folders.sync(folder);
    }

    /** Fails with CORRUPT unless the folder holds the voter's newest state in full. */
    static VoterFiles open(Path folder) throws IOException {
        Path state = stateIn(folder);
        VoterManifest manifest = VoterCheck.readManifest(state);
        VoterCheck.Contents contents = VoterCheck.verify(state, manifest);
        long newest = contents.zxids().isEmpty()
                ? contents.snapshotZxid()
                : contents.zxids().last();
        if (ZxidUtils.getEpochFromZxid(newest) > manifest.currentEpoch()) {
            throw new TercetException(ErrorCode.CORRUPT, "it stopped while it was catching up");
        }
        // A killed process may have left transactions unsynced, and the voter is about to vouch for them.
        for (Path log : contents.logs()) {
            Folders.sync(log);
        }
        restoreEpoch(state, QuorumPeer.CURRENT_EPOCH_FILENAME, manifest.currentEpoch());
        restoreEpoch(state, QuorumPeer.ACCEPTED_EPOCH_FILENAME, manifest.acceptedEpoch());
        return new VoterFiles(folder, manifest, contents);
    }

    private static void restoreEpoch(Path state, String name, long epoch) throws IOException {
        byte[] bytes = Long.toString(epoch).getBytes(US_ASCII);
        if (!Folders.names(state).contains(name) || !Arrays.equals(Files.readAllBytes(state.resolve(name)), bytes)) {
            try {
                Folders.replace(state.resolve(name), bytes);
            } catch (IOException full) {
                overwriteEpoch(state, name, epoch);
            }
        }
    }

    /** In place, so that it works on a full disk. ZooKeeper reads the file only as it loads, just after it has been checked. */
    private static void overwriteEpoch(Path state, String name, long epoch) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(state.resolve(name).toFile(), "rw")) {
            file.writeBytes(Long.toString(epoch));
            file.setLength(file.getFilePointer());
        }
    }

    /** Returns the number of bytes read. Fails with CORRUPT if a restart would find the files damaged. */
    long verify() throws IOException {
        VoterManifest stored;
        synchronized (this) {
            stored = VoterCheck.readManifest(state);
        }
        return VoterCheck.verify(state, stored).bytes();
    }

    /** After a failed load or write, the tree or the log may lack transactions, and the voter must start again. */
    boolean hasFailed() {
        return failedToLoad || failedToLog;
    }

    @Override
    public synchronized long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
            throws IOException {
        boolean failedBefore = failedToLoad;
        failedToLoad = true;
        long zxid = super.restore(tree, sessions, listener);
        SnapshotInfo loaded = getLastSnapshotInfo();
        if (zxid < 0 || loaded == null || loaded.zxid < snapshotZxid) {
            throw new IOException("ZooKeeper did not load " + Util.makeSnapshotName(snapshotZxid));
        }
        failedToLoad = failedBefore;
        return zxid;
    }

    /** ZooKeeper reads its log again at every election. */
    @Override
    public synchronized long fastForwardFromEdits(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
            throws IOException {
        Set<Long> missing = new TreeSet<>(zxids.tailSet(tree.lastProcessedZxid, false));
        long zxid = super.fastForwardFromEdits(tree, sessions, (header, transaction, digest) -> {
            missing.remove(header.getZxid());
            listener.onTxnLoaded(header, transaction, digest);
        });
        if (!missing.isEmpty()) {
            throw new IOException("ZooKeeper did not load " + missing.size() + " transactions of the log");
        }
        return zxid;
    }

    @Override
    public synchronized boolean append(Request request) throws IOException {
        boolean appended = log(() -> super.append(request));
        if (appended) {
            unsynced.add(request.getHdr().getZxid());
        }
        return appended;
    }

    @Override
    public synchronized void commit() throws IOException {
        log(() -> {
            super.commit();
            return true;
        });
        if (!unsynced.isEmpty()) {
            zxids.addAll(unsynced);
            list(unsynced.getLast(), false);
            unsynced.clear();
        }
    }

    /** ZooKeeper would go on in the same file after a failure, and acknowledge transactions that cannot be read back. */
    private boolean log(LogWrite write) throws IOException {
        if (failedToLog) {
            throw new IOException("an earlier write to the log has failed");
        }
        try {
            return write.run();
        } catch (IOException failure) {
            failedToLog = true;
            throw failure;
        }
    }

    @Override
    public synchronized boolean truncateLog(long zxid) {
        unsynced.clear();
        zxids.tailSet(zxid, false).clear();
        try {
            list(Math.min(zxid, manifest.loggedZxid()), true);
        } catch (IOException e) {
            return false;
        }
        return super.truncateLog(zxid);
    }

    /**
     * ZooKeeper does not sync most snapshots, and on a full disk it puts a partial one in place of a good one. Either
     * could ruin every voter at once.
     */
    @Override
    public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) throws IOException {
        synchronized (snapshotting) {
            long zxid = tree.lastProcessedZxid;
            Path file = writeSnapshot(state, tree, sessions, zxid);
            synchronized (this) {
                snapshotZxid = Math.max(snapshotZxid, zxid);
                zxids.headSet(snapshotZxid, true).clear();
                closeManifest(); // Opening it again brings it back if somebody has deleted it.
                list(manifest.loggedZxid(), true);
            }
            return file.toFile();
        }
    }

    private static Path writeSnapshot(Path state, DataTree tree, Map<Long, Integer> sessions, long zxid)
            throws IOException {
        Path unfinished = state.resolve("unfinished-snapshot");
        Path file = state.resolve(Util.makeSnapshotName(zxid));
        new FileSnap(state.toFile()).serialize(tree, sessions, unfinished.toFile(), false);
        Folders.publish(unfinished, file);
        return file;
    }

    VoterManifest manifest() {
        return manifest;
    }

    synchronized void recordCurrentEpoch(long epoch) throws IOException {
        write(manifest.withEpochs(epoch, manifest.acceptedEpoch()), true);
        overwriteEpoch(state, QuorumPeer.CURRENT_EPOCH_FILENAME, epoch);
    }

    synchronized void recordAcceptedEpoch(long epoch) throws IOException {
        write(manifest.withEpochs(manifest.currentEpoch(), epoch), true);
        overwriteEpoch(state, QuorumPeer.ACCEPTED_EPOCH_FILENAME, epoch);
    }

    /** From now on, the memory has each manifest before the voter acknowledges what that lists. */
    synchronized void mirrorTo(VoterMemory target) throws IOException {
        if (memory == null) {
            target.remember(manifest);
            memory = target;
        }
    }

    private void list(long loggedZxid, boolean sync) throws IOException {
        write(manifest.withFiles(snapshotZxid, zxids.isEmpty() ? loggedZxid : zxids.last(), zxids.size()), sync);
    }

    /** In place, so that it works on a full disk. A write within one sector is not torn. */
    private void write(VoterManifest next, boolean sync) throws IOException {
        if (manifestFile == null) {
            manifestFile =
                    new RandomAccessFile(state.resolve(VoterManifest.FILE).toFile(), "rw");
        }
        manifestFile.seek(0);
        manifestFile.write(next.encode());
        if (memory != null) {
            memory.remember(next);
        }
        if (sync) {
            manifestFile.getFD().sync();
        }
        manifest = next;
    }

    private void closeManifest() throws IOException {
        if (manifestFile != null) {
            manifestFile.close();
            manifestFile = null;
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closeManifest();
        super.close();
    }
}
