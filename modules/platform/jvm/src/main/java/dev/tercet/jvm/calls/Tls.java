package dev.tercet.jvm.calls;

import dev.tercet.model.Topology;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;

/** Both ends must show a certificate of the cluster's authority, and the callee's must name its host. */
record Tls(SslContext client, SslContext server) {
    private static final String VERSION = "TLSv1.3";

    /** A node before format 9 answers only a caller that offers HTTP/2, and an upgrade has to notice that one is running. */
    private static final ApplicationProtocolConfig OFFER = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_2);

    static Tls read(Path folder, String node) throws IOException {
        File authority = folder.resolve("ca.pem").toFile();
        File certificate = folder.resolve(node + ".pem").toFile();
        File key = folder.resolve(node + ".key").toFile();
        try {
            return new Tls(
                    SslContextBuilder.forClient()
                            .keyManager(certificate, key)
                            .trustManager(authority)
                            .endpointIdentificationAlgorithm("HTTPS")
                            .protocols(VERSION)
                            .applicationProtocolConfig(OFFER)
                            .build(),
                    SslContextBuilder.forServer(certificate, key)
                            .trustManager(authority)
                            .clientAuth(ClientAuth.REQUIRE)
                            .protocols(VERSION)
                            .build());
        } catch (IllegalArgumentException unreadable) {
            throw new IOException(unreadable.getMessage(), unreadable);
        }
    }

    SslHandler asClient(Channel channel, Topology.Node peer) {
        return client.newHandler(channel.alloc(), peer.host(), peer.port());
    }

    SslHandler asServer(Channel channel) {
        return server.newHandler(channel.alloc());
    }
}
