package dev.tercet.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/** The settings that ZooKeeper takes only as system properties, and so for the whole process. */
final class ZooKeeperSettings {
    private ZooKeeperSettings() {}

    static void apply(Optional<Certificates> certificates, Path data) throws IOException {
        set("admin.enableServer", false);
        set("4lw.commands.whitelist", "");
        set("sasl.client", false);
        set("nio.numSelectorThreads", 1);
        set("nio.numWorkerThreads", 2);
        set("commitProcessor.numWorkerThreads", 1);
        set("preAllocSize", 1024); // KiB
        set("snapCount", 20_000);
        // With the defaults, a voter takes 20 to 40 s to rejoin after its links heal.
        set("fastleader.maxNotificationInterval", 800);
        set("cnxTimeout", 2000);
        // A leader whose electors have gone back to voting gives up after this many ms.
        set("leader.maxTimeToWaitForEpoch", 1000);
        // Closing a TLS socket to a silent peer blocks, and would hold up the election.
        set("learner.closeSocketAsync", true);
        set("leader.closeSocketAsync", true);
        // The list of all ledgers must fit in one reply.
        System.setProperty("jute.maxbuffer", String.valueOf(16 << 20));

        String sockets = certificates.isPresent() ? "Netty" : "NIO";
        set("client.secure", certificates.isPresent());
        set("serverCnxnFactory", "org.apache.zookeeper.server." + sockets + "ServerCnxnFactory");
        set("clientCnxnSocket", "org.apache.zookeeper.ClientCnxnSocket" + sockets);
        if (certificates.isPresent()) {
            Path keyStore = writeKeyStore(certificates.get(), data.resolve("identity.pem"));
            for (String prefix : List.of("ssl.", "ssl.quorum.")) {
                set(prefix + "keyStore.location", keyStore);
                set(prefix + "keyStore.type", "PEM");
                set(prefix + "trustStore.location", certificates.get().authority());
                set(prefix + "trustStore.type", "PEM");
                // ZooKeeper's check looks the peer's address up in reverse, which fails behind a proxy or NAT.
                set(prefix + "hostnameVerification", false);
            }
            set("authProvider.x509", X509AuthenticationProvider.class.getName());
            ProviderRegistry.initialize();
        }
    }

    /** ZooKeeper wants the key and the certificate in one file. */
    private static Path writeKeyStore(Certificates certificates, Path file) throws IOException {
        String pem = Files.readString(certificates.key()) + "\n" + Files.readString(certificates.certificate());
        if (!Files.exists(file) || !pem.equals(Files.readString(file, StandardCharsets.ISO_8859_1))) {
            Files.deleteIfExists(file);
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.writeString(file, pem);
        }
        return file;
    }

    private static void set(String name, Object value) {
        System.setProperty("zookeeper." + name, value.toString());
    }
}
