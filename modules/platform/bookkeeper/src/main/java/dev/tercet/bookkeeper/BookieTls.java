package dev.tercet.bookkeeper;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;

/**
 * Mutual TLS for bookies. BookKeeper's own factory would install a FIPS security provider in the whole process. Public
 * only because BookKeeper makes it by name.
 */
public final class BookieTls implements SecurityHandlerFactory {
    private record Contexts(SslContext server, SslContext client) {}

    static final String NODE = "tercet.node";
    private static final String CERTIFICATE = "tercet.certificate";

    /**
     * By the certificate's path. BookKeeper makes a factory for every new connection, and treats a failure there as a
     * bug. So the files are read only once, at the start, and a later I/O error cannot stop the node.
     */
    private static final Map<String, Contexts> LOADED = new ConcurrentHashMap<>();

    @SuppressWarnings("NullAway.Init")
    private SslContext context;

    @SuppressWarnings("NullAway.Init")
    private ByteBufAllocator allocator;

    /** The node at whose bookie the connections must end. */
    private String node = "";

    static void configure(AbstractConfiguration<?> settings, Certificates certificates) {
        String name = certificates.certificate().toString();
        LOADED.computeIfAbsent(name, _ -> load(certificates));
        settings.setTLSProviderFactoryClass(BookieTls.class.getName());
        settings.setProperty(CERTIFICATE, name);
    }

    private static Contexts load(Certificates certificates) {
        File authority = certificates.authority().toFile();
        File certificate = certificates.certificate().toFile();
        File key = certificates.key().toFile();
        try {
            return new Contexts(
                    SslContextBuilder.forServer(certificate, key)
                            .clientAuth(ClientAuth.REQUIRE)
                            .startTls(true)
                            .trustManager(authority)
                            .build(),
                    SslContextBuilder.forClient()
                            .keyManager(certificate, key)
                            .endpointIdentificationAlgorithm(null)
                            .trustManager(authority)
                            .build());
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot set up TLS with " + certificate, e);
        }
    }

    @Override
    @SuppressWarnings("rawtypes")
    public void init(NodeType type, AbstractConfiguration settings, ByteBufAllocator allocator) {
        this.allocator = allocator;
        Contexts contexts = requireNonNull(LOADED.get(settings.getString(CERTIFICATE)));
        context = type == NodeType.Server ? contexts.server : contexts.client;
        node = settings.getString(NODE, node);
    }

    /** For a client. BookKeeper gives it a factory of its own for each bookie. */
    void expect(String dialled) {
        node = dialled;
    }

    @Override
    public String getHandlerName() {
        return "tls";
    }

    @Override
    public SslHandler newTLSHandler() {
        SslHandler handler = context.newHandler(allocator);
        SSLParameters parameters = handler.engine().getSSLParameters();
        // The handshake covers the server's name, so nobody on the way can lead a client to another node's bookie.
        if (context.isServer()) {
            parameters.setSNIMatchers(List.of(SNIHostName.createSNIMatcher(Pattern.quote(serverName()))));
        } else {
            parameters.setServerNames(List.of(new SNIHostName(serverName())));
        }
        handler.engine().setSSLParameters(parameters);
        return handler;
    }

    /** Not every name of a node would do as that of a host. */
    private String serverName() {
        return UUID.nameUUIDFromBytes(node.getBytes(StandardCharsets.UTF_8)) + ".tercet";
    }
}
