package dev.tercet.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyReader;

/** Reads one text file row by row, in bounded memory, so that a bad row can be set aside and the next one read. */
final class TextRows {
    /** A quote that is never closed would otherwise pull the rest of the file into memory. */
    private static final int MAX_ROW_CHARS = 1 << 20;

    private final InputFile file;
    private final Reader text;
    private final RowParser parser;
    private final Rejects rejects;
    private long line = 1;
    private long charsSinceRowBegan;

    TextRows(InputFile file, InputStream in, RowParser parser, Rejects rejects) throws IOException {
        this.file = file;
        this.parser = parser;
        this.rejects = rejects;
        this.text = new ProxyReader(decode(in)) {
            @Override
            protected void afterRead(int chars) {
                charsSinceRowBegan += chars;
                if (charsSinceRowBegan > MAX_ROW_CHARS) {
                    throw file.badRecord("line " + line + ": the row does not end within a million characters");
                }
            }
        };
    }

    /** Lines of {@code a,b} with no header. As over HTTP, only LF ends a line. */
    void readPairs() throws IOException {
        StringBuilder row = new StringBuilder();
        char[] buffer = new char[8192];
        for (int length; (length = text.read(buffer)) >= 0; ) {
            for (int i = 0; i < length; i++) {
                if (buffer[i] == '\n') {
                    addPair(row.toString());
                    row.setLength(0);
                } else {
                    row.append(buffer[i]);
                }
            }
        }
        addPair(row.toString());
    }

    /** CSV with a header. Broken quoting always stops it, because nobody can tell where the next row begins. */
    void readColumns(List<String> columns, char delimiter) throws IOException {
        CSVFormat format = CSVFormat.RFC4180.builder().setDelimiter(delimiter).get();
        try (CSVParser csv = format.parse(text)) {
            Iterator<CSVRecord> rows = csv.iterator();
            List<String> header =
                    rows.hasNext() ? rows.next().stream().map(String::strip).toList() : List.of();
            int caller = file.indexOf(columns.get(0), header);
            int callee = file.indexOf(columns.get(1), header);
            for (beginRow(csv.getCurrentLineNumber() + 1); rows.hasNext(); beginRow(csv.getCurrentLineNumber() + 1)) {
                CSVRecord row = rows.next();
                try {
                    if (row.size() == header.size()) {
                        parser.addFields(row.get(caller), row.get(callee));
                    } else if (row.size() > 1 || !row.get(0).isBlank()) {
                        // A stray delimiter may have shifted another number into one of the two columns.
                        throw new Rejected("the row does not have the header's " + header.size() + " fields");
                    }
                } catch (Rejected e) {
                    rejects.add(
                            file, line, e.reason(), format.format(row.toList().toArray()));
                }
            }
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof CSVException broken) {
                throw file.badRecord("line " + line + ": the quoting is broken: " + broken.getMessage());
            }
            throw e;
        }
    }

    private void addPair(String row) throws IOException {
        try {
            parser.addLine(row);
        } catch (Rejected e) {
            rejects.add(file, line, e.reason(), row.stripTrailing());
        }
        beginRow(line + 1);
    }

    private void beginRow(long atLine) {
        line = atLine;
        charsSinceRowBegan = 0;
    }

    private static Reader decode(InputStream in) throws IOException {
        BOMInputStream unmarked = BOMInputStream.builder()
                .setInputStream(in)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        return new InputStreamReader(
                unmarked, unmarked.hasBOM() ? Charset.forName(unmarked.getBOMCharsetName()) : StandardCharsets.UTF_8);
    }
}
