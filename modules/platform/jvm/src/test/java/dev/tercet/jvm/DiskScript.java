package dev.tercet.jvm;

import dev.tercet.platform.Disk;
import dev.tercet.platform.DiskError;
import java.nio.file.Path;
import java.util.List;

/** Runs calls such as {@code sync:log/1} on a real disk, and prints how each ended. A test traces this process. */
final class DiskScript {
    private DiskScript() {}

    public static void main(String[] arguments) {
        Disk disk = new FileDisk(Path.of(arguments[0]));
        System.out.println("ready");
        for (String step : List.of(arguments).subList(1, arguments.length)) {
            System.out.println(outcomeOf(disk, step.split(":")));
        }
    }

    private static String outcomeOf(Disk disk, String[] step) {
        try {
            switch (step[0]) {
                case "list" -> disk.list(step[1]);
                case "read" -> disk.readAll(step[1]);
                case "rename" -> disk.rename(step[1], step[2]);
                case "delete" -> disk.delete(step[1]);
                default -> append(disk, step[1], step[0].equals("sync"));
            }
            return "done";
        } catch (DiskError error) {
            return error.isRepeatable() ? "may be repeated" : "must not be repeated";
        }
    }

    private static void append(Disk disk, String path, boolean sync) {
        try (Disk.File file = disk.open(path)) {
            file.append(new byte[3], 0, 3);
            if (sync) {
                file.sync();
            }
        }
    }
}
