package dev.tercet.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The bytes of a regular file, which fail if the file is emptied or overwritten meanwhile. Rows would be lost, and the
 * row at the seam would hold a false number. The file may be renamed, and it may grow.
 */
final class SteadyFile extends InputStream {
    /** Enough for the row in which a read ends. */
    private static final int SEAM_BYTES = 1_024;

    private final InputFile file;
    private final FileChannel channel;
    private final InputFile.Version opened;
    private final CRC32C given = new CRC32C();
    private ByteBuffer seam = ByteBuffer.allocate(0);
    private long position;
    private long size;
    private boolean hasEnded;

    SteadyFile(InputFile file) throws IOException {
        this.file = file;
        opened = file.version();
        channel = FileChannel.open(Path.of(file.name()));
        size = channel.size();
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (hasEnded) {
            return -1;
        }
        int read = channel.read(ByteBuffer.wrap(into, offset, length));
        long sizeBefore = size;
        size = channel.size();
        if (size < sizeBefore
                || !seam.equals(bytesAt(position - seam.remaining(), seam.remaining()))
                || (read < 0 && !opened.equals(file.version()) && !stillHasAllThatWasGiven())) {
            throw file.changed();
        }
        hasEnded = read < 0;
        if (read > 0) {
            position += read;
            given.update(into, offset, read);
            int kept = Math.min(read, SEAM_BYTES);
            seam = ByteBuffer.allocate(kept)
                    .put(into, offset + read - kept, kept)
                    .flip();
        }
        return read;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private boolean stillHasAllThatWasGiven() throws IOException {
        CRC32C now = new CRC32C();
        for (long at = 0; at < position; at += InputFile.BUFFER_BYTES) {
            now.update(bytesAt(at, (int) Math.min(InputFile.BUFFER_BYTES, position - at)));
        }
        return now.getValue() == given.getValue();
    }

    private ByteBuffer bytesAt(long from, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        int read = 0;
        while (read >= 0 && bytes.hasRemaining()) {
            read = channel.read(bytes, from + bytes.position());
        }
        return bytes.flip();
    }
}
