package dev.tercet.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What /proc shows of a process that is starting, reading by reading. */
class DaemonTest {
    private static final String MARKER = "-Dtercet.process=links\0";
    private static final String OURS = "java\0" + MARKER + "Main\0";

    @Test
    void aCommandLineCutShortByAnExecIsNotAStrangers() throws IOException {
        assertThat(isMarked("j", OURS)).isTrue();
        assertThat(isMarked("", "s", "s", OURS)).isTrue();
        assertThat(isMarked("jspawnhelper\0", OURS)).isTrue();
    }

    @Test
    void aWholeCommandLineReadTwiceIsAStrangers() throws IOException {
        assertThat(isMarked("sleep\0", "sleep\0", OURS)).isFalse();
    }

    @Test
    void aFailureQuotesTheEndOfTheLog(@TempDir Path root) throws IOException {
        Folder folder = new Folder(root);
        Files.createDirectories(folder.logs());
        Files.writeString(folder.log("a-1"), "first\n" + "filler\n".repeat(100) + "last\n");

        assertThat(new Daemon(folder, "a-1").failure("is not ready"))
                .hasMessageStartingWith("a-1 is not ready. " + folder.log("a-1"))
                .hasMessageEndingWith("filler\nlast")
                .hasMessageNotContaining("first");
    }

    private static boolean isMarked(String... readings) throws IOException {
        return Daemon.isMarked(MARKER, List.of(readings).iterator()::next, () -> false);
    }
}
