package dev.tercet.fakes;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Arrays;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One file's bytes, and how many of them would survive a power cut. */
final class Content {
    private byte[] bytes = new byte[0];
    private int size;
    private int syncedSize;
    private boolean nameSynced;

    /** What the disk still holds if a truncation has not reached it, or null. */
    private byte @Nullable [] beforeTruncation;

    /** A byte that the device cannot read, or -1. */
    long unreadableOffset = -1;

    /** Damage that the page cache hides for now. */
    private Runnable onceUncached = () -> {};

    int size() {
        return size;
    }

    void append(byte[] more, int offset, int length) {
        if (size + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * size));
        }
        System.arraycopy(more, offset, bytes, size, length);
        size += length;
    }

    byte[] read(long offset, int length) {
        if (offset < 0 || length < 0 || offset > size - length) {
            throw new TercetException(ErrorCode.CORRUPT, "the file ends before byte " + (offset + length));
        }
        return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }

    void truncate(long newSize) {
        if (newSize < syncedSize && beforeTruncation == null) {
            beforeTruncation = Arrays.copyOf(bytes, syncedSize);
        }
        size = (int) Math.min(size, newSize);
        syncedSize = Math.min(syncedSize, size);
        if (unreadableOffset >= size) {
            unreadableOffset = -1;
        }
    }

    void sync() {
        syncedSize = size;
        nameSynced = true;
        beforeTruncation = null;
    }

    /** The unsynced bytes are lost. That shows at once, because the real disk then drops the file from the cache. */
    void failSync() {
        Arrays.fill(bytes, syncedSize, size, (byte) 0);
    }

    /** Returns whether the file is still there. */
    boolean losePower(RandomGenerator random) {
        if (!nameSynced && random.nextBoolean()) {
            return false;
        }
        if (beforeTruncation != null && random.nextBoolean()) {
            bytes = beforeTruncation;
            size = bytes.length;
        } else if (size > syncedSize) {
            size = random.nextInt(syncedSize, size + 1);
            if (size > syncedSize && random.nextBoolean()) {
                int hole = random.nextInt(syncedSize, size);
                Arrays.fill(bytes, hole, random.nextInt(hole, size) + 1, (byte) 0);
            }
        }
        sync();
        return true;
    }

    void damage(RandomGenerator random) {
        if (size > 0 && random.nextInt(4) == 0) {
            cutShort(random.nextInt(size));
        } else if (size > 0) {
            flipBit(random.nextInt(size), random.nextInt(8));
        }
        sync();
    }

    void flipBit(int offset, int bit) {
        bytes[Objects.checkIndex(offset, size)] ^= (byte) (1 << bit);
    }

    void flipBitBehindCache(int offset, int bit) {
        onceUncached = () -> flipBit(offset, bit);
    }

    void dropCache() {
        onceUncached.run();
        onceUncached = () -> {};
    }

    void cutShort(int newSize) {
        truncate(newSize);
        sync();
    }

    Content copy() {
        Content copy = new Content();
        copy.append(bytes, 0, size);
        copy.sync();
        return copy;
    }
}
