package dev.tercet.tally;

import dev.tercet.platform.Disk;
import dev.tercet.platform.LabelledDisk;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the files that a replica can no longer use as they are, because they are damaged, too old or half copied. They
 * get a suffix, and stay in their folder. All calls block on the disk.
 */
final class SetAside {
    private static final String SUFFIX = ".aside-";

    private SetAside() {}

    /** Sets aside the snapshot and the log. Whatever a crash leaves of them is either a true state, or fails to load. */
    static void table(Disk disk, Identity identity) {
        String log = identity.tablePath(Store.LOG);
        disk.list(log).reversed().stream()
                .filter(Segment::isName)
                .forEach(name -> file(disk, log + "/" + name, log + "/" + name));
        String snapshot = identity.tablePath(Store.SNAPSHOT);
        disk.list(identity.tableFolder()).stream()
                .filter(name -> name.equals(Store.SNAPSHOT) || name.equals(Store.NEW_SNAPSHOT))
                .forEach(name -> file(disk, identity.tablePath(name), snapshot));
    }

    /** Sets aside a copy of the end of a log's file, unless there is no whole entry in it. */
    static void end(Disk disk, Segment segment, long from) {
        List<Salvage.Piece<Entry>> whole = Salvage.ofLog(segment.file(), from).entries();
        if (!whole.isEmpty()) {
            try (Disk.File draft = disk.open(segment.path + ChangeLog.DRAFT)) {
                whole.forEach(piece -> EntryBytes.in(segment.file(), piece.offset(), piece.value())
                        .appendTo(draft));
                draft.sync();
            }
            file(disk, segment.path + ChangeLog.DRAFT, segment.path);
        }
    }

    /** @param stem the path without any suffix */
    static void file(Disk disk, String path, String stem) {
        disk.rename(path, freePath(disk, stem));
    }

    static boolean isOne(String path) {
        return path.contains(SUFFIX);
    }

    static List<String> paths(Disk disk, Identity identity) {
        return Stream.of(identity.tableFolder(), identity.tablePath(Store.LOG))
                .flatMap(folder -> disk.list(folder).stream()
                        .filter(name -> name.matches("\\w+\\" + SUFFIX + "\\d+"))
                        .map(name -> folder + "/" + name))
                .toList();
    }

    /**
     * The files that the {@link LabelledDisk} has set aside because they lost their labels. One whose label can still be
     * read belongs to something else.
     */
    static List<String> unlabelled(Disk disk, Identity identity) {
        String log = LabelledDisk.SET_ASIDE + "/" + identity.tablePath(Store.LOG);
        return Stream.concat(
                        Stream.of(LabelledDisk.SET_ASIDE + "/" + identity.tablePath(Store.SNAPSHOT)),
                        disk.list(log).stream().map(name -> log + "/" + name))
                .flatMap(folder -> disk.list(folder).stream().map(number -> folder + "/" + number))
                .filter(path -> !LabelledDisk.hasLabel(disk, path))
                .toList();
    }

    private static String freePath(Disk disk, String stem) {
        int slash = stem.lastIndexOf('/');
        List<String> taken = disk.list(stem.substring(0, slash));
        int number = 1;
        while (taken.contains(stem.substring(slash + 1) + SUFFIX + number)) {
            number++;
        }
        return stem + SUFFIX + number;
    }
}
