package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write every subscriber's counts, or every edge, at one T, to CSV or Parquet.")
final class ExportCommand implements Callable<Void> {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private record Result(long watermark, long rows, String file) {}

    @Parameters(
            paramLabel = "subscribers|edges",
            description = "Rows of subscriber,triangles,contacts, or of a,b with a < b. They are in no order.")
    private ExportTable table;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "FILE",
            description = "Ends in .csv, .csv.gz or .parquet. It appears only once it is whole.")
    private Path out;

    @Option(
            names = {"-q", "--quiet"},
            description = "Show no progress.")
    private boolean quiet;

    @Mixin
    private Target target;

    @Mixin
    private When when;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException {
        if (table == ExportTable.AGES) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "ages are not at one T, so only a backup reads them");
        }
        TableFile.Format format = TableFile.Format.of(out);
        Path folder = out.toAbsolutePath().resolveSibling("");
        if (!Files.isDirectory(folder)) {
            throw new TercetException(ErrorCode.NOT_FOUND, "there is no folder " + folder);
        }
        Answers.Count whole = target.ask(client -> client.count(when.moment()));
        TableCopy copy = new TableCopy(target.client(TIMEOUT), table, whole);
        Path partial = Files.createTempFile(folder, out.getFileName() + ".", ".partial");
        // Also runs on Ctrl-C.
        partial.toFile().deleteOnExit();
        try {
            try (TableFile file = format.create(partial, table);
                    JobProgress progress =
                            new JobProgress(output, copy::shareDone, () -> Words.number(copy.rows()) + " rows")) {
                if (!quiet) {
                    progress.start();
                }
                copy.into(file);
            }
            Drafts.publish(partial, out);
        } finally {
            Files.deleteIfExists(partial);
        }
        output.print(
                new Result(whole.watermark(), copy.rows(), out.toString()),
                () -> Words.number(copy.rows()) + " " + table.id() + " written to " + out + ", at "
                        + Words.watermark(whole.watermark()));
        return null;
    }
}
