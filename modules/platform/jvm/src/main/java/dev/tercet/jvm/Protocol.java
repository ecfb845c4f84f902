package dev.tercet.jvm;

import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How calls look in gRPC. A message is the bytes of {@code Wire}; a failure is a trailer with its code. {@link Build#PROTOCOL} is
 * part of every method's name, so a node of an incompatible release serves nothing that we ask for.
 */
final class Protocol {
    static final int MAX_MESSAGE_BYTES = 256 << 20;
    static final String PING = "ping";
    static final Metadata.Key<String> SITE = Metadata.Key.of("tercet-site", Metadata.ASCII_STRING_MARSHALLER);

    /** The node that the caller means. A certificate names only hosts, and several nodes may share one. */
    static final Metadata.Key<String> CALLEE = Metadata.Key.of("tercet-callee", Metadata.ASCII_STRING_MARSHALLER);

    private static final String VERSION = "tercet.v" + Build.PROTOCOL;
    private static final Metadata.Key<String> CODE = Metadata.Key.of("tercet-code", Metadata.ASCII_STRING_MARSHALLER);

    /** Trailers are limited to 8 KiB, and a character may take nine bytes there. */
    private static final int MAX_DETAIL_CHARS = 800;

    private static final MethodDescriptor.Marshaller<byte[]> BYTES = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream in) {
            try {
                byte[] message = new byte[in.available()];
                in.readNBytes(message, 0, message.length);
                return message;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    private Protocol() {}

    /** A plain call is a stream of one reply. */
    static MethodDescriptor<byte[], byte[]> method(String name) {
        return MethodDescriptor.newBuilder(BYTES, BYTES)
                .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(VERSION, name))
                .build();
    }

    /** The same method, as its server sees it. */
    static MethodDescriptor<byte[], Reply> served(String name) {
        return method(name).toBuilder(BYTES, Reply.MARSHALLER).build();
    }

    /** Tells a caller of another format why it is not served. Null if the method is of our own format. */
    static @Nullable ServerMethodDefinition<byte[], byte[]> refusal(String fullName, String node) {
        if (fullName.startsWith(VERSION + "/")) {
            return null;
        }
        String why = node + " runs release " + Build.VERSION + " of format " + Build.FORMAT + ", and "
                + Network.OTHER_FORMAT;
        return ServerMethodDefinition.create(
                method("").toBuilder().setFullMethodName(fullName).build(), (call, _) -> {
                    fail(call, new TercetException(ErrorCode.NOT_READY, why));
                    return new ServerCall.Listener<>() {};
                });
    }

    static void fail(ServerCall<?, ?> call, TercetException failure) {
        Metadata trailers = new Metadata();
        trailers.put(CODE, failure.code().name());
        String detail = String.valueOf(failure.getMessage());
        call.close(
                Status.ABORTED.withDescription(detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARS))),
                trailers);
    }

    /** @param sent whether the request ever reached a connection */
    static TercetException failure(String node, Status status, Metadata trailers, boolean sent) {
        String code = trailers.get(CODE);
        if (code != null) {
            ErrorCode known = Stream.of(ErrorCode.values())
                    .filter(each -> each.name().equals(code))
                    .findFirst()
                    .orElse(ErrorCode.NO_REPLY);
            return new TercetException(known, status.getDescription());
        }
        boolean unhandled =
                status.getCode() == Status.Code.UNIMPLEMENTED || status.getCode() == Status.Code.UNAVAILABLE && !sent;
        return new TercetException(
                unhandled ? ErrorCode.NOT_READY : ErrorCode.NO_REPLY, node + ": " + describe(status));
    }

    private static String describe(Status status) {
        if (status.isOk()) {
            return "the stream has ended";
        }
        return status.getCause() == null
                ? status.getDescription()
                : status.getCause().toString();
    }
}
