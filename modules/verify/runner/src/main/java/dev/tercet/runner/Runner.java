package dev.tercet.runner;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What bin/test runs after the build, in the root of the source tree. Its arguments are options for the tests' JVMs, and
 * its own settings are system properties.
 */
public final class Runner {
    private static final long POLL_MILLIS = 150;

    private final boolean quick = Boolean.getBoolean("quick");

    /** The start of the names of the stages or jobs to run. */
    private final Pattern only = Pattern.compile(System.getProperty("only", ""));

    private final long buildMillis = Long.getLong("build.millis", 0);
    private final long buildProcessorMillis = Long.getLong("build.processor.millis", 0);
    private final long startNanos = System.nanoTime();
    private final Path root = Path.of("").toAbsolutePath();
    private final Forks forks;
    private final Report report;

    private Runner(List<String> flags) throws IOException {
        forks = new Forks(Files.createDirectories(root.resolve("target/tests")), quick, flags);
        String skips = System.getenv("TERCET_EXPECTED_SKIPS");
        report = new Report(System.out, forks, skips == null ? ExpectedSkips.ANY : ExpectedSkips.read(Path.of(skips)));
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Runner runner = new Runner(List.of(arguments));
        List<Run> runs = runner.run(runner.jobs());
        Report.writeCosts(runs, runner.root.resolve("target/costs.tsv"));
        System.exit(runner.report.conclude(runs, runner.buildMillis, runner.buildProcessorMillis / 1e3) ? 0 : 1);
    }

    private List<Job> jobs() throws IOException {
        Plan plan = new Plan(
                forks,
                Cost.read(root.resolve("modules/verify/runner/costs.tsv")),
                forks.flags().contains("-Dtercet.full=true"));
        return MavenModule.allUnder(root).parallelStream()
                .flatMap(module -> jobsOf(plan, module).stream())
                .filter(job -> only.matcher(job.name()).lookingAt()
                        || only.matcher(job.stage().toString()).matches())
                .toList();
    }

    private static List<Job> jobsOf(Plan plan, MavenModule module) {
        try {
            return plan.jobsOf(module);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private List<Run> run(List<Job> jobs) throws IOException, InterruptedException {
        Machine machine = Machine.current();
        Schedule schedule = new Schedule(jobs, machine);
        System.out.printf(
                "Running %d jobs on %d cores. Their logs are in %s.%n", jobs.size(), machine.cores(), forks.output());
        List<Run> runs = new ArrayList<>();
        while (!schedule.isOver()) {
            // One at a time, because Linux lets an ordinary user change a session's weight only ten times a second.
            Optional<Job> next = schedule.start(nowMillis());
            if (next.isPresent()) {
                runs.add(new Run(next.get(), forks, nowMillis()));
            }
            Thread.sleep(POLL_MILLIS);
            for (Run run : runs.stream().filter(run -> !run.isOver()).toList()) {
                run.poll(nowMillis()).forEach(result -> report.print(run.job, result));
                if (run.job.stage() == Stage.SEEDS) {
                    // One test runs all the seeds, and prints each one that fails long before it ends.
                    run.log.newLines().forEach(line -> System.out.println("seeds: " + line));
                }
                if (run.isOver()) {
                    report.ended(run);
                    schedule.ended(run.job);
                }
            }
        }
        return runs;
    }

    private long nowMillis() {
        return buildMillis + (System.nanoTime() - startNanos) / 1_000_000;
    }
}
