package dev.tercet.cli;

import blue.strategic.parquet.ParquetWriter;
import dev.tercet.api.ExportTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Columns of 64-bit integers, compressed with Snappy. One row group, of up to 128 MB, is in memory at a time. */
final class ParquetTable implements TableFile {
    private final ParquetWriter<long[]> writer;

    ParquetTable(Path file, ExportTable table) throws IOException {
        List<String> columns = table.columns();
        MessageType schema = new MessageType(
                table.id(),
                columns.stream()
                        .<Type>map(
                                name -> Types.required(PrimitiveTypeName.INT64).named(name))
                        .toList());
        writer = ParquetWriter.writeFile(schema, file.toFile(), (row, values) -> {
            for (int i = 0; i < row.length; i++) {
                values.write(columns.get(i), row[i]);
            }
        });
    }

    @Override
    public void add(long[] row) throws IOException {
        writer.write(row);
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
