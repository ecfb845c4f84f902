package dev.tercet.bookkeeper;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import javax.net.ssl.SSLException;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.tls.SecurityException;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;

/**
 * Mutual TLS for bookies. BookKeeper's own factory would install a FIPS security provider in the whole process. Public
 * only because BookKeeper makes it by name.
 */
public final class BookieTls implements SecurityHandlerFactory {
    private static final String AUTHORITY = "tercet.authority";
    private static final String CERTIFICATE = "tercet.certificate";
    private static final String KEY = "tercet.key";

    @SuppressWarnings("NullAway.Init")
    private SslContext context;

    @SuppressWarnings("NullAway.Init")
    private ByteBufAllocator allocator;

    static void configure(AbstractConfiguration<?> settings, Certificates certificates) {
        settings.setTLSProviderFactoryClass(BookieTls.class.getName());
        settings.setProperty(AUTHORITY, certificates.authority().toString());
        settings.setProperty(CERTIFICATE, certificates.certificate().toString());
        settings.setProperty(KEY, certificates.key().toString());
    }

    @Override
    @SuppressWarnings("rawtypes")
    public void init(NodeType type, AbstractConfiguration settings, ByteBufAllocator allocator)
            throws SecurityException {
        this.allocator = allocator;
        File certificate = new File(settings.getString(CERTIFICATE));
        File key = new File(settings.getString(KEY));
        SslContextBuilder builder = type == NodeType.Server
                ? SslContextBuilder.forServer(certificate, key)
                        .clientAuth(ClientAuth.REQUIRE)
                        .startTls(true)
                : SslContextBuilder.forClient().keyManager(certificate, key).endpointIdentificationAlgorithm(null);
        try {
            context = builder.trustManager(new File(settings.getString(AUTHORITY)))
                    .build();
        } catch (SSLException e) {
            throw new SecurityException("cannot set up TLS with " + certificate, e);
        }
    }

    @Override
    public String getHandlerName() {
        return "tls";
    }

    @Override
    public SslHandler newTLSHandler() {
        return context.newHandler(allocator);
    }
}
