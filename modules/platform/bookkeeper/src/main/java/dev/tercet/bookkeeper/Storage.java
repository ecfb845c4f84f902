package dev.tercet.bookkeeper;

import com.google.common.base.Ticker;
import dev.tercet.model.Addresses;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Network;
import dev.tercet.platform.Registry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's share of ZooKeeper and BookKeeper: a bookie, perhaps a voter, and the clients of both. */
public final class Storage implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
    private static final long RETIREMENT_POLL_MILLIS = 250;

    private final Deque<AutoCloseable> parts = new ArrayDeque<>();
    private final CompletableFuture<String> failure = new CompletableFuture<>();
    private final String nodeName;
    private final Function<Registry, CompletableFuture<?>> fitsRegistry;
    private final Bearings bearings;
    private final Voters voters;
    private final Path voterFolder;
    private final BookieFolders bookieFolders;
    private Optional<Voter> voter = Optional.empty();

    // These are set by open(), before anybody else sees the object.
    @SuppressWarnings("NullAway.Init")
    private Registry registry;

    @SuppressWarnings("NullAway.Init")
    private BookieLedgers ledgers;

    @SuppressWarnings("NullAway.Init")
    private Identity identity;

    @SuppressWarnings("NullAway.Init")
    private Quorum quorum;

    @SuppressWarnings("NullAway.Init")
    private LocalBookie bookie;

    private Storage(
            Topology topology,
            Bearings bearings,
            String nodeName,
            Path data,
            Function<Registry, CompletableFuture<?>> fitsRegistry) {
        this.fitsRegistry = fitsRegistry;
        this.nodeName = nodeName;
        this.bearings = bearings;
        voters = new Voters(topology, bearings.topology());
        voterFolder = data.resolve("voter");
        bookieFolders = new BookieFolders(data.resolve("bookie"));
    }

    /**
     * Waits until the registry has a quorum and this node's bookie takes appends, so it must not be called from a task.
     * Fails with CONFLICT if the folder is another node's or another cluster's. All traffic uses mutual TLS if the
     * secrets folder holds {@code ca.pem}, {@code NODE.pem} and {@code NODE.key}, and otherwise any {@link Password}
     * that it holds.
     *
     * <p>If the system property {@code tercet.zookeeper} lists an ensemble as {@code host:port,...}, nearest first,
     * that is used and no voter is run.
     *
     * @param topology that of the node's file
     * @param network must be listening already
     * @param fitsRegistry fails with CONFLICT if the node's other files are ahead of the registry. Until it has succeeded,
     *     the bookie stays closed, and the voter does not give up its own state for that of a running quorum.
     */
    public static Storage start(
            Topology topology,
            Bearings bearings,
            String nodeName,
            Path data,
            @Nullable Path secrets,
            Network network,
            Addresses addresses,
            Counters counters,
            Function<Registry, CompletableFuture<?>> fitsRegistry) {
        return start(
                topology,
                bearings,
                nodeName,
                data,
                secrets,
                network,
                addresses,
                counters,
                fitsRegistry,
                Ticker.systemTicker());
    }

    /** @param ticker by which the voter measures its {@link Stalls} */
    static Storage start(
            Topology topology,
            Bearings bearings,
            String nodeName,
            Path data,
            @Nullable Path secrets,
            Network network,
            Addresses addresses,
            Counters counters,
            Function<Registry, CompletableFuture<?>> fitsRegistry,
            Ticker ticker) {
        Storage storage = new Storage(topology, bearings, nodeName, data, fitsRegistry);
        try {
            storage.open(
                    topology,
                    topology.node(nodeName).orElseThrow(),
                    data,
                    secrets,
                    network,
                    addresses,
                    counters,
                    ticker);
            return storage;
        } catch (IOException e) {
            storage.close();
            throw new UncheckedIOException(e);
        } catch (RuntimeException e) {
            storage.close();
            throw e;
        } catch (InterruptedException e) {
            storage.close();
            Thread.currentThread().interrupt();
            throw new TercetException(ErrorCode.NOT_READY, "interrupted while waiting for the registry's quorum");
        }
    }

    private void open(
            Topology topology,
            Topology.Node self,
            Path data,
            @Nullable Path secrets,
            Network network,
            Addresses addresses,
            Counters counters,
            Ticker ticker)
            throws IOException, InterruptedException {
        Files.createDirectories(data);
        // Otherwise a second process would find the files unusable, and take them for damaged.
        FileChannel lock =
                own(FileChannel.open(data.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        if (lock.tryLock() == null) {
            throw new IOException(data + " is in use by another process");
        }
        Credentials credentials = Credentials.find(secrets, self.name());
        ZooKeeperSettings.apply(credentials);

        // This lets a test use an ensemble of its own; no gain was measured. Leave it unset elsewhere, since that
        // ensemble gets no password and none of the voters' checks for old disks. No journal entry covers it; see
        // docs/settings.md.
        String external = System.getProperty("tercet.zookeeper");
        Optional<Path> ownVoter = external == null ? Optional.of(voterFolder) : Optional.empty();
        identity = new Identity(self.name(), ownVoter, bookieFolders, fitsRegistry);

        quorum = own(
                external == null
                        ? new Quorum(voters.nearestFirst(self.name()), credentials.password())
                        : new Quorum(Quorum.addresses(external), Optional.empty()));
        registry = new ZooRegistry(quorum, voters::clientAddressOf);
        if (external == null) {
            bearings.follow(heard -> {
                voters.assume(heard);
                quorum.readdress(voters.nearestFirst(nodeName));
            });
        }
        voter = ownVoter.map(folder -> own(new Voter(
                voters,
                bearings,
                self,
                folder,
                credentials,
                identity,
                network,
                registry,
                counters,
                ticker,
                failure::complete)));
        LedgerIds ids = new LedgerIds(quorum);
        identity.confirm(registry);
        // A voter serves clients only while it is in a quorum, so this node is the one that is left over.
        quorum.keepTo(
                identity.cluster(),
                () -> failure.complete("another cluster has been founded in the place of this node's own. To let the"
                        + " node join it, start it on an empty folder"));
        ledgers = own(new BookieLedgers(topology, identity.cluster(), ids, credentials, addresses));
        bookie = own(new LocalBookie(self, bookieFolders, identity, credentials, ids, counters, failure::complete));
        ledgers.replaceLocalFilesWith(bookie::replaceFiles);
        try {
            if (CompletableFuture.anyOf(bookie.writable(), failure).get() instanceof String reason) {
                throw new IOException(reason);
            }
        } catch (ExecutionException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }

    /** Done, with the reason, if the voter or the bookie cannot go on in this process. The node must then stop. */
    public CompletableFuture<String> failure() {
        return failure;
    }

    public Registry registry() {
        return registry;
    }

    public Ledgers ledgers() {
        return ledgers;
    }

    /**
     * Checks the labels, the bookie's index and the voter's files, and returns the number of bytes read. It blocks. If it finds damage, it
     * begins the repair and fails with CORRUPT. The bookie's entries are checked by the logs that they belong to.
     *
     * @param dropCache is given the files that those checks read, so that they next come from the device
     */
    public long scrub(Consumer<Path> dropCache) {
        try {
            // Closing a file drops the process's locks on it, so the folders with lock files are left alone.
            for (Path folder : List.of(VoterFiles.stateIn(voterFolder), bookieFolders.entryLogs())) {
                Folders.names(folder).stream().map(folder::resolve).forEach(dropCache);
            }
            identity.checkLabels();
            bookie.scrub(dropCache);
            return voter.isPresent() ? voter.get().scrub() : 0;
        } catch (TercetException e) {
            if (e.code() == ErrorCode.CONFLICT) {
                failure.complete(String.valueOf(e.getMessage()));
            }
            throw e;
        } catch (IOException e) {
            throw new TercetException(ErrorCode.NOT_READY, e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TercetException(ErrorCode.NOT_READY, "the scrub was interrupted");
        }
    }

    boolean leadsRegistry() {
        return voter.filter(Voter::leads).isPresent();
    }

    /**
     * For a node whose site has been retired. If too few of the other voters run, they have no quorum without this one. So
     * it returns false only once the registry does not count this node's vote, and true if the site is restored first.
     */
    public boolean awaitRestore() throws InterruptedException {

        for (int round = 1; voter.isPresent() && voters.includes(nodeName); round++) {
            long id = voters.id(nodeName);
            try {
                RecordHead record =
                        RecordHead.of(registry.read(Registry.CLUSTER_RECORD).get());
                // Nothing else tells this node any more that a voter has been replaced.
                Optional.ofNullable(record.topology()).ifPresent(this::learn);
                if (!voters.includes(nodeName)
                        || RetiredVoters.of(registry.read(RetiredVoters.KEY).get())
                                .ignored()
                                .contains(id)) {
                    return false;
                } else if (!voters.idsAt(record.retired()).contains(id)) {
                    return true;
                }
            } catch (ExecutionException noQuorum) {
                // The vote is needed all the more.
            }
            if (round % 100 == 20) {
                LOG.warn(
                        "{} is retired, but keeps voting until the others can do without it. Start or remove the"
                                + " voters that are down",
                        nodeName);
            }
            Thread.sleep(RETIREMENT_POLL_MILLIS);
        }
        return false;
    }

    /** Makes new nodes and new addresses reachable. Returns whether this node has just become a voter. */
    public boolean learn(Topology topology) {
        ledgers.learn(topology);
        if (voter.isEmpty()) {
            return false;
        }
        boolean voted = voters.includes(nodeName);
        voters.learn(topology);
        quorum.readdress(voters.nearestFirst(nodeName));
        return !voted && voters.includes(nodeName);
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
