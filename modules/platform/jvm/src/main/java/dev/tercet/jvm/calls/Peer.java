package dev.tercet.jvm.calls;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Wire;
import java.util.concurrent.atomic.LongAdder;

/**
 * Another node. Small calls have a connection of their own, so that a heartbeat never queues behind bulk data. Its methods
 * are for its {@link #loop}.
 */
final class Peer {
    private static final int SMALL_BYTES = 64 << 10;
    private static final long CALL_PATIENCE_MILLIS = 3_000;

    /** Longer, because a ping on this connection queues behind bulk data. */
    private static final long BULK_PATIENCE_MILLIS = 15_000;

    private static final String SILENT = "it has fallen silent";

    final Topology.Node address;
    final Greeting ownGreeting;
    final Loop loop;
    final int windowBytes;
    final LongAdder sentBytes;

    private final String site;
    private final Sockets sockets;
    private final Connection calls = new Connection(this, CALL_PATIENCE_MILLIS, () -> drop(SILENT));
    private final Connection bulk = new Connection(this, BULK_PATIENCE_MILLIS, () -> this.bulk.drop(SILENT));

    Peer(Topology.Node address, String site, Greeting ownGreeting, Sockets sockets, LongAdder sentBytes) {
        this.address = address;
        this.site = site;
        this.ownGreeting = ownGreeting;
        this.sockets = sockets;
        this.sentBytes = sentBytes;
        this.loop = sockets.loopFor(site);
        this.windowBytes = Window.between(site, ownGreeting.site());
    }

    void start(Call<?> call, Object request) {
        try {
            Wire.Parts parts = HostNetwork.encode(request);
            (call instanceof SingleReply && parts.bytes() <= SMALL_BYTES ? calls : bulk).start(call, parts);
        } catch (RuntimeException e) {
            call.cancel(call.noReply("it could not be called: " + e));
        }
    }

    void dialAhead() {
        calls.dialIfDue();
    }

    void dial(Calling endpoint) {
        loop.add(endpoint);
        if (endpoint.whyClosed() == null) {
            sockets.dial(site, address, endpoint);
        }
    }

    void drop(String why) {
        calls.drop(why);
        bulk.drop(why);
    }

    TercetException failure(ErrorCode code, String why) {
        return new TercetException(code, address.name() + ": " + why);
    }
}
