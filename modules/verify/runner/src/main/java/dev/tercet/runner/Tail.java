package dev.tercet.runner;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Follows a small file that another process is writing. */
final class Tail {
    private final Path file;
    private int bytesRead;

    Tail(Path file) {
        this.file = file;
    }

    /** The lines that have been completed since the last call. */
    List<String> newLines() throws IOException {
        List<String> lines = new ArrayList<>();
        if (Files.size(file) > bytesRead) {
            byte[] bytes = Files.readAllBytes(file);
            for (int end = bytesRead; end < bytes.length; end++) {
                if (bytes[end] == '\n') {
                    lines.add(new String(bytes, bytesRead, end - bytesRead, StandardCharsets.UTF_8));
                    bytesRead = end + 1;
                }
            }
        }
        return lines;
    }
}
