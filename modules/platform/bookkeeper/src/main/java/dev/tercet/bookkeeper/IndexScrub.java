package dev.tercet.bookkeeper;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.WALRecoveryMode;

/**
 * Reads a bookie's two RocksDB databases as its next start would. A running bookie answers from their caches and from
 * their newest entries in memory, and so passes checks on entries that it could not find again.
 */
final class IndexScrub {
    static final List<String> FOLDERS = List.of("ledgers/current/ledgers", "ledgers/current/locations");

    /** A file can be replaced, or be half written, while it is read. Damage is what fails every time. */
    private static final int ATTEMPTS = 3;

    private static final long PAUSE_MILLIS = 500;

    private IndexScrub() {}

    /** Returns the damaged tables, and the folders of the databases that cannot be opened with all their entries. */
    static Set<Path> damageIn(Path bookie, Consumer<Path> dropCache) throws IOException, InterruptedException {
        Set<Path> damaged = new HashSet<>();
        for (String name : FOLDERS) {
            Path folder = bookie.resolve(name);
            // Closing a file drops the process's locks on it.
            Folders.names(folder).stream()
                    .filter(file -> !file.equals("LOCK"))
                    .map(folder::resolve)
                    .forEach(dropCache);
            List<Path> suspects = check(folder);
            for (int attempt = 1; attempt < ATTEMPTS && !suspects.isEmpty(); attempt++) {
                Thread.sleep(PAUSE_MILLIS);
                suspects.retainAll(check(folder));
            }
            damaged.addAll(suspects);
        }
        return damaged;
    }

    private static List<Path> check(Path folder) throws IOException {
        List<Path> damaged = new ArrayList<>();
        try (Options options = new Options().setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords);
                RocksDB copy = RocksDB.openReadOnly(options, folder.toString())) {
            for (var listed : copy.getLiveFilesMetaData()) {
                Path file = Path.of(listed.path(), listed.fileName());
                try (SstFileReader table = new SstFileReader(options)) {
                    table.open(file.toString());
                    table.verifyChecksum();
                } catch (RocksDBException e) {
                    damaged.add(blame(file, e));
                }
            }
        } catch (RocksDBException e) {
            damaged.add(blame(folder, e));
        }
        return damaged;
    }

    private static Path blame(Path path, RocksDBException failure) throws IOException {
        if (!BookieErrors.isDamagedIndex(failure)) {
            throw new IOException("cannot check " + path + " now", failure);
        }
        return path;
    }
}
