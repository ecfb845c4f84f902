package dev.tercet.runner;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A job that has started, and what its JVM has reported so far. Times count from the start of all tests. */
final class Run {
    final Job job;
    final long startMillis;
    final List<Result> results = new ArrayList<>();
    long endMillis;

    private final Process process;
    private final Path file;
    private int bytesRead;
    private boolean over;

    Run(Job job, Forks forks, long nowMillis) throws IOException {
        this.job = job;
        startMillis = nowMillis;
        file = forks.results(job.name());
        process = forks.run(job);
    }

    /** Returns the results that are new. A JVM that ends before its tests do counts as a failed test. */
    List<Result> poll(long nowMillis) throws IOException {
        over = !process.isAlive();
        endMillis = nowMillis;
        int known = results.size();
        if (Files.size(file) > bytesRead) {
            byte[] bytes = Files.readAllBytes(file);
            for (int end = bytesRead; end < bytes.length; end++) {
                if (bytes[end] == '\n') {
                    results.add(Result.parse(new String(bytes, bytesRead, end - bytesRead, StandardCharsets.UTF_8)));
                    bytesRead = end + 1;
                }
            }
        }
        if (over && (count(Result.Kind.END) == 0 || process.exitValue() != 0)) {
            String detail = "Its JVM ended too early, or badly, with the code " + process.exitValue() + ".";
            results.add(new Result(Result.Kind.FAILED, job.name(), 0, detail));
        }
        return List.copyOf(results.subList(known, results.size()));
    }

    boolean isOver() {
        return over;
    }

    long count(Result.Kind kind) {
        return results.stream().filter(result -> result.kind() == kind).count();
    }

    double seconds() {
        return (endMillis - startMillis) / 1e3;
    }

    double processorSeconds() {
        return results.stream()
                .filter(result -> result.kind() == Result.Kind.END)
                .mapToDouble(Result::seconds)
                .sum();
    }
}
