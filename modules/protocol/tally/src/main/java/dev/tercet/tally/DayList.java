package dev.tercet.tally;

import dev.tercet.model.DayWindow;
import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The files that hold a tally's days up to some epoch. Replacing the list commits them.
 *
 * <pre>
 * magic (4) | JSON | checksum (4)
 * </pre>
 *
 * @param began the stamp after which closings are kept
 * @param through they have all closings through this epoch, and none from before an erasure that was done by then
 * @param files by shard and then by day. There is none for a day on which a shard closed nothing.
 */
record DayList(long began, long through, List<DayFile> files) {
    static final String FILE = "list";

    /** "TDL1". It stands for the version of the list, and of the files in it. */
    private static final int MAGIC = 0x54444c31;

    /** A day has the stamps after its midnight, through the next one. */
    static long dayOf(long epoch, Settings settings) {
        return Math.floorDiv(settings.stampOf(epoch) - 1, DayWindow.DAY_MILLIS);
    }

    /** Blocks on the disk. Empty if there is none, or it is damaged. */
    static Optional<DayList> read(Disk disk, Identity identity) {
        if (!disk.list(identity.dayFolder()).contains(FILE)) {
            return Optional.empty();
        }
        try (Disk.File file = disk.open(identity.dayPath(FILE))) {
            file.dropCache();
            byte[] bytes = file.read(0, Math.toIntExact(file.size()));
            Checksums.verify(bytes, 0, bytes.length, "the list of days");
            return ByteBuffer.wrap(bytes).getInt() == MAGIC
                    ? Optional.of(Json.read(
                            Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length - Checksums.BYTES), DayList.class))
                    : Optional.empty();
        } catch (TercetException damaged) {
            return Optional.empty();
        }
    }

    /** Blocks on the disk. */
    void write(Disk disk, Identity identity) {
        byte[] json = Json.write(this);
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + json.length + Checksums.BYTES);
        disk.replace(
                identity.dayPath(FILE),
                Checksums.withChecksum(out.putInt(MAGIC).put(json).array()));
    }

    /** The files that a window needs which begins at this stamp. That is a midnight, unless the days began there. */
    List<DayFile> after(long stamp) {
        return files.stream()
                .filter(file -> file.day() >= Math.floorDiv(stamp, DayWindow.DAY_MILLIS))
                .toList();
    }

    /** The same list for a cluster whose days begin at this stamp, unless they begin later in the list. */
    DayList from(long stamp) {
        return stamp <= began ? this : new DayList(stamp, through, after(stamp));
    }

    Optional<DayFile> fileOf(long day, int shard) {
        return files.stream()
                .filter(file -> file.day() == day && file.shard() == shard)
                .findFirst();
    }
}
