package dev.tercet.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Build;
import dev.tercet.model.Crc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Ties the golden values of all modules' tests to the format. New ones may be added, but none may change within it. */
class FormatPinTest {
    private static final Path MODULES = Path.of("../..");
    private static final Pattern GOLDEN_FILE = Pattern.compile(".*((Bytes|Formats|Codec)Test\\.java|\\.hex)");
    private static final Pattern GOLDEN_VALUE = Pattern.compile("\\b[0-9a-f]{12,}\\b");

    static IntStream liveFormats() {
        return IntStream.rangeClosed(Build.OLDEST_LIVE_FORMAT, Build.FORMAT);
    }

    @ParameterizedTest
    @MethodSource("liveFormats")
    void noGoldenValueChangesUnlessTheFormatIsRaised(int format) throws IOException {
        String name = "format-" + format + ".pins";
        Path pinned = Path.of("src/test/resources", name);
        Set<String> present = pins();
        Path proposed = Files.write(Path.of("target", name), present);

        assertThat(pinned)
                .as("a new format's pins, to be copied from %s", proposed)
                .exists();
        assertThat(Files.readAllLines(pinned))
                .isNotEmpty()
                .filteredOn(pin -> !present.contains(pin))
                .as("golden values that have changed or gone, so Build.FORMAT must be raised")
                .isEmpty();
    }

    /** One line for each value: its module, and its checksum. */
    private static Set<String> pins() throws IOException {
        Set<String> pins = new TreeSet<>();
        for (Path tests : find(MODULES, 4, Pattern.compile(".*/src/test"))) {
            Path module = MODULES.relativize(tests).subpath(0, 2);
            for (Path file : find(tests, Integer.MAX_VALUE, GOLDEN_FILE)) {
                GOLDEN_VALUE
                        .matcher(Files.readString(file))
                        .results()
                        .map(value -> Crc.of(value.group().getBytes(UTF_8)))
                        .forEach(crc -> pins.add(module + " " + HexFormat.of().toHexDigits(crc)));
            }
        }
        return pins;
    }

    private static List<Path> find(Path folder, int depth, Pattern path) throws IOException {
        try (Stream<Path> files = Files.walk(folder, depth)) {
            return files.filter(file -> path.matcher(file.toString()).matches()).toList();
        }
    }
}
