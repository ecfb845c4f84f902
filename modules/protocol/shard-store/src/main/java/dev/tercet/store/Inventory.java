package dev.tercet.store;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one replica can give to another.
 *
 * @param start its log holds the epochs after this one, through {@code logged}
 * @param isComplete its files and its log make up every shard, with no known damage
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record Inventory(String node, long start, long logged, boolean isComplete, List<File> files, List<Layer> layers) {
    /** @param checksum of its entries and their dates; null if that cannot be read, and the number of pages is then a guess */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record File(
            int shard,
            long epoch,
            int pages,
            boolean isIntact,
            @Nullable Long checksum) {
        /** Whether the two should have the same bytes, so that their pages may be mixed. */
        boolean matches(File other) {
            return shard == other.shard
                    && epoch == other.epoch
                    && (checksum == null || other.checksum == null || checksum.equals(other.checksum));
        }
    }

    /** A saved layer, which takes the shard's file to the end of the epoch. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Layer(int shard, long fileEpoch, long epoch, int pages) {}

    Optional<Layer> layer(int shard) {
        return layers.stream().filter(layer -> layer.shard == shard).findFirst();
    }

    Optional<File> file(int shard) {
        return files.stream().filter(file -> file.shard == shard).findFirst();
    }
}
