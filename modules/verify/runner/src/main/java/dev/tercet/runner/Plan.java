package dev.tercet.runner;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Cuts a module's tests into jobs. Tests in virtual time share one warm JVM. Those in real time mostly wait, so each
 * slow class gets a JVM of its own, and so does each test with a real cluster.
 */
record Plan(Forks forks, Map<String, Cost> costs, boolean fullLength) {
    /** At full length, the fault tests have twice the load and far larger graphs. */
    private static final int CORES_AT_FULL_LENGTH = 10;

    List<Job> jobsOf(MavenModule module) throws IOException, InterruptedException {
        List<String> classes = module.testClasses();
        if (classes.isEmpty()) {
            return List.of();
        }
        Stage stage = Stage.of(module);
        if (stage.background) {
            return List.of(job(module.name(), module, classes, false));
        }
        Map<String, List<Listed>> byJob = forks.list(module, classes).stream()
                .collect(Collectors.groupingBy(test -> jobName(module, test), TreeMap::new, Collectors.toList()));
        List<Job> jobs = new ArrayList<>();
        byJob.forEach((name, tests) -> jobs.add(job(
                name,
                module,
                tests.stream()
                        .map(test -> stage == Stage.CLUSTERS ? test.id() : test.className())
                        .distinct()
                        .toList(),
                tests.stream().anyMatch(Listed::isolated))));
        return jobs;
    }

    private static String jobName(MavenModule module, Listed test) {
        String ofClass = module.name() + "." + test.className().replaceAll(".*\\.", "");
        if (Stage.of(module) == Stage.CLUSTERS) {
            return ofClass + "." + test.member();
        }
        return test.slow() || test.isolated() ? ofClass : module.name();
    }

    private Job job(String name, MavenModule module, List<String> selectors, boolean isolated) {
        Cost cost = costs.getOrDefault(name, Stage.of(module).usualCost);
        if (fullLength && Stage.of(module) == Stage.CLUSTERS) {
            cost = new Cost(cost.seconds(), Math.max(cost.cores(), CORES_AT_FULL_LENGTH));
        }
        return new Job(name, module, selectors, cost, isolated);
    }
}
