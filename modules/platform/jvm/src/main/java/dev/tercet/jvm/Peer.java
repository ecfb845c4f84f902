package dev.tercet.jvm;

import dev.tercet.model.Topology;
import io.grpc.ManagedChannel;
import java.util.function.Supplier;

/** Another node. Small calls have a connection of their own, so that a heartbeat never queues behind bulk data. */
record Peer(Topology.Node address, String site, Connection calls, Connection bulk) {
    private static final int SMALL_BYTES = 64 << 10;
    private static final long CALL_TIMEOUT_MILLIS = 3_000;

    /** Longer, because a ping on this connection queues behind bulk data. */
    private static final long BULK_TIMEOUT_MILLIS = 15_000;

    static Peer at(Topology.Node address, String site, String ownSite, Sockets sockets) {
        Supplier<ManagedChannel> dialer = () -> sockets.dial(site, address, site.equals(ownSite));
        return new Peer(
                address,
                site,
                new Connection(address.name(), ownSite, dialer, CALL_TIMEOUT_MILLIS),
                new Connection(address.name(), ownSite, dialer, BULK_TIMEOUT_MILLIS));
    }

    Connection connectionFor(byte[] request) {
        return request.length <= SMALL_BYTES ? calls : bulk;
    }

    void probe() {
        calls.probe(this::drop);
        bulk.probe(bulk::drop);
    }

    void drop() {
        calls.drop();
        bulk.drop();
    }
}
