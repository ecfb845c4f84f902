package dev.tercet.cli;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/** CSV with a header. Integers need no quoting. */
final class CsvTable implements TableFile {
    private static final int BUFFER_BYTES = 1 << 16;

    private final Writer text;
    private final int dates;

    CsvTable(Path file, List<String> columns, boolean gzipped) throws IOException {
        dates = columns.indexOf(DATES);
        OutputStream bytes = Files.newOutputStream(file);
        text = new BufferedWriter(
                new OutputStreamWriter(
                        gzipped ? new GZIPOutputStream(bytes, BUFFER_BYTES) : bytes, StandardCharsets.US_ASCII),
                BUFFER_BYTES);
        text.write(String.join(",", columns) + "\n");
    }

    @Override
    public void add(long[] row) throws IOException {
        for (int i = 0; i < row.length; i++) {
            text.write(i == dates && row[i] == 0 ? "" : Long.toString(row[i]));
            text.write(i + 1 < row.length ? ',' : '\n');
        }
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
