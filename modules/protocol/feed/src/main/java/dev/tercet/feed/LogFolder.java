package dev.tercet.feed;

import dev.tercet.platform.Disk;
import dev.tercet.platform.LabelledDisk;
import dev.tercet.platform.Scheduler;
import java.util.List;
import java.util.function.Function;

/** The folder of one {@link EpochLog}. Each call that touches the disk waits for it. */
final class LogFolder {
    private final Scheduler scheduler;
    private final Disk disk;
    private final String path;
    private final LogRecords records;
    private int openFiles;

    LogFolder(Scheduler scheduler, Disk disk, String path, LogRecords records) {
        this.records = records;
        this.scheduler = scheduler;
        this.disk = disk;
        this.path = path;
    }

    LogRecords records() {
        return records;
    }

    /** Where the disk puts the files of this folder that have lost their labels. */
    LogFolder unlabelled() {
        return new LogFolder(scheduler, disk, LabelledDisk.SET_ASIDE + "/" + path, records);
    }

    /** What the numbered subfolders hold, by names that are relative to this folder. */
    List<String> listNested() {
        return scheduler.offload(() -> disk.list(path).stream()
                .filter(name -> Character.isDigit(name.charAt(0)))
                .flatMap(name -> disk.list(path(name)).stream().map(inner -> name + "/" + inner))
                .toList());
    }

    String path(String name) {
        return path + "/" + name;
    }

    List<String> list() {
        return scheduler.offload(() -> disk.list(path));
    }

    /** Creates the file if it does not exist. */
    <T> T withFile(String name, Function<Disk.File, T> work) {
        openFiles++;
        try {
            return scheduler.offload(() -> {
                try (Disk.File file = disk.open(path(name))) {
                    return work.apply(file);
                }
            });
        } finally {
            openFiles--;
        }
    }

    boolean isInUse() {
        return openFiles > 0;
    }

    void sync(String name) {
        withFile(name, file -> {
            file.sync();
            return name;
        });
    }

    void dropCache(String name) {
        withFile(name, file -> {
            file.dropCache();
            return name;
        });
    }

    /** Puts the copy in the file's place, and keeps the file under another name. */
    void replace(String name, String copy, String keptAs) {
        scheduler.offload(() -> {
            disk.rename(path(name), path(keptAs));
            disk.rename(path(copy), path(name));
        });
    }

    void delete(String name) {
        scheduler.offload(() -> disk.delete(path(name)));
    }

    @Override
    public String toString() {
        return path;
    }
}
