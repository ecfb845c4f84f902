package dev.tercet.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.tercet.bookkeeper.ColdStart.Report;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Registry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of a running voter's {@link VoterManifest} in the machine's memory, which outlives the process and is in no copy
 * of the disk. A voter that finds its disk as it left it has in effect only been paused, and may vote at once.
 *
 * <p>It also notes how far the registry has got, which can show that a disk was put back from a copy.
 *
 * <p>The voter may have run on another machine meanwhile, or another node may have had its id. So each memory has a
 * random token, and the registry says with which one each id last ran. A copy that lags may be wrong about that, which
 * {@link Sightings} allow for. Thread-safe.
 *
 * <pre>
 * token: 8 | manifest, or zeros | length: 4 | the last report that was noted, as JSON
 * </pre>
 */
final class VoterMemory implements AutoCloseable {
    /** A folder that is held in memory, and so is empty whenever the machine has started. */
    static final String PROPERTY = "tercet.memoryFolder";

    static final long NO_TOKEN = 0;

    private static final Logger LOG = LoggerFactory.getLogger(VoterMemory.class);
    private static final byte[] NOTHING = new byte[VoterManifest.EMPTY.encode().length];
    private static final int REPORT_OFFSET = Long.BYTES + NOTHING.length;

    private final @Nullable RandomAccessFile file;
    private final long token;
    private CompletableFuture<?> publishing = CompletableFuture.completedFuture(true);

    private VoterMemory(@Nullable RandomAccessFile file, long token) {
        this.file = file;
        this.token = token;
    }

    /** Without a usable file, it remembers nothing. */
    static VoterMemory open(Path voterFolder) {
        Path path = pathFor(voterFolder);
        try {
            create(path);
            if (!Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(voterFolder))) {
                throw new IOException("it belongs to another user than the voter's folder");
            }
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                if (file.length() < REPORT_OFFSET) {
                    file.writeLong(new SecureRandom().nextLong());
                    file.write(NOTHING);
                    file.seek(0);
                }
                long token = file.readLong();
                return new VoterMemory(new RandomAccessFile(path.toFile(), "rw"), token);
            }
        } catch (IOException e) {
            LOG.warn("Cannot use {}, so after a restart this voter needs more others: {}", path, e.toString());
            return new VoterMemory(null, NO_TOKEN);
        }
    }

    static Path pathFor(Path voterFolder) {
        String folder = voterFolder.toAbsolutePath().normalize().toString();
        return Path.of(
                System.getProperty(PROPERTY, "/dev/shm"),
                "tercet-voter-" + Hashing.sha256().hashString(folder, UTF_8));
    }

    private static void create(Path path) throws IOException {
        try {
            Files.createFile(path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        } catch (FileAlreadyExistsException known) {
            // The voter has run on this machine before.
        }
    }

    /** The token with which that voter last ran, by one copy of the registry. */
    static long tokenIn(DataTree tree, long voter) {
        byte[] bytes = ZooRegistry.in(tree, key(voter)).bytes();
        return bytes.length == Long.BYTES ? Longs.fromByteArray(bytes) : NO_TOKEN;
    }

    static String key(long voter) {
        return "memory-" + voter;
    }

    long token() {
        return token;
    }

    /** Must be called now and then while the voter runs. It does not block. */
    synchronized void publish(DataTree tree, long voter, Registry registry) {
        int version = ZooRegistry.in(tree, key(voter)).version();
        if (publishing.isDone() && tokenIn(tree, voter) != token) {
            publishing = registry.write(key(voter), Longs.toByteArray(token), version);
        }
    }

    /**
     * For a voter that is about to join. Once this has succeeded, a quorum of the others knows that any other memory of it
     * is out of date. This one's token must not be stored yet, since its disk may be out of date as well.
     */
    CompletableFuture<?> revokeOthers(long voter, Registry registry) {
        return registry.read(key(voter))
                .thenCompose(last -> last.version() == Registry.ABSENT
                                || Arrays.equals(last.bytes(), Longs.toByteArray(token))
                        ? CompletableFuture.completedFuture(true)
                        : registry.write(key(voter), Longs.toByteArray(new SecureRandom().nextLong()), last.version()))
                .thenAccept(isWritten -> {
                    if (!isWritten) {
                        throw new TercetException(ErrorCode.CONFLICT, "the token has changed meanwhile");
                    }
                });
    }

    synchronized boolean holds(VoterManifest manifest) throws IOException {
        byte[] bytes = NOTHING.clone();
        if (file != null) {
            file.seek(Long.BYTES);
            file.readFully(bytes);
        }
        return Arrays.equals(bytes, manifest.encode());
    }

    /** @param committed of a voter that is in a quorum, and so shows only what has been committed */
    synchronized void note(Report committed) {
        byte[] json = Json.write(committed);
        try {
            if (file != null) {
                file.seek(REPORT_OFFSET);
                file.write(Bytes.concat(Ints.toByteArray(json.length), json));
            }
        } catch (IOException full) {
            LOG.debug("Could not note how far the registry has got: {}", full.toString());
        }
    }

    /** The zxid of a committed write that came after this disk's last one, in the same past, or 0 if none is noted. */
    synchronized long forgottenBy(Report disk) {
        try {
            if (file == null || file.length() == REPORT_OFFSET) {
                return 0;
            }
            file.seek(REPORT_OFFSET);
            byte[] json = new byte[Math.clamp(file.readInt(), 0, (int) file.length())];
            file.readFully(json);
            Report noted = Json.read(json, Report.class);
            boolean isLater = noted.zxid() > disk.zxid() && ZxidUtils.getCounterFromZxid(noted.zxid()) > 0;
            return disk.holdsStateOf(noted.cluster()) && isLater && !Forks.lacks(noted, disk) ? noted.zxid() : 0;
        } catch (IOException | UncheckedIOException torn) {
            return 0;
        }
    }

    void remember(VoterManifest manifest) throws IOException {
        write(manifest.encode());
    }

    void forget() throws IOException {
        write(NOTHING);
    }

    private synchronized void write(byte[] bytes) throws IOException {
        if (file != null) {
            file.seek(Long.BYTES);
            file.write(bytes);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
