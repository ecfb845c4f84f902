package dev.tercet.bookkeeper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Folders in which a server has files open. Those files go on taking writes when a folder is deleted or replaced. */
final class OpenFolders {
    private final Map<Path, Object> fileKeys = new LinkedHashMap<>();

    OpenFolders(List<Path> folders) throws IOException {
        for (Path folder : folders) {
            fileKeys.put(folder, fileKey(folder));
        }
    }

    /** The whole node must stop, since only its restart makes the logs check the copies that it holds. */
    void requireUnchanged() throws IOException, Supervisor.Fatal {
        for (Map.Entry<Path, Object> folder : fileKeys.entrySet()) {
            if (!folder.getValue().equals(fileKey(folder.getKey()))) {
                throw new Supervisor.Fatal(folder.getKey() + " was deleted or replaced while it was in use");
            }
        }
    }

    private static Object fileKey(Path folder) throws IOException {
        try {
            return Objects.requireNonNullElse(
                    Files.readAttributes(folder, BasicFileAttributes.class).fileKey(), "unknown");
        } catch (NoSuchFileException gone) {
            return "none";
        }
    }
}
