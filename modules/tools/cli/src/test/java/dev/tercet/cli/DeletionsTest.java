package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Holds docs/dev/deletions.md against the compiled code, so that nothing can destroy stored data without a written reason.
 * It is in this module because the command line has the whole product on its class path.
 */
class DeletionsTest {
    /** A row of a table: the class, and how many such calls it makes. */
    private static final Pattern ROW = Pattern.compile("(?m)^\\| `(\\w+)` \\| (\\d+) \\|");

    private static final Pattern LIBRARY_CALL = Pattern.compile(String.join(
            "|",
            "java.nio.file.Files.(delete.*|move|copy|write.*|newOutputStream|newBufferedWriter)",
            "java.io.(File.(delete.*|renameTo)|RandomAccessFile.setLength|(FileOutputStream|FileWriter).<init>)",
            "java.nio.channels.\\w*Channel.truncate",
            "org.apache.commons.io..*\\.(delete.*|clean.*|forceDelete.*|move.*)",
            "org.apache.(zookeeper|bookkeeper|curator)..*\\.(delete.*|purge.*|truncate.*)",
            ".*\\.forceGC"));

    /** Calls of the product's own methods with these names count too, so that a helper does not hide its callers. */
    private static final Pattern OWN_METHOD = Pattern.compile("delete|truncate|rename|trim|trimBelow|replace");

    @Test
    void everyCallThatDestroysStoredDataIsListedWithItsReason() throws IOException {
        Map<String, Integer> listed = listedCalls();
        Map<String, List<String>> found = destructiveCalls();
        assertThat(found).containsKeys("FileDisk");

        TreeSet<String> classes = new TreeSet<>(listed.keySet());
        classes.addAll(found.keySet());
        List<String> differences = new ArrayList<>();
        for (String name : classes) {
            List<String> calls = found.getOrDefault(name, List.of());
            if (calls.size() != listed.getOrDefault(name, 0)) {
                differences.add("\n%s is listed with %d calls, and has %d: %s"
                        .formatted(name, listed.getOrDefault(name, 0), calls.size(), calls));
            }
        }
        assertThat(differences)
                .as("docs/dev/deletions.md must say what makes each of these calls safe")
                .isEmpty();
    }

    private static Map<String, Integer> listedCalls() throws IOException {
        Path page = Stream.iterate(Path.of("").toAbsolutePath(), Path::getParent)
                .map(folder -> folder.resolve("docs/dev/deletions.md"))
                .filter(Files::exists)
                .findFirst()
                .orElseThrow();
        Map<String, Integer> listed = new TreeMap<>();
        ROW.matcher(Files.readString(page))
                .results()
                .forEach(row -> listed.merge(row.group(1), Integer.valueOf(row.group(2)), Integer::sum));
        return listed;
    }

    /** By the simple name of the top-level class that makes them. */
    private static Map<String, List<String>> destructiveCalls() {
        Map<String, List<String>> found = new TreeMap<>();
        new ClassFileImporter()
                        .withImportOption(new ImportOption.DoNotIncludeTests())
                        .withImportOption(location -> !location.contains("/verify/runner/"))
                        .withImportOption(location -> !location.contains("/dev/tercet/fakes/"))
                        .importPackages("dev.tercet")
                        .stream()
                        .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
                        .filter(DeletionsTest::isDestructive)
                        .forEach(call -> found.computeIfAbsent(topLevel(call.getOriginOwner()), _ -> new ArrayList<>())
                                .add(call.getName() + " at line " + call.getLineNumber()));
        return found;
    }

    private static boolean isDestructive(JavaAccess<?> call) {
        String owner = call.getTargetOwner().getName();
        return LIBRARY_CALL.matcher(owner + "." + call.getName()).matches()
                || owner.startsWith("dev.tercet.")
                        && OWN_METHOD.matcher(call.getName()).matches()
                        && !topLevel(call.getTargetOwner()).equals(topLevel(call.getOriginOwner()));
    }

    private static String topLevel(JavaClass type) {
        return type.getEnclosingClass().map(DeletionsTest::topLevel).orElse(type.getSimpleName());
    }
}
