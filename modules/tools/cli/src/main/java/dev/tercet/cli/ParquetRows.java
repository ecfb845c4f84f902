package dev.tercet.cli;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import dev.tercet.reading.Rejected;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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

    private static final int ROWS_BETWEEN_CHECKS = 1_024;

    private ParquetRows() {}

    /** @param bytesRead is given each row's share of the file's size */
    static void read(InputFile file, Layout layout, Records records, Rejects rejects, LongConsumer bytesRead)
            throws IOException {
        LIBRARY_LOG.setLevel(Level.WARNING);
        Path path = Path.of(file.name());
        InputFile.Version opened = file.version();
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
            if (time != null) {
                requireKnownZone(file, parquet, when, time.times().zone());
            }
            GuessedEnds guess = new GuessedEnds(
                    file,
                    layout,
                    records.ids().areTelephoneNumbers() ? List.of() : plainColumns(parquet.getFileSchema()),
                    found);
            Set<String> unsigned = unsignedColumns(parquet.getFileSchema());
            double bytesPerRow =
                    (double) opened.bytes() / parquet.getFileMetaData().numRows();
            try (RowReader rows = parquet.buildRowReader()
                    .projection(projection(
                            parquet.getFileSchema(),
                            Stream.of(columns, when, guess.columns())
                                    .flatMap(List::stream)
                                    .distinct()
                                    .toList()))
                    .build()) {
                for (long row = 1; rows.hasNext(); row++) {
                    rows.next();
                    if (row % ROWS_BETWEEN_CHECKS == 1) {
                        requireUnchanged(file, opened);
                    }
                    Object caller = asId(valueOf(rows, columns.get(0), unsigned));
                    Object callee = asId(valueOf(rows, columns.get(1), unsigned));
                    List<Object> times = when.isEmpty()
                            ? List.of()
                            : when.stream()
                                    .map(name -> valueOf(rows, name, unsigned))
                                    .toList();
                    try {
                        guess.add(at -> shown(valueOf(rows, header.get(at), unsigned)));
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
            requireUnchanged(file, opened);
            guess.atEnd();
        } catch (TercetException e) {
            throw e;
        } catch (RuntimeException | InternalError e) {
            requireUnchanged(file, opened);
            // Hardwood meets damage with unchecked exceptions of many kinds.
            throw new IOException(
                    file.label() + " cannot be read as Parquet: " + Objects.toString(e.getMessage(), e.toString()), e);
        }
    }

    /** The header, in which a list or a group has no name, since it cannot be an end. */
    private static List<String> plainColumns(FileSchema schema) {
        return schema.getRootNode().children().stream()
                .map(node -> node instanceof SchemaNode.PrimitiveNode ? node.name() : "")
                .toList();
    }

    private static Set<String> unsignedColumns(FileSchema schema) {
        return schema.getRootNode().children().stream()
                .filter(node -> node instanceof SchemaNode.PrimitiveNode column
                        && column.logicalType() instanceof LogicalType.IntType type
                        && !type.isSigned())
                .map(SchemaNode::name)
                .collect(Collectors.toSet());
    }

    /** Hardwood gives the upper half of an unsigned type as negative numbers. */
    private static Object valueOf(RowReader rows, String column, Set<String> unsigned) {
        Object value = rows.getValue(column);
        if (!unsigned.contains(column)) {
            return value;
        }
        return switch (value) {
            case Byte small -> Byte.toUnsignedLong(small);
            case Short small -> Short.toUnsignedLong(small);
            case Integer small -> Integer.toUnsignedLong(small);
            case Long large when large < 0 -> new BigInteger(Long.toUnsignedString(large));
            case null, default -> value;
        };
    }

    /** One gap makes pandas store a column of integers as doubles, which hold any 15 digits. */
    private static Object asId(Object value) {
        return value instanceof Double number && number == Math.rint(number) && Math.abs(number) <= Numbers.MAX
                ? (Object) number.longValue()
                : value;
    }

    private static void requireUnchanged(InputFile file, InputFile.Version opened) {
        if (!opened.equals(file.version())) {
            throw file.changed();
        }
    }

    /** The library takes INT96 for UTC, as Spark writes it. Impala and PyArrow also write local times in that type. */
    private static void requireKnownZone(
            InputFile file, ParquetFileReader parquet, List<String> when, @Nullable ZoneId zone) {
        boolean isUtc = (zone != null && zone.normalized().equals(ZoneOffset.UTC))
                || parquet.getFileMetaData().keyValueMetadata().keySet().stream()
                        .anyMatch(key -> key.startsWith("org.apache.spark."));
        if (!isUtc
                && parquet.getFileSchema().getColumns().stream()
                        .anyMatch(column -> column.type() == PhysicalType.INT96
                                && when.contains(column.fieldPath().topLevelName()))) {
            throw file.badRequest(
                    "has its times as INT96, which does not say whether they are local or in UTC. If they are"
                            + " in UTC, give --time-zone UTC. Otherwise write the file with timestamps of INT64");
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
