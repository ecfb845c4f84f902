package dev.tercet.bookkeeper;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/** The settings that ZooKeeper takes only as system properties, and so for the whole process. */
final class ZooKeeperSettings {
    /** The list of all ledgers must fit in one reply. */
    static final int MAX_MESSAGE_BYTES = 16 << 20;

    private ZooKeeperSettings() {}

    static void apply(Credentials credentials) throws IOException {
        set("admin.enableServer", false);
        set("4lw.commands.whitelist", "");
        set("sasl.client", false);
        set("nio.numSelectorThreads", 1);
        set("nio.numWorkerThreads", 2);
        set("commitProcessor.numWorkerThreads", 1);
        set("preAllocSize", 1024); // KiB
        set("snapCount", 20_000);
        // A check reads each log file into memory.
        set("snapSizeLimitInKb", 8 << 10);
        // Otherwise ZooKeeper takes a folder that it cannot list for a new one, and starts empty.
        set("db.autocreate", false);
        // A follower that is far behind gets the tree in memory, and not a log from the disk that may be damaged.
        set("snapshotSizeFactor", -1);
        set("maxCnxns", ConnectionCap.PER_PORT);
        // With the defaults, a voter takes 20 to 40 s to rejoin after its links heal.
        set("fastleader.maxNotificationInterval", 800);
        set("cnxTimeout", 2000);
        // A leader whose electors have gone back to voting gives up after this many ms.
        set("leader.maxTimeToWaitForEpoch", 1000);
        // Closing a TLS socket to a silent peer blocks, and would hold up the election.
        set("learner.closeSocketAsync", true);
        set("leader.closeSocketAsync", true);
        System.setProperty("jute.maxbuffer", String.valueOf(MAX_MESSAGE_BYTES));

        RegistryAuthentication.expect(credentials.password());
        set("authProvider.password", RegistryAuthentication.class.getName());
        set("enforce.auth.enabled", credentials.password().isPresent());
        set("enforce.auth.schemes", RegistryAuthentication.SCHEME);

        Optional<Certificates> certificates = credentials.certificates();
        String sockets = certificates.isPresent() ? "Netty" : "NIO";
        set("client.secure", certificates.isPresent());
        set("serverCnxnFactory", "org.apache.zookeeper.server." + sockets + "ServerCnxnFactory");
        set("clientCnxnSocket", "org.apache.zookeeper.ClientCnxnSocket" + sockets);
        if (certificates.isPresent()) {
            Path keyStore = KeyStoreFile.of(certificates.get());
            for (String prefix : List.of("ssl.", "ssl.quorum.")) {
                set(prefix + "keyStore.location", keyStore);
                set(prefix + "keyStore.type", "PEM");
                set(prefix + "trustStore.location", certificates.get().authority());
                set(prefix + "trustStore.type", "PEM");
                // ZooKeeper's check looks the peer's address up in reverse, which fails behind a proxy or NAT.
                set(prefix + "hostnameVerification", false);
            }
            // Its handshake takes a round trip less than that of ZooKeeper's choice, 1.2, which is still accepted.
            set("ssl.quorum.protocol", "TLSv1.3");
            set("authProvider.x509", X509AuthenticationProvider.class.getName());
        }
        ProviderRegistry.initialize();
    }

    private static void set(String name, Object value) {
        System.setProperty("zookeeper." + name, value.toString());
    }
}
