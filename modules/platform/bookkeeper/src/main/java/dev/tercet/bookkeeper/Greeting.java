package dev.tercet.bookkeeper;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Predicate;
import org.apache.bookkeeper.proto.OperationType;
import org.apache.bookkeeper.proto.Request;
import org.apache.bookkeeper.proto.Response;

/**
 * Stands before BookKeeper's decoder until the other end has shown its {@link Credentials}. It lets one short message
 * through, the greeting, which asks for TLS, grants TLS or gives the password. Anything else closes the connection.
 *
 * <p>BookKeeper itself would collect 5 MB from anybody, and never frees an add request of its old protocol that it has
 * refused. Bytes that came in the clear would wait in its decoder, and pass as the start of the first message under TLS.
 */
final class Greeting extends ChannelInboundHandlerAdapter {
    static final int MAX_BYTES = 256;

    private final Predicate<byte[]> isExpected;
    private final boolean tlsFollows;
    /** On the heap, so that nothing leaks whatever BookKeeper makes of it. */
    private final ByteBuf frame =
            Unpooled.wrappedBuffer(new byte[Integer.BYTES + MAX_BYTES]).clear();

    private boolean greeted;

    private Greeting(boolean tlsFollows, Predicate<byte[]> isExpected) {
        this.tlsFollows = tlsFollows;
        this.isExpected = isExpected;
    }

    static Greeting requestForTls() {
        return new Greeting(true, bytes -> {
            Request request = request(bytes);
            return request.getHeader().getOperation() == OperationType.START_TLS && request.hasStartTLSRequest();
        });
    }

    static Greeting grantOfTls() {
        return new Greeting(true, bytes -> {
            Response response = new Response();
            response.parseFrom(bytes);
            return response.getHeader().getOperation() == OperationType.START_TLS;
        });
    }

    static Greeting password(Password expected) {
        return new Greeting(false, bytes -> {
            Request request = request(bytes);
            return request.hasAuthRequest()
                    && expected.matches(request.getAuthRequest().getPayload());
        });
    }

    private static Request request(byte[] bytes) {
        Request request = new Request();
        request.parseFrom(bytes);
        return request;
    }

    /** BookKeeper later puts TLS at the head of the pipeline, and so before this. */
    void guard(ChannelPipeline pipeline) {
        pipeline.addBefore(pipeline.context(LengthFieldBasedFrameDecoder.class).name(), null, this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        try {
            if (!greeted && context.channel().isOpen()) {
                greet(context, bytes);
            }
            if (bytes.isReadable() && context.channel().isOpen()) {
                if (!tlsFollows || isUnderTls(context)) {
                    context.pipeline().remove(this);
                    context.fireChannelRead(bytes.retain());
                } else {
                    hangUp(context);
                }
            }
        } finally {
            bytes.release();
        }
    }

    private void greet(ChannelHandlerContext context, ByteBuf bytes) {
        if (!fill(bytes, Integer.BYTES)) {
            return;
        }
        int length = frame.getInt(0);
        if (length <= 0 || length > MAX_BYTES) {
            hangUp(context);
        } else if (fill(bytes, Integer.BYTES + length)) {
            byte[] body = new byte[length];
            frame.getBytes(Integer.BYTES, body);
            greeted = accepts(body) && !(tlsFollows && bytes.isReadable());
            if (greeted) {
                context.fireChannelRead(frame);
            } else {
                hangUp(context);
            }
        }
    }

    private boolean fill(ByteBuf bytes, int wanted) {
        frame.writeBytes(bytes, Math.clamp(wanted - frame.writerIndex(), 0, bytes.readableBytes()));
        return frame.writerIndex() >= wanted;
    }

    private boolean accepts(byte[] body) {
        try {
            return isExpected.test(body);
        } catch (RuntimeException malformed) {
            return false;
        }
    }

    private static boolean isUnderTls(ChannelHandlerContext context) {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        return tls != null && tls.handshakeFuture().isSuccess();
    }

    /** It closes from the head of the pipeline, since TLS would keep the connection open to say goodbye. */
    private static void hangUp(ChannelHandlerContext context) {
        context.pipeline().firstContext().close();
    }
}
