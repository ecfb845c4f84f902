package dev.tercet.cli;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Decompresses gzip that can be read only once. Each member waits in a scratch file until its checksum has passed. */
final class CheckedMembers extends InputStream {
    private final InputStream gzip;
    /** It loses its name as soon as it is open. */
    private final FileChannel member = FileChannel.open(
            Files.createTempFile("tercet-", ".member"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);

    /** @param gzip must support marks, so that each member can be read to its exact end */
    CheckedMembers(InputStream gzip) throws IOException {
        this.gzip = gzip;
        inflateMember();
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        while (member.position() == member.size()) {
            gzip.mark(1);
            if (gzip.read() < 0) {
                return -1;
            }
            gzip.reset();
            inflateMember();
        }
        return member.read(ByteBuffer.wrap(into, offset, length));
    }

    @Override
    public void close() throws IOException {
        member.close();
    }

    private void inflateMember() throws IOException {
        member.truncate(0);
        try {
            new GzipCompressorInputStream(gzip).transferTo(Channels.newOutputStream(member));
        } catch (EOFException e) {
            throw new IOException("the last gzipped file in the pipe is cut off, so none of that one was sent", e);
        }
        member.position(0);
    }
}
