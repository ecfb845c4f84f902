package dev.tercet.simulation;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The simulation sees only what goes through the platform, so protocol code may have no other way to the world. */
class ArchitectureTest {
    private static final Path ROOT = Path.of("../../..");
    private static final List<String> LAYERS = List.of("core", "platform", "protocol", "server", "tools", "verify");
    private static final JavaClasses PROTOCOL = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(Stream.of(
                            "cluster", "log", "feed", "ingest", "store", "closing", "reads", "tally", "query", "alerts",
                            "engine")
                    .map(module -> "dev.tercet." + module)
                    .toList());

    @Test
    void protocolCodeReadsNoClockAndNoUnseededRandomness() {
        forbidCalls(
                "java.lang.System.(currentTimeMillis|nanoTime|identityHashCode|getenv|getProperty)|java.time.*\\.now|java.lang.Math.random|java.util.UUID.randomUUID");
        forbidCalls(
                "java.util.(Random|SplittableRandom).<init>|java.util.concurrent.ThreadLocalRandom.*|java.security.SecureRandom.*");
    }

    @Test
    void protocolCodeUsesNoThreadsOrLocks() {
        forbidTypes(
                "java.lang.Thread.*|java.util.Timer|java.util.concurrent.(locks\\..*|.*Executor.*|Semaphore|CountDownLatch|.*BlockingQueue)");
        forbidCalls(
                "java.util.concurrent.CompletableFuture.(.*Async|orTimeout|completeOnTimeout|get)|java.lang.Object.(wait|notify.*)");
        noMethods().should().haveModifier(JavaModifier.SYNCHRONIZED).check(PROTOCOL);
    }

    @Test
    void protocolCodeOpensNoFileOrSocket() {
        forbidTypes(
                "java.net\\..*|java.nio.(file|channels)\\..*|java.io.(File.*|RandomAccessFile)|io.netty\\..*|org.apache.(zookeeper|bookkeeper|curator)\\..*");
    }

    @Test
    void aModuleDependsOnlyOnThoseAboveIt() throws IOException {
        List<String> folders = matches(ROOT.resolve("pom.xml"), "<module>modules/([\\w/-]+)</module>");
        assertThat(folders.stream().map(folder -> LAYERS.indexOf(folder.split("/")[0])))
                .as("the layers of %s", folders)
                .doesNotContain(-1)
                .isSorted();
        List<String> modules =
                folders.stream().map(folder -> folder.split("/")[1]).toList();
        assertThat(modules).contains("model", "simulation");
        for (int position = 0; position < modules.size(); position++) {
            Path pom = ROOT.resolve("modules/" + folders.get(position) + "/pom.xml");
            assertThat(matches(pom, "<artifactId>tercet-([\\w-]+)</artifactId>"))
                    .as("what %s depends on", modules.get(position))
                    .isSubsetOf(modules.subList(0, position + 1));
        }
    }

    @Test
    void everyModuleOfTheProtocolLayerIsGuarded() throws IOException {
        try (Stream<Path> files = Files.walk(ROOT.resolve("modules/protocol"))) {
            assertThat(files.filter(file -> file.toString().matches(".*/src/main/java/dev/tercet/\\w+"))
                            .map(folder -> "dev.tercet." + folder.getFileName()))
                    .isNotEmpty()
                    .allMatch(PROTOCOL::containPackage);
        }
    }

    private static List<String> matches(Path file, String pattern) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(file))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static void forbidTypes(String pattern) {
        noClasses()
                .should()
                .dependOnClassesThat(DescribedPredicate.<JavaClass>describe(
                        pattern, type -> type.getName().matches(pattern)))
                .check(PROTOCOL);
    }

    private static void forbidCalls(String pattern) {
        noClasses()
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        pattern,
                        access -> (access.getTargetOwner().getName() + "." + access.getName()).matches(pattern)))
                .check(PROTOCOL);
    }
}
