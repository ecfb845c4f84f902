package dev.tercet.jvm;

import dev.tercet.platform.Wire;
import io.grpc.Drainable;
import io.grpc.MethodDescriptor;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A reply that is encoded straight into the network's buffers. Nearly all bytes between nodes are replies. */
@SuppressWarnings("InputStreamSlowMultibyteRead")
final class Reply extends InputStream implements Drainable {
    static final MethodDescriptor.Marshaller<Reply> MARSHALLER = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(Reply reply) {
            return reply;
        }

        @Override
        public Reply parse(InputStream in) {
            throw new UnsupportedOperationException("a caller takes replies as bytes");
        }
    };

    private final Object message;
    private int bytes;

    Reply(Object message) {
        this.message = message;
    }

    /** Its size, once it has been sent. */
    int bytes() {
        return bytes;
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
        Wire.encode(message, new FilterOutputStream(target) {
            @Override
            public void write(byte[] some, int offset, int length) throws IOException {
                bytes += length;
                out.write(some, offset, length);
            }
        });
        return bytes;
    }

    @Override
    public int read() {
        throw new UnsupportedOperationException("gRPC drains what can be drained");
    }
}
