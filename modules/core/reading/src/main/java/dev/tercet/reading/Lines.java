package dev.tercet.reading;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyReader;
import org.jspecify.annotations.Nullable;

/** The numbered lines of a text file, in bounded memory. */
public final class Lines {
    /** A quote that is never closed would otherwise pull the rest of the file into memory. */
    private static final int MAX_ROW_CHARS = 1 << 20;

    private final BufferedReader text;
    private @Nullable String peeked;
    private long linesRead;
    private long rowLine;
    private long rowChars;
    private boolean hasEnded;
    private boolean isUnfinished;

    public Lines(Input file, InputStream in) throws IOException {
        this(file, in, MAX_ROW_CHARS, "a million");
    }

    /** @param inWords the same limit, for the message. What is read ahead makes it vary by a few thousand */
    Lines(Input file, InputStream in, int maxRowChars, String inWords) throws IOException {
        text = new BufferedReader(new ProxyReader(decode(in)) {
            @Override
            protected void afterRead(int chars) {
                hasEnded |= chars < 0;
                rowChars += chars;
                if (rowChars > maxRowChars) {
                    throw file.badLine(rowLine, "the row does not end within " + inWords + " characters");
                }
            }
        });
    }

    /** The first line of the next row, or null at the end. */
    public @Nullable String beginRow() throws IOException {
        rowLine = linesRead + 1;
        rowChars = 0;
        String line = continueRow();
        // Files that were joined keep their byte-order marks.
        return line != null && !line.isEmpty() && line.charAt(0) == ByteOrderMark.UTF_BOM ? line.substring(1) : line;
    }

    public @Nullable String continueRow() throws IOException {
        String line = peek();
        isUnfinished = line != null && hasEnded;
        peeked = null;
        linesRead++;
        return line;
    }

    public @Nullable String peek() throws IOException {
        if (peeked == null && !hasEnded) {
            peeked = text.readLine();
        }
        return peeked;
    }

    /** Whether the line that was read last has no line end. */
    public boolean isUnfinished() {
        return isUnfinished;
    }

    /** Whether more has arrived. */
    public boolean isReady() throws IOException {
        return peeked != null || text.ready();
    }

    /** Where the current row began, counted from 1. */
    public long rowLine() {
        return rowLine;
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
