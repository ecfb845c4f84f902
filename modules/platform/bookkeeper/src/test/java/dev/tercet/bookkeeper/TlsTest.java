package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static dev.tercet.bookkeeper.Outcomes.failure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Addresses;
import dev.tercet.model.ErrorCode;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Registry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    @Test
    void certifiedNodesWorkTogetherAndOthersAreRefused(@TempDir Path root) throws Exception {
        Certificates members = selfSigned(root.resolve("secrets"));
        Certificates stranger = selfSigned(root.resolve("stranger"));
        for (int node = 0; node < 3; node++) {
            Files.copy(members.certificate(), root.resolve("secrets/host-" + node + ".pem"));
            Files.copy(members.key(), root.resolve("secrets/host-" + node + ".key"));
        }
        try (TestCluster cluster = new TestCluster(3, root, root.resolve("secrets"))) {
            cluster.start(0, 1, 2);
            Storage first = cluster.node(0);
            assertThat(first.registry()
                            .write("key", new byte[] {1}, Registry.ABSENT)
                            .join())
                    .isTrue();
            assertThat(cluster.node(1).registry().read("key").join().bytes()).containsExactly(1);
            // A new connection must need no file, since there may be no descriptor to open one with.
            Files.delete(root.resolve("secrets/host-0.pem"));
            Ledgers.Writer writer =
                    answer(() -> first.ledgers().create(new Ledgers.Author("log", 1), "host-0", "host-1"));
            writer.append(new byte[] {2}).join();
            assertThat(first.ledgers().read("host-1", writer.id(), 0).join().bytes())
                    .containsExactly(2);

            String key = Files.readString(members.key());
            for (Path file : cluster.files(0, ".")) {
                assertThat(Disks.text(file).contains(key))
                        .as("%s holds the key", file)
                        .isFalse();
            }

            Credentials forged = new Credentials(
                    Optional.of(new Certificates(members.authority(), stranger.certificate(), stranger.key())),
                    Optional.empty());
            for (Credentials credentials : List.of(Credentials.NONE, forged)) {
                try (BookieLedgers intruder =
                        new BookieLedgers(cluster.topology, ClusterId.NONE, null, credentials, Addresses.DIRECT)) {
                    assertThat(failure(intruder.read("host-1", writer.id(), 0))).isEqualTo(ErrorCode.NO_REPLY);
                }
            }

            // The voters have read their certificates already, so this changes only new clients.
            ZooKeeperSettings.apply(forged);
            try (Quorum intruder = new Quorum(new Voters(cluster.topology).nearestFirst("host-0"), Optional.empty())) {
                assertThat(failure(new ZooRegistry(intruder).read("key"))).isEqualTo(ErrorCode.NO_QUORUM);
            }
        }
    }

    static Certificates selfSigned(Path folder) throws Exception {
        Path store = Files.createDirectories(folder).resolve("store.p12");
        List<String> keytool = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
        keytool.addAll(
                List.of("-genkeypair -alias a -keyalg EC -dname CN=localhost -storepass secret -keystore".split(" ")));
        keytool.add(store.toString());
        assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();
        KeyStore keys = KeyStore.getInstance(store.toFile(), "secret".toCharArray());
        Path certificate = pem(
                folder.resolve("ca.pem"),
                "CERTIFICATE",
                keys.getCertificate("a").getEncoded());
        Path key = pem(
                folder.resolve("ca.key"),
                "PRIVATE KEY",
                keys.getKey("a", "secret".toCharArray()).getEncoded());
        return new Certificates(certificate, certificate, key);
    }

    private static Path pem(Path file, String label, byte[] der) throws IOException {
        String body = Base64.getMimeEncoder().encodeToString(der);
        return Files.writeString(file, "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted(label, body));
    }
}
