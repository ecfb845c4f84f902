package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Ledgers;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FileReplacementTest {
    private static final String SECRET = "a record that is to be forgotten";

    /** The second time, the deleted ledger is a tiny share of a file that compaction has written. */
    @Test
    void aDeletedLedgerLeavesTheFilesAndALiveOneStays(@TempDir Path root) throws Exception {
        try (TestCluster cluster = new TestCluster(3, root, null)) {
            cluster.start(0, 1, 2);
            Ledgers ledgers = cluster.node(0).ledgers();
            long live = write(ledgers, new byte[100_000]);
            long secret = write(ledgers, SECRET.getBytes(ISO_8859_1));

            ledgers.replaceLocalFiles().get(5, TimeUnit.MINUTES);
            Path first = cluster.data(0).resolve("bookie/1/ledgers/current/0.log");
            Outcomes.await("the first entry log is compacted", () -> Files.notExists(first));
            assertThat(hasSecret(cluster.data(0).toFile())).isTrue();
            answer(() -> ledgers.delete(secret).thenApply(_ -> true));
            ledgers.replaceLocalFiles().get(5, TimeUnit.MINUTES);

            assertThat(hasSecret(cluster.data(0).toFile())).isFalse();
            assertThat(answer(() -> ledgers.countIntact("host-0", live, 0))).isOne();

            Path bookie = cluster.data(0).resolve("bookie").toRealPath();
            assertThat(openFiles(bookie)).isNotEmpty();
            Outcomes.await(
                    "no deleted file is open",
                    () -> openFiles(bookie).stream().noneMatch(file -> file.endsWith(" (deleted)")));
        }
    }

    /** A deleted file keeps its bytes on the disk for as long as it is open. */
    private static List<String> openFiles(Path folder) throws IOException {
        Path descriptors = Path.of("/proc/self/fd");
        List<Path> files = new ArrayList<>();
        for (String descriptor : Folders.names(descriptors)) {
            try {
                files.add(Files.readSymbolicLink(descriptors.resolve(descriptor)));
            } catch (NoSuchFileException closed) {
                // It was closed after the listing.
            }
        }
        return files.stream()
                .filter(file -> file.startsWith(folder))
                .map(Path::toString)
                .toList();
    }

    private static long write(Ledgers ledgers, byte[] entry) throws Exception {
        Ledgers.Writer writer = answer(() -> ledgers.create(new Ledgers.Author("log", 1), "host-0", "host-1"));
        writer.append(entry).join();
        return writer.id();
    }

    /** Lock files are left alone, since closing one would drop the process's lock on it. */
    private static boolean hasSecret(File file) throws IOException {
        File[] children = file.listFiles();
        for (File child : children == null ? new File[0] : children) {
            if (!child.getName().equalsIgnoreCase("lock") && hasSecret(child)) {
                return true;
            }
        }
        try {
            return file.isFile() && new String(Files.readAllBytes(file.toPath()), ISO_8859_1).contains(SECRET);
        } catch (NoSuchFileException gone) {
            return false;
        }
    }
}
