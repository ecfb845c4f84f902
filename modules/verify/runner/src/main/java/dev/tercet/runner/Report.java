package dev.tercet.runner;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Prints failures as they come, a line for each job that ends, and at last the times and counts of each stage. */
record Report(PrintStream out, Forks forks, ExpectedSkips skips) {
    private static final int MOST_LINES_OF_A_FAILURE = 150;
    private static final Pattern FOREIGN_FRAME = Pattern.compile("\\s+at (?!dev\\.tercet\\.(?!runner\\.Worker)).*");

    void print(Job job, Result result) {
        if (result.kind() == Result.Kind.FAILED) {
            out.println("FAILED " + result.test() + ", whose log is " + forks.log(job.name()));
            result.detail()
                    .lines()
                    .filter(line -> !FOREIGN_FRAME.matcher(line).matches())
                    .limit(MOST_LINES_OF_A_FAILURE)
                    .forEach(line -> out.println("    " + line));
        } else if (result.kind() == Result.Kind.SKIPPED) {
            out.println("skipped " + result.test() + ": " + result.detail());
        }
    }

    void ended(Run run) {
        out.printf(
                Locale.ROOT,
                "%6s  %-6s %4d tests %5.0f s %5.1f cores  %s%n",
                minutes(run.endMillis),
                run.count(Result.Kind.FAILED) == 0 ? "ok" : "FAILED",
                run.count(Result.Kind.PASSED) + run.count(Result.Kind.FAILED),
                run.seconds(),
                run.processorSeconds() / run.seconds(),
                run.job.name());
    }

    /** Returns whether tests ran, and all of them passed or were expected to be skipped. */
    boolean conclude(List<Run> runs, long buildMillis, double buildProcessorSeconds) {
        String row = "%-10s %7s %7s %7s %,12.0f %7s%n";
        out.printf("%n%-10s %7s %7s %7s %12s %7s%n", "stage", "from", "to", "wall", "processor s", "tests");
        String built = minutes(buildMillis);
        out.printf(Locale.ROOT, row, "build", minutes(0), built, built, buildProcessorSeconds, "");
        for (Stage stage : Stage.values()) {
            List<Run> own =
                    runs.stream().filter(run -> run.job.stage() == stage).toList();
            if (!own.isEmpty()) {
                long from = own.stream().mapToLong(run -> run.startMillis).min().orElseThrow();
                long to = endMillis(own);
                out.printf(
                        Locale.ROOT,
                        row,
                        stage,
                        minutes(from),
                        minutes(to),
                        minutes(to - from),
                        processorSeconds(own),
                        count(own, Result.Kind.PASSED) + count(own, Result.Kind.FAILED));
            }
        }
        long passed = count(runs, Result.Kind.PASSED);
        long failed = count(runs, Result.Kind.FAILED);
        String end = minutes(Math.max(buildMillis, endMillis(runs)));
        out.printf(
                Locale.ROOT,
                row,
                "all",
                minutes(0),
                end,
                end,
                buildProcessorSeconds + processorSeconds(runs),
                passed + failed);
        runs.stream()
                .flatMap(run -> run.results.stream())
                .filter(result -> result.kind() == Result.Kind.FAILED)
                .forEach(result -> out.println("FAILED " + result.test()));
        List<Result> forbidden = runs.stream()
                .flatMap(run -> run.results.stream())
                .filter(skips::forbids)
                .toList();
        forbidden.forEach(
                result -> out.println("NOT EXPECTED TO BE SKIPPED " + result.test() + ": " + result.detail()));
        out.printf("%d passed, %d failed, %d skipped%n", passed, failed, count(runs, Result.Kind.SKIPPED));
        return passed > 0 && failed == 0 && forbidden.isEmpty();
    }

    /** In the form that {@link Cost#read} reads. */
    static void writeCosts(List<Run> runs, Path file) throws IOException {
        Files.write(
                file,
                runs.stream()
                        .sorted(Comparator.comparing(run -> run.job.name()))
                        .map(run -> String.format(
                                Locale.ROOT,
                                "%s\t%.0f\t%.1f",
                                run.job.name(),
                                run.seconds(),
                                run.processorSeconds() / run.seconds()))
                        .toList());
    }

    private static long endMillis(List<Run> runs) {
        return runs.stream().mapToLong(run -> run.endMillis).max().orElse(0);
    }

    private static double processorSeconds(List<Run> runs) {
        return runs.stream().mapToDouble(Run::processorSeconds).sum();
    }

    private static long count(List<Run> runs, Result.Kind kind) {
        return runs.stream().mapToLong(run -> run.count(kind)).sum();
    }

    private static String minutes(long millis) {
        return String.format(Locale.ROOT, "%d:%02d", millis / 60_000, millis / 1_000 % 60);
    }
}
