package dev.tercet.cli;

import dev.tercet.api.RecordSink;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Which files to ingest, and how to find the records in them. */
final class RecordFiles {
    /** In a smaller file, the bad lines can be the majority by chance. */
    private static final int MANY_LINES = 100;

    @Parameters(
            paramLabel = "FILE",
            description =
                    "Lines of a,b, CSV or *.parquet with --columns, or *.bin. Text and *.bin may be gzipped. Default: standard input.")
    private List<String> names = List.of("-");

    @Option(names = "--format", paramLabel = "csv|binary", description = "Default: by the file's name.")
    private RecordFile.@Nullable Format format;

    @Option(
            names = "--columns",
            paramLabel = "CALLER,CALLEE",
            description = "The files have a header, and these two columns hold the numbers.")
    private @Nullable String columns;

    @Option(names = "--delimiter", paramLabel = "CHAR", description = "Between the columns. Default: a comma.")
    private @Nullable Character delimiter;

    // Turn this on when the records hold numbers as they were dialled, which are otherwise rejected or misread; that
    // gain was not measured. It is off because only the user knows the country, and because it is slow: 600,000 rows of
    // a file took 31 s of CPU on an overloaded machine (journal/files-as-they-come.md).
    @Option(
            names = "--region",
            paramLabel = "CC",
            description = "Read numbers as they are dialled in this country, such as NO, and reject invalid ones.")
    private @Nullable String region;

    // This accepts national numbers that are also valid international ones: 1.4% to 8.9% of random numbers in four
    // countries (journal/files-as-they-come.md). It is off because a wrong guess silently counts the wrong person. Turn
    // it on only if every foreign number has a + or a prefix such as 00.
    @Option(names = "--national", description = "With --region: every foreign number has a + or a prefix such as 00.")
    private boolean national;

    // This accepts digits without a + that could also be a national number at the site; how many records that saves was
    // not measured. It is off because such a national number would be saved as somebody else's
    // (journal/bugs/national-number-saved-as-another.md). Turn it on only if every number has its country code.
    @Option(names = "--international", description = "Every number has its country code, also where it has no +.")
    private boolean international;

    // This lets an ingest go on past bad lines; the gain was not measured. It is off so that no record is left out
    // unnoticed (journal/bugs/every-line-rejected-and-exit-0.md). Turn it on for files that are known to have a few bad
    // lines, if somebody will read the rejects.
    @Option(
            names = "--rejects",
            paramLabel = "OUT",
            description = "Write bad lines to this file, with their reasons, and go on. Default: stop at the first.")
    private @Nullable Path rejectsPath;

    private final AtomicLong bytesRead = new AtomicLong();
    private final List<String> misread = new ArrayList<>();
    private long rowsTaken;
    private @Nullable PhoneNumbers numbers;

    /** Checks the options and the files' names first, so that a mistake in them changes nothing. */
    Rejects openRejects() throws IOException {
        refuseIf(
                columns != null
                        && (columnNames().size() != 2
                                || columnNames().getFirst().equals(columnNames().getLast())),
                "--columns takes two different names, as in caller,callee");
        refuseIf(delimiter != null && columns == null, "--delimiter needs --columns");
        refuseIf(
                delimiter != null && "\"\r\n".indexOf(delimiter) >= 0, "a quote or a line end cannot be the delimiter");
        refuseIf(national && region == null, "--national needs --region");
        refuseIf(international && region != null, "give either --international or --region");
        numbers = region == null ? null : new PhoneNumbers(region, national);
        for (InputFile file : files()) {
            refuseIf(
                    isRowByRow() && RecordFile.isBinary(file, format),
                    "--columns, --region and --rejects are not for binary files");
            refuseIf(file.isParquet() && columns == null, "a Parquet file needs --columns");
            if (rejectsPath != null) {
                file.checkIsNot(rejectsPath);
            }
        }
        return new Rejects(rejectsPath);
    }

    /** @param site is asked only if the options do not say how the columns' numbers are written */
    void read(RecordSink sink, Rejects rejects, Supplier<SiteCountries> site) throws IOException {
        SiteCountries countries = columns == null || region != null || international ? SiteCountries.NONE : site.get();
        RowParser parser = new RowParser(numbers, countries, (first, second) -> {
            rowsTaken++;
            sink.add(first, second);
        });
        for (InputFile file : files()) {
            long takenBefore = rowsTaken;
            long rejectedBefore = rejects.count();
            if (file.isParquet()) {
                ParquetRows.read(file, columnNames(), parser, rejects, bytesRead::addAndGet);
            } else if (isRowByRow()) {
                try (InputStream raw = file.openRaw(bytesRead::addAndGet);
                        InputStream text = file.decompressChecked(raw, true)) {
                    readRows(new TextRows(file, text, parser, rejects));
                }
            } else {
                boolean binary = RecordFile.isBinary(file, format);
                try (InputStream raw = file.openRaw(bytesRead::addAndGet);
                        InputStream in = file.decompressChecked(raw, !binary)) {
                    RecordFile.read(file, in, binary, sink);
                }
            }
            long taken = rowsTaken - takenBefore;
            long rejected = rejects.count() - rejectedBefore;
            if (rejected > taken && (taken == 0 || rejected >= MANY_LINES)) {
                misread.add(file.label() + " had " + Words.number(rejected) + " of " + Words.number(taken + rejected)
                        + " lines rejected");
            }
        }
    }

    /** A few bad lines are what {@code --rejects} is for. A file that is mostly bad is a failure of the job. */
    void requireNoneMisread() {
        if (!misread.isEmpty()) {
            throw new TercetException(
                    ErrorCode.BAD_RECORD, String.join(", and ", misread) + ", so the format is not what was expected");
        }
    }

    @Nullable
    Path rejectsPath() {
        return rejectsPath;
    }

    /** How much of the files has been read, before decompression. Any thread may ask. */
    long bytesRead() {
        return bytesRead.get();
    }

    /** 0 if that is unknown, as it is for a pipe. */
    long totalBytes() {
        return files().stream().allMatch(InputFile::isRegular)
                ? names.stream()
                        .mapToLong(name -> Path.of(name).toFile().length())
                        .sum()
                : 0;
    }

    private void readRows(TextRows rows) throws IOException {
        if (columns == null) {
            rows.readPairs();
        } else {
            rows.readColumns(columnNames(), delimiter == null ? ',' : delimiter);
        }
    }

    private List<InputFile> files() {
        return names.stream().map(InputFile::new).toList();
    }

    private List<String> columnNames() {
        return columns == null ? List.of() : List.of(columns.strip().split("\\s*,\\s*"));
    }

    private boolean isRowByRow() {
        return columns != null || region != null || rejectsPath != null;
    }

    private static void refuseIf(boolean wrong, String why) {
        if (wrong) {
            throw new TercetException(ErrorCode.BAD_REQUEST, why);
        }
    }
}
