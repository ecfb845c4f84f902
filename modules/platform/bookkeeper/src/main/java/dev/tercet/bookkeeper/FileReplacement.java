package dev.tercet.bookkeeper;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;

/**
 * One request that the bookie get rid of the bytes of deleted ledgers. BookKeeper ends a journal or an entry log only when it is
 * full, so this fills both with a ledger of zeros, and deletes that. Its garbage collector does the rest.
 */
final class FileReplacement {
    private static final int ENTRY_BYTES = 1 << 20;

    /** Two files' worth, because the collector overlooks a file that it has compacted into until a later one has ended. */
    private static final int ENTRIES = 2 * (BookieSettings.FILE_MIB + 1);

    /** It all takes about 25 s. An attempt that a restart of the bookie has broken is given up, and made again. */
    private static final long PATIENCE_NANOS = 180_000_000_000L;

    final CompletableFuture<Void> done = new CompletableFuture<>();
    private final long beganNanos = System.nanoTime();
    private final LedgerIds ids;
    private final Ledgers.Author author;
    private List<Path> old = List.of();
    private long ledger;
    private int written;
    private boolean isDeleted;

    FileReplacement(LedgerIds ids, String node) {
        this.ids = ids;
        this.author = new Ledgers.Author("filler of " + node, System.currentTimeMillis());
    }

    /** Writes one entry a call, so that the lanes' appends never queue behind many. */
    void advance(Bookie bookie, FailStopStorage storage, BookieFolders folders) throws InterruptedException {
        try {
            if (written == 0) {
                old = stale(folders, storage, ids.live().get());
                for (long abandoned : ids.leftBefore(author).get()) {
                    ids.delete(abandoned).get();
                }
                ledger = ids.create(author).get();
            }
            if (written < ENTRIES) {
                byte[] entry = new StoredEntry(ledger, written++, -1, 0, new byte[ENTRY_BYTES]).encode();
                bookie.recoveryAddEntry(Unpooled.wrappedBuffer(entry), (_, _, _, _, _) -> {}, null, new byte[0]);
            } else if (!isDeleted) {
                // Entries that are still in the write cache when their ledger is deleted never reach an entry log.
                if (storage.getLocation(ledger, ENTRIES - 1) != 0) {
                    ids.delete(ledger).get();
                    isDeleted = true;
                }
            } else if (old.stream().noneMatch(Files::exists)) {
                done.complete(null);
            }
            if (System.nanoTime() - beganNanos > PATIENCE_NANOS) {
                fail("some of the bookie's old files are still in use");
            }
        } catch (BookieException | IOException | ExecutionException e) {
            fail(e.toString());
        }
    }

    private void fail(String why) {
        done.completeExceptionally(new TercetException(ErrorCode.NOT_READY, why));
    }

    /** The files that may have bytes of deleted ledgers. */
    private static List<Path> stale(BookieFolders folders, FailStopStorage storage, Set<Long> live) throws IOException {
        Path journals = folders.current().resolve(LocalBookie.JOURNAL);
        Path logs = folders.entryLogs();
        return Stream.of(
                        Folders.names(journals).stream()
                                .filter(name -> name.endsWith(".txn"))
                                .map(journals::resolve),
                        Folders.names(logs).stream()
                                .filter(name -> name.contains(".log") && !storage.hasOnly(name, live))
                                .map(logs::resolve),
                        folders.setAside().stream())
                .flatMap(paths -> paths)
                .toList();
    }
}
