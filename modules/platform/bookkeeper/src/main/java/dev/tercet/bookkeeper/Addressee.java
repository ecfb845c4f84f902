package dev.tercet.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.nio.ByteBuffer;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.Request;

/**
 * The bookie that a request is meant for. Another node may have taken over its address. That one must neither confirm a
 * copy, which nobody would look for there, nor say that an entry is absent. So every request names the cluster and the
 * node, in the place of BookKeeper's password for the ledger.
 *
 * @param node a hash of its name
 */
record Addressee(long cluster, long node) {
    /** Builds of format 9 name only the cluster. */
    private static final long UNNAMED = 0;

    static Addressee of(long cluster, String node) {
        return new Addressee(cluster, Hashing.sha256().hashString(node, UTF_8).asLong());
    }

    byte[] key() {
        return ByteBuffer.allocate(BookieProtocol.MASTER_KEY_LENGTH)
                .put(ClusterId.badge(cluster))
                .putLong(node)
                .array();
    }

    boolean isNamedBy(byte[] key) {
        if (key.length != BookieProtocol.MASTER_KEY_LENGTH || !ClusterId.accepts(cluster, key)) {
            return false;
        }
        long named = ByteBuffer.wrap(key).getLong(ClusterId.BADGE_BYTES);
        return named == node || named == UNNAMED;
    }

    /** For a client's connection. BookKeeper by itself sends the key only with appends and fences. */
    ChannelHandler addressingReads() {
        byte[] key = key();
        return new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                if (message instanceof Request request && request.hasReadRequest()) {
                    request.getReadRequest().setMasterKey(key);
                }
                context.write(message, promise);
            }
        };
    }

    /** For a bookie's connection. BookKeeper does not show the bookie the key of a read. */
    ChannelHandler refusingOthersReads() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                if (message instanceof Request request
                        && request.hasReadRequest()
                        && request.getReadRequest().hasMasterKey()
                        && !isNamedBy(request.getReadRequest().getMasterKey())) {
                    context.close();
                } else {
                    context.fireChannelRead(message);
                }
            }
        };
    }
}
