package dev.tercet.store;

import dev.tercet.graph.PageReader;
import dev.tercet.graph.ShardFile;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A shard file on this node, and what is known about its health. It stays open while anything uses it. */
final class StoredFile {
    /** The handle of a shard that has no file, because it was empty at the origin. */
    static final int NO_HANDLE = 0;

    final int shard;
    final long epoch;
    final int handle;
    final int pages;
    /** Null if its trailer or fences are damaged. */
    private final @Nullable ShardFile content;

    boolean isDamaged;
    /** None of its pages may be used, although they pass their checksums. */
    boolean isWrong;

    /** The other replicas' files that have been found to lack what this one has lost. */
    final Set<String> uselessDonors = new HashSet<>();

    int users;
    /** Until then another replica may come back for more of its pages. */
    long wantedUntilMillis = Long.MIN_VALUE;

    StoredFile(int shard, long epoch, int handle, int pages, @Nullable ShardFile content) {
        this.shard = shard;
        this.epoch = epoch;
        this.handle = handle;
        this.pages = pages;
        this.content = content;
        this.isDamaged = content == null;
    }

    static String name(int shard, long epoch) {
        return shard + "-" + epoch;
    }

    String name() {
        return name(shard, epoch);
    }

    boolean isOnDisk() {
        return handle != NO_HANDLE;
    }

    /** Whether a copy or a repair may take pages from it. */
    boolean isSource() {
        return isOnDisk() && !isWrong;
    }

    long bytes() {
        return (long) pages * PageReader.PAGE_BYTES;
    }

    ShardFile content() {
        return Objects.requireNonNull(content, "the file could not be opened");
    }

    Inventory.File describe() {
        return new Inventory.File(shard, epoch, pages, !isDamaged, content == null ? null : content.fingerprint());
    }

    <T> T using(Supplier<T> work) {
        users++;
        try {
            return work.get();
        } finally {
            users--;
        }
    }
}
