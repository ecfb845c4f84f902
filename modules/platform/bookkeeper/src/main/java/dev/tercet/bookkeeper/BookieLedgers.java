package dev.tercet.bookkeeper;

import dev.tercet.model.Addresses;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Ledgers;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.bookkeeper.common.util.OrderedExecutor;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.util.EventLoopUtil;

/**
 * Ledgers through BookKeeper's per-bookie client. Its ledger-level client is not used: that needs ZooKeeper to open a
 * ledger, and picks and replaces bookies by itself.
 */
final class BookieLedgers implements Ledgers, AutoCloseable {
    private static final long WATCH_MILLIS = 100;

    private final long cluster;
    private final LedgerIds ids;
    private volatile Supplier<CompletableFuture<Void>> localFiles = Ledgers.super::replaceLocalFiles;
    private final Addresses addresses;
    private final EventLoopGroup sockets;
    private final OrderedExecutor callbacks;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("ledger-timer").daemon().factory());
    private final BookieClients client;
    private final Map<BookieId, BookieLink> links = new ConcurrentHashMap<>();
    private final Map<String, LongAdder> bytesSent = new ConcurrentHashMap<>();
    /** Nodes that have left are remembered, since old ledgers may still be on them. */
    private final Map<String, BookieLink> linkOfNode = new ConcurrentHashMap<>();

    BookieLedgers(Topology topology, long cluster, LedgerIds ids, Credentials credentials, Addresses addresses)
            throws IOException {
        this.addresses = addresses;
        this.cluster = cluster;
        this.ids = ids;
        ClientConfiguration settings = BookieSettings.client(credentials).setNumIOThreads(2);
        sockets = EventLoopUtil.getClientEventLoopGroup(settings, new DefaultThreadFactory("ledger-io", true));
        callbacks =
                OrderedExecutor.newBuilder().name("ledger-reply").numThreads(1).build();
        client = new BookieClients(cluster, settings, sockets, callbacks, timer);
        learn(topology);
        timer.scheduleWithFixedDelay(
                () -> links.values().forEach(BookieLink::dropIfSilent), 0, WATCH_MILLIS, TimeUnit.MILLISECONDS);
    }

    void learn(Topology topology) {
        for (Topology.Site site : topology.sites()) {
            LongAdder sent = bytesSent.computeIfAbsent(site.name(), name -> new LongAdder());
            for (Topology.Node node : site.nodes()) {
                BookieId bookie = client.idOf(node.name(), addresses.of(site.name(), node, node.bookiePort()));
                linkOfNode.put(
                        node.name(),
                        links.computeIfAbsent(bookie, id -> new BookieLink(client, cluster, node.name(), id, sent)));
            }
        }
    }

    Map<String, Long> bytesSent() {
        Map<String, Long> totals = new TreeMap<>();
        bytesSent.forEach((site, bytes) -> totals.put(site, bytes.sum()));
        return totals;
    }

    @Override
    public CompletableFuture<Writer> create(Author author, String... nodes) {
        List<BookieLink> bookies = new ArrayList<>();
        for (String node : nodes) {
            BookieLink link = linkOfNode.get(node);
            if (link == null) {
                return unknown(node);
            }
            bookies.add(link);
        }
        bookies.forEach(BookieLink::dial);
        return ids.create(author).thenApply(id -> new LedgerWriter(id, bookies));
    }

    @Override
    public CompletableFuture<List<Long>> leftBefore(Author author) {
        return ids.leftBefore(author);
    }

    @Override
    public CompletableFuture<Long> fence(String node, long ledger) {
        return with(node, link -> link.fence(ledger));
    }

    @Override
    public CompletableFuture<Entry> read(String node, long ledger, long entry) {
        return with(node, link -> link.read(ledger, entry));
    }

    @Override
    public CompletableFuture<Long> countIntact(String node, long ledger, long firstEntry) {
        return with(node, link -> link.countIntact(ledger, firstEntry));
    }

    @Override
    public CompletableFuture<Void> replaceLocalFiles() {
        return localFiles.get();
    }

    void replaceLocalFilesWith(Supplier<CompletableFuture<Void>> ofLocalBookie) {
        localFiles = ofLocalBookie;
    }

    @Override
    public CompletableFuture<Void> delete(long ledger) {
        return ids.delete(ledger);
    }

    private <T> CompletableFuture<T> with(String node, Function<BookieLink, CompletableFuture<T>> request) {
        BookieLink link = linkOfNode.get(node);
        return link == null ? unknown(node) : request.apply(link);
    }

    private static <T> CompletableFuture<T> unknown(String node) {
        return CompletableFuture.failedFuture(new TercetException(ErrorCode.NO_REPLY, "no address for " + node));
    }

    @Override
    public void close() {
        client.close();
        timer.shutdownNow();
        links.values().forEach(BookieLink::failAll);
        callbacks.shutdown();
        sockets.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
