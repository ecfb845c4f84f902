package dev.tercet.bookkeeper;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.bookkeeper.auth.AuthProviderFactoryFactory;
import org.apache.bookkeeper.auth.ClientAuthProvider;
import org.apache.bookkeeper.common.util.OrderedExecutor;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.BookieSocketAddress;
import org.apache.bookkeeper.proto.BookieClientImpl;
import org.apache.bookkeeper.proto.PerChannelBookieClient;
import org.apache.bookkeeper.proto.PerChannelBookieClientPool;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.tls.SecurityException;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;
import org.jspecify.annotations.Nullable;

/**
 * BookKeeper's connections to all bookies. Under TLS, each believes nothing from before its handshake, and reaches only
 * the node that it was meant for. Thread-safe.
 */
final class BookieClients extends BookieClientImpl {
    private record Dialled(String node, BookieSocketAddress address) {}

    private final Map<BookieId, Dialled> known = new ConcurrentHashMap<>();
    private final long cluster;
    private final ClientConfiguration settings;
    private final EventLoopGroup sockets;
    private final OrderedExecutor callbacks;
    private final ClientAuthProvider.Factory authentication;

    BookieClients(
            long cluster,
            ClientConfiguration settings,
            EventLoopGroup sockets,
            OrderedExecutor callbacks,
            ScheduledExecutorService timer)
            throws IOException {
        super(
                settings,
                sockets,
                ByteBufAllocator.DEFAULT,
                callbacks,
                timer,
                NullStatsLogger.INSTANCE,
                BookieSocketAddress.LEGACY_BOOKIEID_RESOLVER);
        this.cluster = cluster;
        this.settings = settings;
        this.sockets = sockets;
        this.callbacks = callbacks;
        this.authentication = AuthProviderFactoryFactory.newClientAuthProviderFactory(settings);
    }

    /** The id under which this node is asked at this address. */
    BookieId idOf(String node, InetSocketAddress address) {
        BookieId id = BookieId.parse(node + "@" + address.getHostString() + ":" + address.getPort());
        known.putIfAbsent(id, new Dialled(node, new BookieSocketAddress(address.getHostString(), address.getPort())));
        return id;
    }

    @Override
    public PerChannelBookieClient create(
            BookieId id, PerChannelBookieClientPool pool, @Nullable SecurityHandlerFactory tls, boolean forceV3)
            throws SecurityException {
        Dialled dialled = requireNonNull(known.get(id));
        if (tls instanceof BookieTls ours) {
            ours.expect(dialled.node);
        }
        return new Client(id, dialled, pool, tls);
    }

    @ChannelHandler.Sharable
    private final class Client extends PerChannelBookieClient {
        private final boolean usesTls;
        private final Addressee addressee;

        Client(BookieId id, Dialled dialled, PerChannelBookieClientPool pool, @Nullable SecurityHandlerFactory tls)
                throws SecurityException {
            super(
                    settings,
                    callbacks,
                    sockets,
                    ByteBufAllocator.DEFAULT,
                    id,
                    NullStatsLogger.INSTANCE,
                    authentication,
                    pool,
                    tls,
                    _ -> dialled.address);
            usesTls = tls != null;
            addressee = Addressee.of(cluster, dialled.node);
        }

        /** When TLS fails, BookKeeper would wait for the I/O thread while it holds a lock which that thread needs. */
        @Override
        public void disconnect() {
            disconnect(false);
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            context.pipeline().addBefore(context.name(), null, addressee.addressingReads());
            if (usesTls) {
                Greeting.grantOfTls().guard(context.pipeline());
            }
        }
    }
}
