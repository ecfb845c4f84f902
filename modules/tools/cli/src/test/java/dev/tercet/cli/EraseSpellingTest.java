package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EraseSpellingTest {
    private static final String WRITTEN = "4402079460958";
    private static final String SAVED = "442079460958";

    private final List<String> asked = new CopyOnWriteArrayList<>();

    @TempDir
    Path folder;

    @Test
    void anErasureThatMissesASpellingFailsOnceTheOthersAreErased() throws IOException {
        Run run = erase("+" + WRITTEN, "4791230000");
        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.err()).contains("is saved as " + SAVED);
        assertThat(asked).anyMatch(target -> target.contains("4791230000"));
    }

    @Test
    void bothSpellingsGoInOneRequestHoweverFarApartTheyAre() throws IOException {
        assertThat(erase("+" + WRITTEN, SAVED).exitCode()).isZero();
    }

    private Run erase(String first, String last) throws IOException {
        Path file = Files.write(
                folder.resolve("numbers"),
                Stream.of(Stream.of(first), LongStream.range(1, 500).mapToObj(Long::toString), Stream.of(last))
                        .flatMap(part -> part)
                        .toList());
        try (StandIn node = new StandIn(target -> {
            asked.add(target);
            return target.contains(WRITTEN) && !target.contains(SAVED)
                    ? "{'status': 409, 'code': 'conflict', 'detail': 'it is saved as " + SAVED + "'}"
                    : "{'live': true, 'stamp': 700, 'watermark': 700}";
        })) {
            return Run.tercet("erase", "--file", file, "--url", node.url());
        }
    }
}
