package dev.tercet.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A runner that overlooks a failure would make every other test worthless. These run samples in real JVMs. */
class WorkerTest {
    private final ByteArrayOutputStream printed = new ByteArrayOutputStream();

    @TempDir
    Path root;

    private MavenModule module;
    private Forks forks;
    private boolean passed;

    @BeforeEach
    void layOutAModule() throws IOException {
        module = new MavenModule(root.resolve("modules/tools/sample"));
        Path target = Files.createDirectories(module.folder().resolve("target"));
        Files.writeString(target.resolve("test-classpath"), System.getProperty("java.class.path"));
        Files.copy(Path.of("../../../pom.xml"), root.resolve("pom.xml"));
        Files.writeString(
                module.folder().resolve("pom.xml"),
                "<project><properties><test.heap>200m</test.heap></properties></project>");
        forks = new Forks(root, false, List.of());
    }

    @Test
    void everyOutcomeIsCounted() throws Exception {
        assertThat(run(Mixed.class.getName(), BrokenSetUp.class.getName(), Off.class.getName()))
                .contains("Mixed#fails()", "first line\n    second line", "no set-up", "not here")
                .endsWith("\n3 passed, 2 failed, 3 skipped\n");
        assertThat(passed).isFalse();
    }

    @Test
    void aJvmThatEndsEarlyIsAFailure() throws Exception {
        assertThat(run(Exits.class.getName())).endsWith("\n0 passed, 1 failed, 0 skipped\n");
        assertThat(passed).isFalse();
    }

    @Test
    void aRunWithoutTestsDoesNotPass() throws Exception {
        forks = new Forks(root, true, List.of());
        assertThat(run(Mixed.class.getName())).endsWith("\n0 passed, 0 failed, 0 skipped\n");
        assertThat(passed).isFalse();
    }

    @Test
    void aListedMethodRunsByItself() throws Exception {
        List<Listed> listed = forks.list(module, List.of(Mixed.class.getName()));
        assertThat(listed).hasSize(4).allMatch(test -> test.slow() && test.isolated());
        Listed twice = listed.stream()
                .filter(test -> test.member().equals("passesTwice"))
                .findFirst()
                .orElseThrow();
        assertThat(run(twice.id())).endsWith("\n2 passed, 0 failed, 0 skipped\n");
        assertThat(passed).isTrue();
    }

    private String run(String... selectors) throws Exception {
        Report report = new Report(new PrintStream(printed, true, StandardCharsets.UTF_8), forks, ExpectedSkips.ANY);
        Run run = new Run(new Job("sample", module, List.of(selectors), new Cost(1, 1), false), forks, 0);
        while (!run.isOver()) {
            Thread.sleep(20);
            run.poll(1).forEach(result -> report.print(run.job, result));
        }
        passed = report.conclude(List.of(run), 0, 0);
        return printed.toString(StandardCharsets.UTF_8);
    }

    @Tag("slow")
    @Isolated
    static class Mixed {
        @Test
        void hasAssertionsAndTheModulesHeap() {
            assertThat(Mixed.class.desiredAssertionStatus()).isTrue();
            assertThat(Runtime.getRuntime().maxMemory()).isLessThan(300_000_000);
        }

        @ParameterizedTest
        @ValueSource(strings = {"a\tb", "c\nd"})
        void passesTwice(String text) {
            assertThat(text).hasSize(3);
        }

        @Test
        void fails() {
            throw new AssertionError("first line\r\nsecond line");
        }

        @Test
        void aborts() {
            abort("not here");
        }
    }

    static class BrokenSetUp {
        @BeforeAll
        static void setUp() {
            throw new IllegalStateException("no set-up");
        }

        @Test
        void neverRuns() {}
    }

    @Disabled("a sample of a class that is skipped")
    static class Off {
        @Test
        void one() {}

        @Test
        void two() {}
    }

    static class Exits {
        @Test
        void exits() {
            System.exit(0);
        }
    }
}
