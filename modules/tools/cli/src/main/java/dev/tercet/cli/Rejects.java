package dev.tercet.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;

/** Where rejected lines go. Without a file for them, the first one stops the reading, so that none is lost unseen. */
final class Rejects implements Closeable {
    private static final CSVFormat FORMAT = CSVFormat.RFC4180
            .builder()
            .setRecordSeparator('\n')
            .setHeader("file", "line", "reason", "text")
            .get();

    private final @Nullable Path path;
    private final String advice;
    private final @Nullable CSVPrinter printer;
    private final Map<String, Long> byReason = new HashMap<>();
    private final AtomicLong count = new AtomicLong();

    /** @param isCounted the option is then not suggested, since the other lines would give a count that is not the file's */
    Rejects(@Nullable Path path, boolean isCounted) throws IOException {
        this.advice = isCounted ? "" : "; --rejects FILE sets such lines aside";
        this.path = path;
        printer = path == null ? null : new CSVPrinter(open(path), FORMAT);
    }

    /** The lines hold subscribers' numbers, so only its owner can read a new file. */
    private static Writer open(Path path) throws IOException {
        if (Files.notExists(path, LinkOption.NOFOLLOW_LINKS)) {
            Files.createFile(path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        }
        return Files.newBufferedWriter(path);
    }

    /** Any thread may call it. */
    synchronized void flush() throws IOException {
        if (printer != null) {
            printer.flush();
        }
    }

    synchronized void add(InputFile file, long line, String reason, String text) throws IOException {
        if (printer == null) {
            throw file.badLine(line, reason + advice);
        }
        printer.printRecord(file.label(), line, reason, Cells.asText(text));
        byReason.merge(reason, 1L, Long::sum);
        count.incrementAndGet();
    }

    /** Any thread may ask. */
    long count() {
        return count.get();
    }

    /** Tells the user, if there were any. */
    synchronized void report(Output output) {
        if (count() > 0) {
            output.note(Words.number(count()) + " lines rejected, and written to " + path + ":\n"
                    + summary(">LINES", byReason));
        }
    }

    /** The most common reason first. */
    static Table summary(String heading, Map<String, Long> byReason) {
        Table table = new Table(heading, "REASON");
        byReason.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .forEach(entry -> table.row(Words.number(entry.getValue()), entry.getKey()));
        return table;
    }

    @Override
    public void close() throws IOException {
        if (printer != null) {
            printer.close(true);
        }
    }
}
