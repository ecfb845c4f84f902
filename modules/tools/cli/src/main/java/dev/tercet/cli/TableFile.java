package dev.tercet.cli;

import dev.tercet.api.ExportTable;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A file of rows of integers, which is written in bounded memory. */
interface TableFile extends Closeable {
    enum Format {
        CSV(".csv"),
        GZIPPED_CSV(".csv.gz"),
        PARQUET(".parquet");

        private final String ending;

        Format(String ending) {
            this.ending = ending;
        }

        static Format of(Path file) {
            return Stream.of(values())
                    .filter(format -> file.toString().endsWith(format.ending))
                    .findFirst()
                    .orElseThrow(() -> new TercetException(
                            ErrorCode.BAD_REQUEST, file + " must end in .csv, .csv.gz or .parquet"));
        }

        TableFile create(Path file, String table, List<String> columns) throws IOException {
            return this == PARQUET
                    ? new ParquetTable(file, table, columns)
                    : new CsvTable(file, columns, this == GZIPPED_CSV);
        }
    }

    /** The column in which 0 stands for no value. */
    String DATES = ExportTable.DATED_EDGES.getLast();

    void add(long[] row) throws IOException;

    /** Is told the rows' watermark before it is closed, and records that if its format can. */
    default void isExactAt(long watermark) {}
}
