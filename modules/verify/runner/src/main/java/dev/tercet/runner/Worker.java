package dev.tercet.runner;

import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** The main class of a JVM that runs tests. Its arguments are {@code list|run FILE TAGS SELECTOR...}. */
public final class Worker {
    private static final double TICKS_PER_S = 100;

    private Worker() {}

    public static void main(String[] arguments) throws IOException {
        // We are in a session of our own, which Ctrl-C does not reach. Our clusters end when we do.
        Thread.ofPlatform().daemon().start(Worker::endWithTheRunner);
        LauncherDiscoveryRequest request = LauncherDiscoveryRequestBuilder.request()
                .selectors(Stream.of(arguments).skip(3).map(Worker::selector).toList())
                .filters(TagFilter.includeTags(arguments[2]))
                .build();
        try (PrintStream out =
                new PrintStream(Files.newOutputStream(Path.of(arguments[1])), true, StandardCharsets.UTF_8)) {
            if (arguments[0].equals("list")) {
                list(LauncherFactory.create().discover(request)).forEach(test -> out.println(test.line()));
            } else {
                TestPlan plan = LauncherFactory.create().discover(request);
                LauncherFactory.create().execute(plan, new Reporter(plan, out));
                out.println(new Result(Result.Kind.END, "", processorSeconds(), "").line());
            }
        }
        // Tests may have left threads behind.
        System.exit(0);
    }

    private static void endWithTheRunner() {
        ProcessHandle.current().parent().ifPresent(runner -> runner.onExit().join());
        System.exit(1);
    }

    private static DiscoverySelector selector(String text) {
        return text.startsWith("[") ? DiscoverySelectors.selectUniqueId(text) : DiscoverySelectors.selectClass(text);
    }

    private static List<Listed> list(TestPlan plan) {
        return plan.getRoots().stream()
                .flatMap(engine -> plan.getChildren(engine).stream())
                .flatMap(owner -> plan.getChildren(owner).stream().map(member -> listed(owner, member)))
                .toList();
    }

    private static Listed listed(TestIdentifier owner, TestIdentifier member) {
        Class<?> type = ((ClassSource) owner.getSource().orElseThrow()).getJavaClass();
        return new Listed(
                type.getName(),
                member.getUniqueIdObject().getLastSegment().getValue().replaceAll("\\(.*", ""),
                member.getUniqueId(),
                owner.getTags().contains(TestTag.create("slow")),
                Stream.of(type.getAnnotations())
                        .anyMatch(mark -> mark.annotationType().getSimpleName().equals("Isolated")));
    }

    /** In user and system mode, of this process and of its children that have ended. */
    private static double processorSeconds() throws IOException {
        String[] fields = Files.readString(Path.of("/proc/self/stat"))
                .replaceFirst(".*\\) ", "")
                .split(" ");
        return IntStream.rangeClosed(11, 14)
                        .mapToLong(field -> Long.parseLong(fields[field]))
                        .sum()
                / TICKS_PER_S;
    }

    /** A class or a set of parameters is reported only if it did not succeed. */
    private static final class Reporter implements TestExecutionListener {
        private final TestPlan plan;
        private final PrintStream out;
        private final Map<TestIdentifier, Long> startNanos = new ConcurrentHashMap<>();

        Reporter(TestPlan plan, PrintStream out) {
            this.plan = plan;
            this.out = out;
        }

        @Override
        public void executionStarted(TestIdentifier test) {
            startNanos.put(test, System.nanoTime());
        }

        @Override
        public void executionSkipped(TestIdentifier test, String reason) {
            List<TestIdentifier> members = plan.getDescendants(test).stream()
                    .filter(member -> plan.getChildren(member).isEmpty())
                    .toList();
            (members.isEmpty() ? List.of(test) : members)
                    .forEach(member -> report(Result.Kind.SKIPPED, member, reason));
        }

        @Override
        public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            switch (result.getStatus()) {
                case SUCCESSFUL -> {
                    if (test.isTest()) {
                        report(Result.Kind.PASSED, test, "");
                    }
                }
                case ABORTED ->
                    report(
                            Result.Kind.SKIPPED,
                            test,
                            result.getThrowable().map(Throwable::getMessage).orElse(""));
                case FAILED -> {
                    StringWriter trace = new StringWriter();
                    result.getThrowable().ifPresent(thrown -> thrown.printStackTrace(new PrintWriter(trace)));
                    report(Result.Kind.FAILED, test, trace.toString());
                }
            }
        }

        private void report(Result.Kind kind, TestIdentifier test, String detail) {
            long now = System.nanoTime();
            double seconds = (now - startNanos.getOrDefault(test, now)) / 1e9;
            out.println(new Result(kind, name(test), seconds, detail).line());
        }

        private String name(TestIdentifier test) {
            String own = test.getLegacyReportingName();
            return plan.getParent(test)
                    .filter(parent -> parent.getParentId().isPresent())
                    .map(parent -> name(parent).replaceFirst("#.*", "") + "#" + own)
                    .orElse(own);
        }
    }
}
