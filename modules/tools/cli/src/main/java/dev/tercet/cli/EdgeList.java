package dev.tercet.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;

/**
 * Reads an edge list as SNAP, KONECT and most graph libraries write it. A line begins with two ids, which are integers
 * from 0, and further columns are ignored. Comments begin with # or %, and the first other line may be a header.
 *
 * <p>These ids are not subscribers and never reach a cluster. Records that do are parsed by
 * {@link dev.tercet.api.CsvRecords}, which is much stricter.
 */
final class EdgeList {
    private static final Pattern HEADER = Pattern.compile("\\s*\"?\\p{Alpha}[^,;\\s]*[,;\\s]+\"?\\p{Alpha}.*");
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private final String line;
    private int position;

    private EdgeList(String line) {
        this.line = line;
    }

    /** @param bytesRead is told how much more of the file has been read, before decompression */
    static Graph.Builder read(InputFile file, LongConsumer bytesRead) throws IOException {
        Graph.Builder graph = new Graph.Builder();
        try (InputStream raw = file.openRaw(bytesRead);
                BufferedReader lines =
                        new BufferedReader(new InputStreamReader(file.decompress(raw, true), StandardCharsets.UTF_8))) {
            boolean mayBeHeader = true;
            long number = 1;
            for (String text; (text = lines.readLine()) != null; number++) {
                EdgeList parser = new EdgeList(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
                if (parser.isBlankOrComment()) {
                    continue;
                }
                try {
                    if (!mayBeHeader || !HEADER.matcher(parser.line).matches()) {
                        graph.add(parser.nextId(), parser.nextId());
                    }
                } catch (NumberFormatException e) {
                    throw file.badRecord("line " + number + ": expected two ids, integers from 0 to " + Long.MAX_VALUE
                            + ", with spaces, a tab, a comma or a semicolon between them");
                }
                mayBeHeader = false;
            }
        }
        return graph;
    }

    private boolean isBlankOrComment() {
        skipAny(" \t");
        return position == line.length() || isAt("#%");
    }

    /** Also passes the separator after the id. Only one comma is passed, so an empty column is an error. */
    private long nextId() {
        int start = position;
        while (position < line.length() && !isAt(" \t,;")) {
            position++;
        }
        long id = Long.parseLong(line, start, position, 10);
        if (id < 0) {
            throw new NumberFormatException();
        }
        skipAny(" \t");
        if (isAt(",;")) {
            position++;
            skipAny(" \t");
        }
        return id;
    }

    private void skipAny(String characters) {
        while (isAt(characters)) {
            position++;
        }
    }

    private boolean isAt(String characters) {
        return position < line.length() && characters.indexOf(line.charAt(position)) >= 0;
    }
}
