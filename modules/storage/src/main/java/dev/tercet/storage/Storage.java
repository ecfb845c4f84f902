package dev.tercet.storage;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.runtime.Ledgers;
import dev.tercet.runtime.Network;
import dev.tercet.runtime.Registry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's share of ZooKeeper and BookKeeper: a bookie, perhaps a voter, and the clients of both. */
public final class Storage implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

    private final Deque<AutoCloseable> parts = new ArrayDeque<>();
    private Registry registry;
    private BookieLedgers ledgers;

    private Storage() {}

    /**
     * Waits until the registry has a quorum and this node's bookie takes appends, so it must not be called from a task.
     * All traffic uses mutual TLS if the secrets folder holds {@code ca.pem}, {@code NODE.pem} and {@code NODE.key}.
     *
     * <p>If the system property {@code tercet.zookeeper} lists an ensemble as {@code host:port,...}, nearest first,
     * that is used and no voter is run.
     *
     * @param secrets may be null
     * @param network must be listening already
     */
    public static Storage start(Topology topology, String nodeName, Path data, Path secrets, Network network) {
        Storage storage = new Storage();
        try {
            storage.open(topology, topology.node(nodeName).orElseThrow(), data, secrets, network);
            return storage;
        } catch (IOException e) {
            storage.close();
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            storage.close();
            Thread.currentThread().interrupt();
            throw new TercetException(ErrorCode.NOT_READY, "interrupted while waiting for the registry's quorum");
        }
    }

    private void open(Topology topology, Topology.Node self, Path data, Path secrets, Network network)
            throws IOException, InterruptedException {
        Files.createDirectories(data);
        // Otherwise a second process would find the files unusable, and take them for damaged.
        FileChannel lock =
                own(FileChannel.open(data.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        if (lock.tryLock() == null) {
            throw new IOException(data + " is in use by another process");
        }
        Optional<Certificates> certificates = Certificates.find(secrets, self.name());
        ZooKeeperSettings.apply(certificates, data);

        String external = System.getProperty("tercet.zookeeper");
        Voters voters = new Voters(topology);
        List<InetSocketAddress> servers =
                external == null ? voters.nearestFirst(self.name()) : Quorum.addresses(external);
        Quorum quorum = own(new Quorum(servers));
        if (external == null && voters.includes(self)) {
            own(new Voter(voters, self, data.resolve("voter"), certificates.isPresent(), network, quorum));
        }
        LedgerIds ids = new LedgerIds(quorum);
        LocalBookie bookie = own(new LocalBookie(self, data.resolve("bookie"), certificates, ids));
        registry = new ZooRegistry(quorum);
        ledgers = own(new BookieLedgers(topology, ids, certificates));
        bookie.awaitWritable();
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }

    public Registry registry() {
        return registry;
    }

    public Ledgers ledgers() {
        return ledgers;
    }

    /** Makes the bookies of new nodes reachable. The voters never change. */
    public void learn(Topology topology) {
        ledgers.learn(topology);
    }

    /**
     * This node's requests to bookies, by the receiving site's name. Replies and the voters' traffic are not counted.
     */
    public Map<String, Long> bytesSent() {
        return ledgers.bytesSent();
    }

    @Override
    public synchronized void close() {
        while (!parts.isEmpty()) {
            try {
                parts.pop().close();
            } catch (Exception e) {
                LOG.warn("Storage did not close cleanly", e);
            }
        }
    }
}
