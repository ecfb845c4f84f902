package dev.tercet.bookkeeper;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.lang.reflect.Field;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.auth.AuthCallbacks.GenericCallback;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.auth.ClientAuthProvider;
import org.apache.bookkeeper.client.api.BKException.Code;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;
import org.apache.bookkeeper.proto.BookieRequestHandler;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.proto.ClientConnectionPeer;

/**
 * Caps a bookie's connections, and serves none until it has shown the {@link Credentials} that the node requires. Even
 * with TLS a connection begins in the clear, and BookKeeper would serve a client that never asks for TLS. Public only
 * because BookKeeper makes it by name.
 */
public final class BookieGate implements BookieAuthProvider.Factory {
    private static final String PLUGIN = "tercet";
    private static final String PASSWORD = "tercet.password";
    private static final long AUTHENTICATION_SECONDS = 10;

    private final Semaphore places = new Semaphore(ConnectionCap.PER_PORT);
    private boolean needsTls;
    private Optional<Password> password = Optional.empty();

    static void configure(ServerConfiguration server, Credentials credentials) {
        configureBothEnds(server, credentials);
        server.setBookieAuthProviderFactoryClass(BookieGate.class.getName());
    }

    static void configure(ClientConfiguration client, Credentials credentials) {
        configureBothEnds(client, credentials);
        credentials.password().ifPresent(_ -> client.setClientAuthProviderFactoryClass(Client.class.getName()));
    }

    /**
     * Gives each new connection a {@link Greeting} and a check of the {@link Addressee}.
     * Call it before the server starts. BookKeeper has no hook for new
     * connections, but it adds each to a group before it reads from it, and so that group is replaced.
     */
    static void guard(BookieServer server, Credentials credentials, Addressee self)
            throws ReflectiveOperationException {
        Object listener = field(server, "nettyServer").get(server);
        field(listener, "allChannels").set(listener, new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true) {
            @Override
            public boolean add(Channel channel) {
                if (credentials.usesTls()) {
                    Greeting.requestForTls().guard(channel.pipeline());
                }
                credentials.password().map(Greeting::password).ifPresent(first -> first.guard(channel.pipeline()));
                ChannelPipeline pipeline = channel.pipeline();
                pipeline.addBefore(
                        pipeline.context(BookieRequestHandler.class).name(), null, self.refusingOthersReads());
                return super.add(channel);
            }
        });
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static void configureBothEnds(AbstractConfiguration<?> settings, Credentials credentials) {
        credentials.certificates().ifPresent(certificates -> BookieTls.configure(settings, certificates));
        credentials.password().ifPresent(password -> settings.setProperty(PASSWORD, password));
    }

    @Override
    public void init(ServerConfiguration settings) {
        needsTls = settings.getTLSProviderFactoryClass() != null;
        password = Optional.ofNullable((Password) settings.getProperty(PASSWORD));
    }

    @Override
    public String getPluginName() {
        return PLUGIN;
    }

    @Override
    public BookieAuthProvider newProvider(BookieConnectionPeer peer, GenericCallback<Void> verdict) {
        if (!places.tryAcquire()) {
            // The peer cannot be disconnected this early. BookKeeper closes a connection whose handler throws.
            throw new IllegalStateException("too many connections to the bookie");
        }
        CompletableFuture<Boolean> authenticated =
                new CompletableFuture<Boolean>().completeOnTimeout(false, AUTHENTICATION_SECONDS, TimeUnit.SECONDS);
        authenticated.thenAccept(passed -> {
            if (passed) {
                verdict.operationComplete(Code.OK, null);
            } else {
                peer.disconnect();
            }
        });
        if (!needsTls && password.isEmpty()) {
            authenticated.complete(true);
        }
        return new BookieAuthProvider() {
            @Override
            public void onProtocolUpgrade() {
                authenticated.complete(!peer.getProtocolPrincipals().isEmpty());
            }

            @Override
            public void process(AuthToken token, GenericCallback<AuthToken> reply) {
                authenticated.complete(password.filter(expected -> expected.matches(token.getData()))
                        .isPresent());
            }

            @Override
            public void close() {
                authenticated.cancel(false);
                places.release();
            }
        };
    }

    /** Sends the password and goes on without waiting for a reply. If it is wrong, the bookie hangs up. */
    public static final class Client implements ClientAuthProvider.Factory {
        private byte[] token = {};

        @Override
        public void init(ClientConfiguration settings) {
            token = ((Password) settings.getProperty(PASSWORD)).token();
        }

        @Override
        public String getPluginName() {
            return PLUGIN;
        }

        @Override
        public ClientAuthProvider newProvider(ClientConnectionPeer peer, GenericCallback<Void> verdict) {
            return new ClientAuthProvider() {
                @Override
                public void init(GenericCallback<AuthToken> send) {
                    send.operationComplete(Code.OK, AuthToken.wrap(token));
                    verdict.operationComplete(Code.OK, null);
                }

                @Override
                public void process(AuthToken reply, GenericCallback<AuthToken> send) {}
            };
        }
    }
}
