package dev.tercet.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Columns of 64-bit integers, compressed with Snappy. One row group, of up to 128 MB, is in memory at a time. */
final class ParquetTable implements TableFile {
    private final Map<String, String> metadata = new HashMap<>();
    private final ParquetWriter<long[]> writer;

    ParquetTable(Path file, String table, List<String> columns) throws IOException {
        writer = new Builder(file, new Rows(table, columns, metadata))
                .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
                .withCompressionCodec(CompressionCodecName.SNAPPY)
                // Version 2 writes differences, which fastparquet reads as other numbers.
                .withWriterVersion(ParquetProperties.WriterVersion.PARQUET_1_0)
                .build();
    }

    @Override
    public void add(long[] row) throws IOException {
        writer.write(row);
    }

    /** pandas puts the second key into a frame's attrs, where the Python client has the watermark too. */
    @Override
    public void isExactAt(long watermark) {
        metadata.put("watermark", Long.toString(watermark));
        metadata.put("PANDAS_ATTRS", Output.toJson(Map.of("watermark", watermark)));
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }

    private static final class Rows extends WriteSupport<long[]> {
        private final MessageType schema;
        private final List<String> columns;
        private final int dates;
        private final Map<String, String> metadata;
        private @Nullable RecordConsumer consumer;

        Rows(String table, List<String> columns, Map<String, String> metadata) {
            this.columns = columns;
            this.dates = columns.indexOf(DATES);
            this.metadata = metadata;
            this.schema = new MessageType(
                    table,
                    columns.stream()
                            .<Type>map(name -> Types.primitive(
                                            PrimitiveTypeName.INT64,
                                            name.equals(DATES) ? Type.Repetition.OPTIONAL : Type.Repetition.REQUIRED)
                                    .named(name))
                            .toList());
        }

        @Override
        @SuppressWarnings("deprecation") // It is the one that is abstract.
        public WriteContext init(Configuration unused) {
            return new WriteContext(schema, Map.of());
        }

        @Override
        public void prepareForWrite(RecordConsumer next) {
            consumer = next;
        }

        @Override
        public void write(long[] row) {
            RecordConsumer out = Objects.requireNonNull(consumer);
            out.startMessage();
            for (int i = 0; i < row.length; i++) {
                if (i != dates || row[i] != 0) {
                    out.startField(columns.get(i), i);
                    out.addLong(row[i]);
                    out.endField(columns.get(i), i);
                }
            }
            out.endMessage();
        }

        @Override
        public FinalizedWriteContext finalizeWrite() {
            return new FinalizedWriteContext(metadata);
        }
    }

    private static final class Builder extends ParquetWriter.Builder<long[], Builder> {
        private final Rows rows;

        Builder(Path file, Rows rows) {
            super(new LocalOutputFile(file));
            this.rows = rows;
        }

        @Override
        protected Builder self() {
            return this;
        }

        @Override
        @SuppressWarnings("deprecation") // As above.
        protected WriteSupport<long[]> getWriteSupport(Configuration unused) {
            return rows;
        }
    }
}
