package dev.tercet.backup;

import dev.tercet.model.Crc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs of pairs in a scratch file. The file loses its name as soon as it is open, so no numbers are left behind
 * however the process ends. One thread writes, and then any number read.
 */
final class Spool implements PairSink, AutoCloseable {
    private static final int BLOCK_BYTES = 64 << 10;

    /** A varint has 63 bits, and the difference of two edges with ages and dates can have 64. */
    private static final int LOW_BITS = 1;

    private record Block(long offset, int length, int crc) {}

    private final FileChannel file;
    private final PairCodec.Writer writer = new PairCodec.Writer(BLOCK_BYTES, LOW_BITS, this::write);
    private final List<List<Block>> runs = new ArrayList<>();
    private List<Block> run = new ArrayList<>();
    private long size;

    Spool(Path folder) {
        try {
            file = FileChannel.open(
                    Files.createTempFile(folder, "tercet-", ".spool"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void add(long first, long second) {
        writer.add(first, second);
    }

    void endRun() {
        writer.flush();
        runs.add(run);
        run = new ArrayList<>();
    }

    /** A new cursor for each run that has ended. */
    List<Pairs> runs() {
        return runs.stream()
                .map(blocks -> PairCodec.read(blocks.stream().map(this::read).iterator(), LOW_BITS))
                .toList();
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void write(byte[] block) {
        try {
            for (ByteBuffer rest = ByteBuffer.wrap(block); rest.hasRemaining(); ) {
                file.write(rest);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(new IOException(
                    "cannot write a scratch file (--scratch chooses its folder): " + e.getMessage(), e));
        }
        run.add(new Block(size, block.length, Crc.of(block)));
        size += block.length;
    }

    private byte[] read(Block block) {
        ByteBuffer bytes = ByteBuffer.allocate(block.length);
        try {
            int read = 0;
            while (read >= 0 && bytes.hasRemaining()) {
                read = file.read(bytes, block.offset + bytes.position());
            }
            if (Crc.of(bytes.array()) != block.crc) {
                throw new IOException("a scratch file does not read back as it was written");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.array();
    }
}
