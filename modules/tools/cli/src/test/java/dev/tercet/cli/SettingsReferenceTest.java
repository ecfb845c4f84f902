package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.tercet.model.Json;
import dev.tercet.model.Mutability;
import dev.tercet.model.Settings;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.Model.OptionSpec;

/** Holds docs/settings.md against the code: each section has a row for every setting, and for nothing else. */
class SettingsReferenceTest {
    private static final Path ROOT = Path.of("../../..");
    private static final Pattern ROW = Pattern.compile("(?m)^\\| `([^`]+)` \\|([^|]*)\\|");
    private static final Pattern VARIABLE = Pattern.compile("\\bTERCET_[A-Z_]+");

    @Test
    void everyFieldOfTheConfigurationFileIsListed() throws IOException {
        assertThat(rows("The configuration file").keySet())
                .containsExactlyInAnyOrderElementsOf(
                        fields("", Json.MAPPER.constructType(Topology.class)).toList());
    }

    @Test
    void everyFieldSaysWhetherItMayChange() throws IOException {
        String page = Files.readString(ROOT.resolve("docs/settings.md"));
        assertThat(rows("The configuration file"))
                .allSatisfy((field, _) -> assertThat(page)
                        .containsPattern(Pattern.quote("| `" + field + "` |") + "[^|]*\\| "
                                + Mutability.of(field).name().toLowerCase(Locale.ROOT) + " \\|"));
    }

    @Test
    void theDefaultsAreTheRealOnes() throws IOException {
        Map<String, String> rows = rows("The configuration file");
        JsonNode defaults = Json.MAPPER.valueToTree(Settings.DEFAULT);
        assertThat(defaults.properties())
                .filteredOn(setting ->
                        setting.getValue().isValueNode() && !setting.getValue().isNull())
                .isNotEmpty()
                .allSatisfy(setting -> assertThat(rows)
                        .containsEntry(
                                "settings." + setting.getKey(),
                                setting.getValue().asText()));
    }

    @Test
    void everyOptionOfANodeIsListed() throws IOException {
        assertThat(rows("A node's options").keySet())
                .containsExactlyInAnyOrderElementsOf(
                        Main.commandLine().getSubcommands().get("node").getCommandSpec().options().stream()
                                .filter(option -> !option.usageHelp() && !option.versionHelp())
                                .map(OptionSpec::longestName)
                                .toList());
    }

    @Test
    void everyEnvironmentVariableIsListed() throws IOException {
        Set<String> used = new TreeSet<>();
        try (Stream<Path> files = Stream.concat(
                sources(), Stream.of(ROOT.resolve("bin/tercet"), ROOT.resolve("deploy/systemd/tercet.service")))) {
            for (Path file : files.toList()) {
                VARIABLE.matcher(Files.readString(file)).results().forEach(name -> used.add(name.group()));
            }
        }
        assertThat(rows("Environment variables").keySet()).containsExactlyInAnyOrderElementsOf(used);
    }

    /** It keeps out of the build's folders, which other modules' tests may be changing. */
    private static Stream<Path> sources() throws IOException {
        List<Path> sources = new ArrayList<>();
        for (MatchResult module : Pattern.compile("<module>(.*)</module>")
                .matcher(Files.readString(ROOT.resolve("pom.xml")))
                .results()
                .toList()) {
            Path main = ROOT.resolve(module.group(1)).resolve("src/main");
            if (Files.exists(main)) {
                try (Stream<Path> files = Files.walk(main)) {
                    files.filter(file -> file.toString().matches(".*\\.(java|xml)"))
                            .forEach(sources::add);
                }
            }
        }
        return sources.stream();
    }

    /** As in {@code sites[].nodes[].port}. */
    private static Stream<String> fields(String path, JavaType type) {
        if (type.isCollectionLikeType() && type.getContentType().isRecordType()) {
            return fields(path + "[]", type.getContentType());
        } else if (!type.isRecordType()) {
            return Stream.of(path);
        }
        return Json.MAPPER.getDeserializationConfig().introspect(type).findProperties().stream()
                .filter(BeanPropertyDefinition::hasConstructorParameter)
                .flatMap(field -> fields((path.isEmpty() ? "" : path + ".") + field.getName(), field.getPrimaryType()));
    }

    /** Each setting's default, by its name. */
    private static Map<String, String> rows(String heading) throws IOException {
        String section = Stream.of(
                        Files.readString(ROOT.resolve("docs/settings.md")).split("\n## "))
                .filter(text -> text.startsWith(heading))
                .findFirst()
                .orElseThrow();
        return ROW.matcher(section)
                .results()
                .collect(Collectors.toMap(
                        row -> row.group(1), row -> row.group(2).strip()));
    }
}
