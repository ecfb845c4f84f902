package dev.tercet.runner;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A job that has started, and what its JVM has reported so far. Times count from the start of all tests. */
final class Run {
    final Job job;
    final long startMillis;
    final List<Result> results = new ArrayList<>();
    final Tail log;
    long endMillis;

    private final Process process;
    private final Tail reported;
    private boolean over;

    Run(Job job, Forks forks, long nowMillis) throws IOException {
        this.job = job;
        startMillis = nowMillis;
        reported = new Tail(forks.results(job.name()));
        log = new Tail(forks.log(job.name()));
        process = forks.run(job);
    }

    /** Returns the results that are new. A JVM that ends before its tests do counts as a failed test. */
    List<Result> poll(long nowMillis) throws IOException {
        over = !process.isAlive();
        endMillis = nowMillis;
        List<Result> fresh =
                new ArrayList<>(reported.newLines().stream().map(Result::parse).toList());
        results.addAll(fresh);
        if (over && (count(Result.Kind.END) == 0 || process.exitValue() != 0)) {
            String detail = "Its JVM ended too early, or badly, with the code " + process.exitValue() + ".";
            fresh.add(new Result(Result.Kind.FAILED, job.name(), 0, detail));
            results.add(fresh.getLast());
        }
        return fresh;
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
