package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Privacy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureFileTest {
    @TempDir
    Path folder;

    @Test
    void itKeepsWhatTheClusterHasDroppedAndSaysIfThereIsAGap() throws IOException {
        ErasureFile file = new ErasureFile(folder.resolve("erasures.json"));
        file.add(list("salt", true, 1, 2));
        file.add(list("salt", false, 2, 3));
        assertThat(file.read()).isEqualTo(list("salt", true, 1, 2, 3));

        file.add(list("salt", false, 5));
        assertThat(file.read()).isEqualTo(list("salt", false, 1, 2, 3, 5));
    }

    @Test
    void aRestoredClustersListDoesNotReplaceIt() throws IOException {
        ErasureFile file = new ErasureFile(folder.resolve("erasures.json"));
        file.add(list("salt", true, 1));

        assertThatThrownBy(() -> file.add(list("other", true))).hasMessageContaining("another cluster");
        assertThat(file.read()).isEqualTo(list("salt", true, 1));
    }

    @Test
    void anotherKindOfFileIsNotTakenForAnEmptyList() throws IOException {
        for (String text : List.of("{}", "4791234567", "{\"salt\": \"cut sh")) {
            ErasureFile file = new ErasureFile(Files.writeString(folder.resolve("other"), text));
            assertThatThrownBy(file::read).hasMessageContaining("is not a list of erasures");
        }
    }

    @Test
    void aLostErasureIsExportedAndCountedUntilItIsMadeAgain() throws IOException {
        List<Privacy.Order> lost = List.of(new Privacy.Order(5, 5, List.of("a", "b")));
        List<Privacy.Order> done =
                List.of(new Privacy.Order(3, 3, List.of("a")), new Privacy.Order(9, 9, List.of("b")));
        Privacy.OrderPage list = new Privacy.OrderPage("salt", true, done, lost, null);
        assertThat(ErasuresCommand.stillLost(list)).containsExactly("a");

        ErasureFile file = new ErasureFile(folder.resolve("erasures.json"));
        file.add(list);
        assertThat(file.read().erasures()).containsAll(lost).containsAll(done);
    }

    private static Privacy.OrderPage list(String salt, boolean complete, long... stamps) {
        List<Privacy.Order> orders = LongStream.of(stamps)
                .mapToObj(stamp -> new Privacy.Order(stamp, stamp, List.of(Privacy.fingerprint(salt, stamp))))
                .toList();
        return new Privacy.OrderPage(salt, complete, orders, null);
    }
}
