package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookieFoldersTest {
    @Test
    void aDamagedFolderIsKeptWhileAnyLedgerOfItsTimeIsLive(@TempDir Path root) throws IOException {
        BookieFolders folders = new BookieFolders(root);
        Path damaged = folders.current();
        folders.startAfresh(new Label("a-1", 1));

        assertThat(folders.unneeded(Set.of(9L, 11L), 10)).isEmpty();
        assertThat(folders.unneeded(Set.of(11L, 12L), 10)).containsExactly(damaged);
    }
}
