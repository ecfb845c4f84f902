package dev.tercet.graph;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A saved {@link Layer}: one page of header, and then its rows as they lie in memory, with zeros up to a whole page.
 * It only spares a replay, so it has one checksum for all rows, and is never repaired.
 *
 * <pre>
 * 0     4       8         12          16           24              32
 * | CRC | magic | version | base date | file epoch | file entries | file checksum |
 * 40      48        56         64        72     76          80
 * | epoch | entries | checksum | changes | rows | row bytes | the rows' CRC |
 * </pre>
 *
 * The header's CRC is salted like a page at place -1 of the shard's file, which ties it to the cluster, duty and shard.
 *
 * @param changes how many logged changes it stands for, by which the next rewrite comes due
 */
public record LayerFile(Layer layer, long changes) {
    public record Header(Layer.Span span, long changes, int baseDate, int rows, int rowBytes, int rowsCrc) {}

    private static final int MAGIC = 0x5259414c;
    private static final int VERSION = 1;
    private static final int HEADER_PLACE = -1;
    private static final int LEAST_ROW_BYTES = 11;

    public void write(PageSink sink) {
        Layer.Span span = layer.span;
        int rows = 0;
        for (long row = layer.start; row < layer.end; row = PackedRow.end(row)) {
            rows++;
        }
        ByteBuffer header = Page.blank()
                .putInt(MAGIC)
                .putInt(VERSION)
                .putInt(layer.baseDate)
                .putLong(span.file().epoch())
                .putLong(span.before().entries())
                .putLong(span.before().checksum())
                .putLong(span.epoch())
                .putLong(span.after().entries())
                .putLong(span.after().checksum())
                .putLong(changes)
                .putInt(rows)
                .putInt((int) (layer.end - layer.start))
                .putInt(crc(layer.start, layer.end));
        sink.append(Page.seal(header, span.file().salt(HEADER_PLACE)));
        for (long at = layer.start; at < layer.end; at += Page.BYTES) {
            byte[] page = new byte[Page.BYTES];
            Raw.read(at, page, (int) Math.min(Page.BYTES, layer.end - at));
            sink.append(page);
        }
    }

    /** Fails with CORRUPT unless the file is intact, and continues this shard file. The caller closes the layer. */
    public static LayerFile read(PageReader reader, int handle, long fileBytes, ShardFile below) {
        Header header = readHeader(reader, handle, fileBytes, below);
        LayerBlock block = LayerBlock.forReading(header.rowBytes);
        try {
            readRows(reader, handle, block);
            Corrupt.unless(crc(block.start(), block.end()) == header.rowsCrc, "a layer's rows are damaged");
            return new LayerFile(new Layer(header.span, header.baseDate, block, header.rows), header.changes);
        } catch (RuntimeException | Error e) {
            block.close();
            throw e;
        }
    }

    /** Fails as {@link #read} does, except that it does not look at the rows. */
    public static Header readHeader(PageReader reader, int handle, long fileBytes, ShardFile below) {
        Corrupt.unless(fileBytes >= Page.BYTES, "a layer has no header");
        try (NativeBlock first = new NativeBlock(1, Page.BYTES)) {
            reader.read(List.of(new PageReader.Read(handle, 0, first.page(0))));
            Corrupt.unless(
                    below.identity().isIntact(HEADER_PLACE, first.page(0)),
                    "a layer's header is damaged, or is that of another file's layer");
            ByteBuffer header = Page.body(first.page(0));
            Corrupt.unless(header.getInt() == MAGIC && header.getInt() == VERSION, "a layer is in an unknown format");
            int baseDate = header.getInt();
            Corrupt.unless(
                    header.getLong() == below.identity().epoch()
                            && readDigest(header).equals(below.digest()),
                    "a layer continues another file");
            Layer.Span span = new Layer.Span(below.identity(), below.digest(), header.getLong(), readDigest(header));
            long changes = header.getLong();
            int rows = header.getInt();
            int bytes = header.getInt();
            Corrupt.unless(
                    rows >= 0
                            && bytes >= (long) LEAST_ROW_BYTES * rows
                            && fileBytes == (1L + Math.ceilDiv(bytes, Page.BYTES)) * Page.BYTES,
                    "a layer's header gives another length");
            return new Header(span, changes, baseDate, rows, bytes, header.getInt());
        }
    }

    private static Digest readDigest(ByteBuffer header) {
        return new Digest(header.getLong(), header.getLong());
    }

    private static void readRows(PageReader reader, int handle, LayerBlock block) {
        List<PageReader.Read> batch = new ArrayList<>();
        int page = 1;
        for (long at = block.start(); at < block.end(); at += Page.BYTES) {
            batch.add(new PageReader.Read(handle, page++, Raw.segment(at, Page.BYTES)));
            if (batch.size() == ShardFile.BATCH_PAGES || at + Page.BYTES >= block.end()) {
                reader.read(batch);
                batch = new ArrayList<>();
            }
        }
    }

    private static int crc(long start, long end) {
        CRC32C crc = new CRC32C();
        for (long at = start; at < end; at += 1 << 20) {
            MemorySegment piece = Raw.segment(at, Math.min(1 << 20, end - at));
            crc.update(piece.asByteBuffer());
        }
        return (int) crc.getValue();
    }
}
