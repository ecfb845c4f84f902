package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.local.NodeClassPath;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class NodeClassPathTest {
    private static final Pattern HEAVY = Pattern.compile(
            "(org/apache/(kafka|parquet|hadoop|avro)|dev/hardwood|com/google/i18n/phonenumbers/(geocoding|carrier)|software/amazon|com/amazonaws|io/minio)/.*");

    @Test
    void theHeavyLibrariesAreOnTheCommandsClassPathAndNotOnANodes() throws IOException {
        assertThat(heavyJars(System.getProperty("java.class.path"))).hasSizeGreaterThan(4);
        assertThat(heavyJars(NodeClassPath.ofThisProcess())).isEmpty();
    }

    /** A missing library would show only when a node first used it, which may be during a fault. */
    @Test
    void aNodeHasEveryLibraryThatItsModuleDependsOn() throws IOException {
        String classPath = NodeClassPath.ofThisProcess();
        try (InputStream in = getClass().getResourceAsStream("/dev/tercet/node/libraries.txt")) {
            assertThat(new String(in.readAllBytes(), StandardCharsets.UTF_8)
                            .lines()
                            .filter(line -> line.contains(":jar:")))
                    .hasSizeGreaterThan(20)
                    .allSatisfy(line -> assertThat(classPath).contains("/" + line.split(":")[1] + "/"));
        }
    }

    private static List<String> heavyJars(String classPath) throws IOException {
        List<String> heavy = new ArrayList<>();
        for (String entry : classPath.split(File.pathSeparator)) {
            if (entry.endsWith(".jar")) {
                try (JarFile jar = new JarFile(entry)) {
                    if (jar.stream()
                            .anyMatch(file -> HEAVY.matcher(file.getName()).matches())) {
                        heavy.add(entry);
                    }
                }
            }
        }
        return heavy;
    }
}
