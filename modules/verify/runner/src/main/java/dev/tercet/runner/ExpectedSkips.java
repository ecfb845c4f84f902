package dev.tercet.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** @param excuses a test may be skipped if its name or its reason contains one of these */
record ExpectedSkips(List<String> excuses) {
    static final ExpectedSkips ANY = new ExpectedSkips(List.of(""));

    static ExpectedSkips read(Path file) throws IOException {
        return new ExpectedSkips(Files.readAllLines(file).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .toList());
    }

    boolean forbids(Result result) {
        return result.kind() == Result.Kind.SKIPPED
                && excuses.stream().noneMatch((result.test() + ": " + result.detail())::contains);
    }
}
