package dev.tercet.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a backup or a restore sorts. */
final class Scratch {
    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description = "Where to sort what does not fit in memory. Default: the system's temporary folder.")
    private Path folder = Path.of(System.getProperty("java.io.tmpdir"));

    Path folder() {
        return folder;
    }
}
