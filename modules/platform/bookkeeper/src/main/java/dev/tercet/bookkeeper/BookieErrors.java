package dev.tercet.bookkeeper;

import com.google.common.base.Throwables;
import org.rocksdb.RocksDBException;

/**
 * Tells damage to a bookie's files from other failures. BookKeeper throws IOException for both. Only what is known to
 * be a complaint about stored bytes counts as damage, because a passing failure can strike both bookies of a ledger at
 * once, and can look like anything: with no file descriptor left, even a host's name cannot be resolved.
 */
final class BookieErrors {
    private BookieErrors() {}

    static boolean isDamagedIndex(Throwable failure) {
        if (!(Throwables.getRootCause(failure) instanceof RocksDBException rocks) || rocks.getStatus() == null) {
            return false;
        }
        return switch (rocks.getStatus().getCode()) {
            case Corruption, NotFound, NotSupported, InvalidArgument -> true;
            case IOError -> String.valueOf(rocks.getMessage()).contains("No such file");
            default -> false;
        };
    }

    /** The index points at bytes that are not the entry, or that give an impossible length. */
    static boolean isDamagedEntry(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        // BookKeeper's classes for these are not public.
        return cause instanceof IllegalArgumentException
                || String.valueOf(cause.getMessage()).matches("Read past EOF|.* Short read\\.")
                || (cause.getClass().getName().contains("EntryLookupException") && !isUnopenedEntryLog(cause));
    }

    /** BookKeeper calls every file that it cannot open missing, and drops the reason. */
    static boolean isUnopenedEntryLog(Throwable failure) {
        return Throwables.getRootCause(failure).getClass().getName().endsWith("MissingLogFileException");
    }
}
