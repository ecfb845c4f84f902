package dev.tercet.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;

/** How long a job takes, and how many cores are set aside for it meanwhile. */
record Cost(int seconds, double cores) {
    /** Each line has a job's name, its seconds and its cores. */
    static Map<String, Cost> read(Path file) throws IOException {
        return Files.readAllLines(file).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .map(line -> line.split("\t"))
                .collect(Collectors.toMap(
                        fields -> fields[0],
                        fields -> new Cost(Integer.parseInt(fields[1]), Double.parseDouble(fields[2]))));
    }
}
