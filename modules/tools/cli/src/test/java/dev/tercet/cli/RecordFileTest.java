package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.client.NodeClient;
import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
    @TempDir
    Path folder;

    private final List<Long> read = new ArrayList<>();

    @Test
    void gzipIsRecognisedWhateverTheName() throws IOException {
        Path file = folder.resolve("calls");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write("# header\n1,2\n\n3\t4".getBytes(StandardCharsets.US_ASCII));
        }
        read(file);
        assertThat(read).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void aNationalNumberOrALoneNumberStopsTheFileAtItsLine() throws IOException {
        for (String line : List.of("07911123456,07911123457", "47 91234567")) {
            Path file = Files.writeString(folder.resolve("calls.csv"), "1,2\n\n" + line);
            assertThatThrownBy(() -> read(file))
                    .isInstanceOf(TercetException.class)
                    .hasMessageContaining("line 3");
        }
        assertThat(read).containsExactly(1L, 2L, 1L, 2L);
    }

    @Test
    void aBinaryFileMayBeginLikeGzip() throws IOException {
        read(Files.write(folder.resolve("oslo.bin"), NodeClient.pack(Edges.wrap(0x8b1f, Numbers.MAX))));
        assertThat(read).containsExactly(0x8b1fL, Numbers.MAX);
    }

    @Test
    void aBinaryFileThatIsCutShortNamesTheRecord() throws IOException {
        Path file = Files.write(folder.resolve("oslo.bin"), Arrays.copyOf(NodeClient.pack(Edges.wrap(1, 2, 3, 4)), 31));
        assertThatThrownBy(() -> read(file)).isInstanceOf(TercetException.class).hasMessageContaining("record 2");
        assertThat(read).containsExactly(1L, 2L);
    }

    @Test
    void aGzipFileOfSeveralMembersIsReadWholeOrRefused() throws IOException {
        byte[] first = gzip("1,2\n");
        byte[] second = gzip("3,4\n");
        read(joined(first, gzip(""), second));
        assertThat(read).containsExactly(1L, 2L, 3L, 4L);

        List<byte[]> damaged = new ArrayList<>(List.of(new byte[512], "3,4\n".getBytes(StandardCharsets.US_ASCII)));
        for (int length = 1; length < second.length; length++) {
            damaged.add(Arrays.copyOf(second, length));
        }
        damaged.add(second.clone());
        damaged.getLast()[1] ^= 4;
        for (byte[] rest : damaged) {
            assertThatThrownBy(() -> read(joined(first, rest))).isInstanceOf(IOException.class);
        }
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(StandardCharsets.US_ASCII));
        }
        return bytes.toByteArray();
    }

    private Path joined(byte[]... pieces) throws IOException {
        Path file = Files.createTempFile(folder, "calls", ".csv.gz");
        for (byte[] piece : pieces) {
            Files.write(file, piece, StandardOpenOption.APPEND);
        }
        return file;
    }

    private void read(Path file) throws IOException {
        RecordFile.read(file.toString(), null, (first, second) -> read.addAll(List.of(first, second)));
    }
}
