package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Registry;
import java.io.File;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone ZooKeeper, whose versions can be set by hand, since billions of writes would take too long. */
class VersionWrapTest {
    @ParameterizedTest
    @ValueSource(longs = {1L << 31, 1L << 32})
    void writesStayConditionalWhenTheVersionWraps(long wrap, @TempDir File folder) throws Exception {
        // The settings are the whole process's, and an earlier test may have turned TLS on.
        ZooKeeperSettings.apply(Credentials.NONE);
        VoterFiles.createEmpty(folder.toPath());
        ZooKeeperServer server = new ZooKeeperServer(folder, folder, 250);
        ServerCnxnFactory clients = ServerCnxnFactory.createFactory(new InetSocketAddress("localhost", 0), 0);
        clients.startup(server);
        try (Quorum quorum = new Quorum(List.of(clients.getLocalAddress()), Optional.empty())) {
            Registry registry = new ZooRegistry(quorum);
            Outcomes.answer(() -> registry.read("key"));
            assertThat(registry.write("key", new byte[0], Registry.ABSENT).join())
                    .isTrue();
            server.getZKDatabase()
                    .getDataTree()
                    .setData(
                            Session.DOCUMENTS + "/key",
                            new byte[0],
                            Registry.versionAfter(wrap - 3),
                            server.getZxid(),
                            0);

            for (long writes = wrap - 3; writes < wrap + 3; writes++) {
                byte[] bytes = {(byte) writes};
                assertThat(registry.write("key", bytes, Registry.versionAfter(writes))
                                .join())
                        .isTrue();
                assertThat(registry.write("key", new byte[0], Registry.versionAfter(writes))
                                .join())
                        .isFalse();
                Registry.Document found = registry.read("key").join();
                assertThat(found.version())
                        .isEqualTo(Registry.versionAfter(writes + 1))
                        .isNotEqualTo(Registry.ABSENT);
                assertThat(found.bytes()).isEqualTo(bytes);
            }
        } finally {
            clients.shutdown();
            server.getZKDatabase().close();
        }
    }
}
