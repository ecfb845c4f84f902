package dev.tercet.cli;

import dev.tercet.api.RecordSink;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.reading.Fields;
import dev.tercet.reading.Ids;
import dev.tercet.reading.SiteCountries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Which files to ingest or to count, and how to find the records in them. */
final class RecordFiles {
    /** In a smaller file, the bad lines can be the majority by chance. */
    private static final int MANY_LINES = 100;

    @Parameters(
            paramLabel = "FILE",
            description =
                    "Lines of a,b, CSV, Parquet, *.bin or a folder of them; - is standard input. Text and *.bin may be gzipped.")
    private List<String> names = List.of();

    @Option(names = "--format", paramLabel = "csv|binary", description = "Default: by the file's name and content.")
    private RecordFile.@Nullable Format format;

    @Option(
            names = "--columns",
            paramLabel = "CALLER,CALLEE",
            description = "The two columns that hold the ids. Default: a usual pair of names, such as caller,callee.")
    private @Nullable String columns;

    // This reads records that come without a header. It is off because a header could then pass for a record. Turn it
    // on if the first line is a record (journal/files-as-they-come.md).
    @Option(names = "--no-header", description = "The files have no header, so --columns gives positions from 1.")
    private boolean noHeader;

    @Option(
            names = "--delimiter",
            paramLabel = "CHAR",
            description = "Between the columns; \\t is a tab. Default: a comma, a tab, a semicolon or a bar.")
    private @Nullable String delimiter;

    // This reads files whose free text has unescaped quotes. It is off because the lines of a properly quoted text
    // could then pass for rows (journal/bugs/stray-quote-swallowed-rows.md). Turn it on if the file's writer never
    // quotes.
    @Option(names = "--no-quotes", description = "A quote is plain text, and every line is a row.")
    private boolean noQuotes;

    @Mixin
    private NumberOptions numbers;

    // This lets an ingest go on past bad lines; the gain was not measured. It is off so that no record is left out
    // unnoticed (journal/bugs/every-line-rejected-and-exit-0.md). Turn it on for files that are known to have a few bad
    // lines, if somebody will read the rejects.
    @Option(
            names = "--rejects",
            paramLabel = "OUT",
            description = "Write bad lines to this file, with their reasons, and go on. Default: stop at the first.")
    private @Nullable Path rejectsPath;

    private final AtomicLong bytesRead = new AtomicLong();
    private final AtomicLong recordsRead = new AtomicLong();
    private final List<String> misread = new ArrayList<>();
    private @Nullable List<InputFile> files;
    private @Nullable SiteCountries countries;

    /** Checks the options and the files' names first, so that a mistake in them changes nothing. */
    Rejects openRejects(boolean isCounted) throws IOException {
        refuseIf(
                columns != null
                        && (columnNames().size() != 2
                                || columnNames().getFirst().equals(columnNames().getLast())),
                "--columns takes two different names, as in caller,callee");
        refuseIf(
                noHeader && !columnNames().stream().allMatch(at -> at.matches("[1-9][0-9]{0,5}")),
                "with --no-header, --columns takes two positions from 1");
        Layout layout = layout(false, null);
        numbers.reader(() -> SiteCountries.NONE);
        UnsettledFiles unsettled = new UnsettledFiles();
        for (InputFile file : files()) {
            unsettled.requireInNoTable(file);
            refuseIf(
                    (columns != null || numbers.hasRegion() || rejectsPath != null)
                            && open(file, layout).isBinary(),
                    "--columns, --region and --rejects are not for binary files");
        }
        if (rejectsPath != null) {
            checkNoneIs(rejectsPath);
        }
        return new Rejects(rejectsPath, isCounted);
    }

    /** Fails if writing the output would destroy one of the files. */
    void checkNoneIs(Path output) throws IOException {
        for (InputFile file : files()) {
            file.checkIsNot(output);
        }
    }

    /** @param site is asked only if the options do not say how a table's numbers are written */
    void read(RecordSink sink, Rejects rejects, Supplier<SiteCountries> site) throws IOException {
        read(sink, null, rejects, site);
    }

    /** The same, and with a column of times it gives each record to {@link RecordSink#at} its time. */
    void read(RecordSink sink, @Nullable TimeColumn time, Rejects rejects, Supplier<SiteCountries> site)
            throws IOException {
        Layout layout = layout(false, time);
        read(
                layout,
                numbers.reader(() -> SiteCountries.NONE),
                () -> numbers.reader(() -> askOnce(site)),
                sink,
                rejects);
    }

    /** Takes any id, unless the options speak of telephone numbers. Returns what the files call each vertex. */
    GraphIds readGraph(RecordSink sink, @Nullable TimeColumn time, Rejects rejects) throws IOException {
        GraphIds anyId = new GraphIds(numbers.isAnyId());
        Ids ids = numbers.saysHowNumbersAreWritten() ? numbers.reader(() -> SiteCountries.NONE) : anyId;
        read(layout(true, time), ids, () -> ids, sink, rejects);
        refuseIf(
                columns == null && anyId.mayHaveListsOfNeighbours(),
                "the second column seems to hold lists of neighbours, which are not read. Write one edge on each row");
        Optional<String> header = anyId.laterHeader().map(Words::printable);
        refuseIf(
                header.isPresent(),
                "the row of " + header.orElse("") + " may be the header of a file that was joined on, since no other"
                        + " edge has either name. Give such files one by one. If it is an edge, rename one of its ends");
        return anyId;
    }

    private void read(Layout layout, Ids inPairs, Supplier<Ids> inTable, RecordSink sink, Rejects rejects)
            throws IOException {
        refuseIf(
                layout.time() != null
                        && files().stream().anyMatch(file -> open(file, layout).isBinary()),
                "--time-column is not for binary files");
        for (InputFile file : files()) {
            long rejectedBefore = rejects.count();
            long takenBefore = recordsRead.get();
            open(file, layout).read(inPairs, inTable, counting(sink), rejects);
            long taken = recordsRead.get() - takenBefore;
            long rejected = rejects.count() - rejectedBefore;
            if (rejected > taken && (taken == 0 || rejected >= MANY_LINES)) {
                misread.add(file.label() + " had " + Words.number(rejected) + " of " + Words.number(taken + rejected)
                        + " lines rejected");
            }
        }
    }

    private RecordSink counting(RecordSink sink) {
        return new RecordSink() {
            @Override
            public void add(long first, long second) {
                // Only this thread writes it.
                recordsRead.lazySet(recordsRead.get() + 1);
                sink.add(first, second);
            }

            @Override
            public RecordSink at(long calledAt) {
                return counting(sink.at(calledAt));
            }
        };
    }

    /** A few bad lines are what {@code --rejects} is for. A file that is mostly bad is a failure of the job. */
    void requireNoneMisread() {
        if (!misread.isEmpty()) {
            throw new TercetException(
                    ErrorCode.BAD_RECORD, String.join(", and ", misread) + ", so the format is not what was expected");
        }
    }

    boolean areGiven() {
        return !names.isEmpty();
    }

    boolean hasRejects() {
        return rejectsPath != null;
    }

    /** How much of the files has been read, before decompression. Any thread may ask. */
    long bytesRead() {
        return bytesRead.get();
    }

    /** The share of those bytes that stands for so many records. Dated ones are read long before they are sent. */
    long bytesOf(long records) {
        return (long) (bytesRead() * Math.min(1, (double) records / Math.max(1, recordsRead.get())));
    }

    /** 0 if that is unknown, as it is for a pipe. */
    long totalBytes() {
        return files().stream().allMatch(InputFile::isRegular)
                ? files().stream().mapToLong(file -> file.version().bytes()).sum()
                : 0;
    }

    private SiteCountries askOnce(Supplier<SiteCountries> site) {
        if (countries == null) {
            countries = site.get();
        }
        return countries;
    }

    private RecordFile open(InputFile file, Layout layout) {
        return new RecordFile(file, format, layout, bytesRead::addAndGet);
    }

    private Layout layout(boolean isEdgeList, @Nullable TimeColumn time) {
        Character between = switch (delimiter) {
            case null -> null;
            case "\\t", "tab" -> '\t';
            case " " -> isEdgeList ? Fields.BLANKS : ' ';
            default -> {
                refuseIf(
                        delimiter.length() != 1 || "\"\r\n".contains(delimiter),
                        "the delimiter is one character or \\t, and not a quote or a line end");
                yield delimiter.charAt(0);
            }
        };
        return new Layout(columnNames(), noHeader, between, !noQuotes, isEdgeList, time);
    }

    /** A folder is listed once, so that a file of rejects in it is not read. */
    private synchronized List<InputFile> files() {
        if (files == null) {
            files = (areGiven() ? names : List.of("-"))
                    .stream().map(InputFile::new).flatMap(InputFile::parts).toList();
        }
        return files;
    }

    private List<String> columnNames() {
        return columns == null ? List.of() : List.of(columns.strip().split("\\s*,\\s*"));
    }

    private static void refuseIf(boolean wrong, String why) {
        if (wrong) {
            throw new TercetException(ErrorCode.BAD_REQUEST, why);
        }
    }
}
