package dev.tercet.jvm;

import dev.tercet.model.Topology;
import io.grpc.ManagedChannel;
import java.util.function.Supplier;

/** Another node. Small calls have a connection of their own, so that a heartbeat never queues behind bulk data. */
record Peer(Topology.Node address, String site, Connection calls, Connection bulk) {
    private static final int SMALL_BYTES = 64 << 10;
    private static final long CALL_PATIENCE_MILLIS = 3_000;

    /** A ping waits behind whatever fills the socket's buffers. */
    private static final long BULK_PATIENCE_MILLIS = 15_000;

    static Peer at(Topology.Node address, String site, String ownSite, Sockets sockets) {
        Supplier<ManagedChannel> dialer = () -> sockets.dial(site, address, site.equals(ownSite));
        return new Peer(
                address,
                site,
                new Connection(address.name(), ownSite, dialer, CALL_PATIENCE_MILLIS),
                new Connection(address.name(), ownSite, dialer, BULK_PATIENCE_MILLIS));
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
