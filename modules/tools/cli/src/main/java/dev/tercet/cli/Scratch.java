package dev.tercet.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a backup or a restore keeps its working files. */
final class Scratch {
    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description = "Where to keep what does not fit in memory. Default: the system's temporary folder.")
    private Path folder = Path.of(System.getProperty("java.io.tmpdir"));

    Path folder() {
        return folder;
    }
}
