package dev.tercet.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts the JVMs of {@link Worker}s.
 *
 * @param output the folder for their logs and results
 * @param quick whether to run only the quick tests
 * @param flags further options for each JVM
 */
record Forks(Path output, boolean quick, List<String> flags) {
    /** In virtual time, pauses do no harm. */
    private static final List<String> FOR_THROUGHPUT = List.of("-XX:+UseParallelGC", "-XX:+UseTransparentHugePages");

    List<Listed> list(MavenModule module, List<String> classes) throws IOException, InterruptedException {
        String name = module.name() + ".list";
        List<String> brief = List.of(java(), "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
        if (start(brief, module, "list", name, classes).waitFor() != 0) {
            throw new IOException("cannot list the tests of " + module.name() + ":\n" + Files.readString(log(name)));
        }
        List<Listed> listed =
                Files.readAllLines(results(name)).stream().map(Listed::parse).toList();
        Files.delete(results(name));
        Files.delete(log(name));
        return listed;
    }

    Process run(Job job) throws IOException {
        // A session of its own gives each job the share of the processors that it would have as the only one.
        List<String> command = new ArrayList<>(List.of("setsid"));
        if (job.stage().background) {
            command.addAll(atIdlePriority(job.stage()));
        }
        command.add(java());
        command.addAll(job.module().jvmFlags());
        if (job.stage().background) {
            command.addAll(FOR_THROUGHPUT);
        }
        if (job.stage() == Stage.SEEDS) {
            int heapMb = 1_024 * Machine.current().gigabytesFor(Stage.SEEDS);
            command.addAll(List.of("-Xms" + heapMb + "m", "-Xmx" + heapMb + "m", "-Xmn" + heapMb * 2 / 3 + "m"));
        }
        command.addAll(flags);
        return start(command, job.module(), "run", job.name(), job.selectors());
    }

    Path log(String job) {
        return output.resolve(job + ".log");
    }

    Path results(String job) {
        return output.resolve(job + ".tsv");
    }

    private Process start(List<String> jvm, MavenModule module, String action, String name, List<String> selectors)
            throws IOException {
        List<String> command = new ArrayList<>(jvm);
        command.addAll(List.of(
                "-Dtercet.quick=" + quick,
                "-Djqwik.database=target/jqwik-database-" + name,
                "-Djqwik.reporting.onlyfailures=true",
                "-cp",
                module.classPath() + ":" + ownClassPath(),
                Worker.class.getName(),
                action,
                results(name).toString(),
                tags(module)));
        command.addAll(selectors);
        Files.write(results(name), new byte[0]);
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(module.folder().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(log(name).toFile())
                .redirectErrorStream(true);
        builder.environment().putAll(module.environment());
        return builder.start();
    }

    /**
     * Linux may share the processors among sessions first, and only then among a session's threads by their priority
     * (see autogroups in sched(7)). So a job in the background lowers the weight of its session too, where it can.
     */
    private List<String> atIdlePriority(Stage stage) {
        // The stage that could not keep every core busy at the end gets the larger share. Thousands of seeds can.
        int niceness = stage == (quick ? Stage.SEEDS : Stage.VIRTUAL) ? 12 : 19;
        String script = "{ echo " + niceness + " >/proc/self/autogroup; } 2>/dev/null; exec chrt --idle 0 \"$@\"";
        return List.of("sh", "-c", script, "sh");
    }

    private String tags(MavenModule module) {
        if (!quick) {
            return "any() | none()";
        }
        return Stage.of(module) == Stage.CLUSTERS ? "quick" : "!slow";
    }

    private static String ownClassPath() {
        return Stream.of(System.getProperty("java.class.path").split(":"))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(":"));
    }

    private static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }
}
