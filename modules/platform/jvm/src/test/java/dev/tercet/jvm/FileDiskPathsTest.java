package dev.tercet.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.platform.DiskError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Listings of a folder whose files come and go. */
class FileDiskPathsTest {
    private static final int FILES = 100;

    @TempDir
    Path folder;

    /** A purge is reported from such a listing, so it must not miss a file either. */
    @Test
    void aFileThatIsBeingRenamedIsListedOnce() {
        FileDisk disk = new FileDisk(folder);
        IntStream.range(0, FILES).forEach(i -> disk.open("part/" + i + ".new").close());
        listWhile(
                disk,
                i -> disk.rename("part/" + i + ".new", "part/" + i),
                paths -> assertThat(paths).hasSize(FILES));
    }

    @Test
    void filesAndFoldersThatAreBeingDeletedAreNoError() {
        FileDisk disk = new FileDisk(folder);
        disk.open("kept").close();
        IntStream.range(0, FILES).forEach(i -> disk.open(i + "/log/1").close());
        listWhile(
                disk,
                i -> disk.delete(String.valueOf(i)),
                paths -> assertThat(paths).contains("kept"));
    }

    @Test
    void aDataFolderThatHasVanishedIsStillAnError() throws IOException {
        FileDisk disk = new FileDisk(folder.resolve("data"));
        Files.delete(folder.resolve("data"));
        assertThatThrownBy(disk::paths).isInstanceOf(DiskError.class);
    }

    private static void listWhile(FileDisk disk, IntConsumer change, Consumer<List<String>> check) {
        CompletableFuture<Void> changes =
                CompletableFuture.runAsync(() -> IntStream.range(0, FILES).forEach(change));
        try {
            while (!changes.isDone()) {
                check.accept(disk.paths());
            }
        } finally {
            changes.join();
        }
    }
}
