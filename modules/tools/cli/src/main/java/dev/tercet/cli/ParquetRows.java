package dev.tercet.cli;

import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the records of a Parquet file. Rows are numbered from 1, and take the place of lines. */
final class ParquetRows {
    /** Hardwood would print notes about itself. The field keeps the logger, and so its level, from being collected. */
    private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

    private ParquetRows() {}

    /** @param bytesRead is given each row's share of the file's size */
    static void read(InputFile file, Layout layout, Records records, Rejects rejects, LongConsumer bytesRead)
            throws IOException {
        LIBRARY_LOG.setLevel(Level.WARNING);
        Path path = Path.of(file.name());
        long bytes = Files.size(path);
        try (ParquetFileReader parquet = ParquetFileReader.open(dev.hardwood.InputFile.of(path))) {
            List<String> header = parquet.getFileSchema().getRootNode().children().stream()
                    .map(SchemaNode::name)
                    .toList();
            Columns found = Columns.of(file, layout, header);
            List<String> columns = List.of(header.get(found.first()), header.get(found.second()));
            TimeColumn time = layout.time();
            List<String> when = time == null
                    ? List.of()
                    : time.placesIn(file, header).stream().map(header::get).toList();
            double bytesPerRow = (double) bytes / parquet.getFileMetaData().numRows();
            try (RowReader rows = parquet.buildRowReader()
                    .projection(projection(
                            parquet.getFileSchema(),
                            Stream.concat(columns.stream(), when.stream())
                                    .distinct()
                                    .toList()))
                    .build()) {
                for (long row = 1; rows.hasNext(); row++) {
                    rows.next();
                    Object caller = rows.getValue(columns.get(0));
                    Object callee = rows.getValue(columns.get(1));
                    List<Object> times = when.isEmpty()
                            ? List.of()
                            : when.stream().map(name -> rows.getValue(name)).toList();
                    try {
                        records.add(caller, callee, "", times);
                    } catch (Rejected e) {
                        rejects.add(
                                file,
                                row,
                                e.reason(),
                                Stream.concat(Stream.of(caller, callee), times.stream())
                                        .map(ParquetRows::shown)
                                        .collect(Collectors.joining(",")));
                    }
                    bytesRead.accept((long) (row * bytesPerRow) - (long) ((row - 1) * bytesPerRow));
                }
            }
        } catch (TercetException e) {
            throw e;
        } catch (RuntimeException e) {
            // Hardwood meets damage with unchecked exceptions of many kinds.
            throw new IOException(
                    file.label() + " cannot be read as Parquet: " + Objects.toString(e.getMessage(), e.toString()), e);
        }
    }

    private static String shown(@Nullable Object value) {
        return value instanceof byte[] bytes ? new String(bytes, StandardCharsets.UTF_8) : String.valueOf(value);
    }

    /** Hardwood takes a name with a dot for a path, and any other for the first field of that name at any depth. */
    private static ColumnProjection projection(FileSchema schema, List<String> columns) {
        boolean isAmbiguous = columns.stream().anyMatch(name -> name.contains("."))
                || schema.getColumns().stream()
                        .anyMatch(field -> columns.contains(field.name())
                                && !field.name().equals(field.fieldPath().topLevelName()));
        return isAmbiguous ? ColumnProjection.all() : ColumnProjection.columns(columns.toArray(String[]::new));
    }
}
