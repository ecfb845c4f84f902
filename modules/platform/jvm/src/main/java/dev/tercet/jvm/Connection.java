package dev.tercet.jvm;

import dev.tercet.model.TercetException;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One gRPC connection to a peer, replaced as soon as it is refused or falls silent.
 *
 * <p>gRPC would back off for up to two minutes, and its keepalive cannot be set below ten seconds. TCP's own resends
 * back off too. A new channel starts without any backoff, so it gets through about a second after the fault has ended.
 */
final class Connection {
    /** Called in order, usually on one of the network's threads, which it must not block. */
    interface Receiver {
        void message(byte[] bytes);

        void end(TercetException why);
    }

    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final String peer;
    private final String ownSite;
    private final Supplier<ManagedChannel> dialer;
    private final long timeoutMillis;
    private final AtomicInteger callsOpen = new AtomicInteger();
    private final AtomicBoolean probing = new AtomicBoolean();
    private volatile boolean usedLately;
    private volatile long heardNanos = System.nanoTime();
    private final AtomicReference<@Nullable ManagedChannel> channel = new AtomicReference<>();
    private volatile long dialledNanos;

    Connection(String peer, String ownSite, Supplier<ManagedChannel> dialer, long timeoutMillis) {
        this.peer = peer;
        this.ownSite = ownSite;
        this.dialer = dialer;
        this.timeoutMillis = timeoutMillis;
    }

    /** @param credit how many messages the receiver takes before it asks the call for more */
    ClientCall<byte[], byte[]> start(String name, byte[] request, CallOptions options, int credit, Receiver receiver) {
        usedLately = true;
        Exchange exchange = new Exchange(receiver);
        ClientCall<byte[], byte[]> call =
                channel().newCall(Protocol.method(name), options.withStreamTracerFactory(exchange.tracer));
        Metadata headers = new Metadata();
        headers.put(Protocol.SITE, ownSite);
        headers.put(Protocol.CALLEE, peer);
        callsOpen.incrementAndGet();
        call.start(exchange, headers);
        call.sendMessage(request);
        call.halfClose();
        call.request(credit);
        return call;
    }

    private ManagedChannel channel() {
        ManagedChannel present = presentChannel();
        if (present.getState(false) != ConnectivityState.TRANSIENT_FAILURE
                || System.nanoTime() - dialledNanos <= REDIAL_NANOS) {
            return present;
        }
        drop(present);
        return presentChannel();
    }

    private synchronized ManagedChannel presentChannel() {
        ManagedChannel present = channel.get();
        if (present == null) {
            present = dialer.get();
            dialledNanos = System.nanoTime();
            channel.set(present);
        }
        return present;
    }

    /** Fails whatever is in flight. The next call dials again. */
    void drop() {
        Optional.ofNullable(channel.get()).ifPresent(this::drop);
    }

    /** It holds no lock, because the failed calls' receivers may run on this thread. */
    private void drop(ManagedChannel old) {
        if (channel.compareAndSet(old, null)) {
            old.shutdownNow();
        }
    }

    /** Pings a peer that has calls open and has gone quiet. Runs the action if nothing arrives before the ping times out. */
    void probe(Runnable whenSilent) {
        boolean waitedFor = usedLately || callsOpen.get() > 0;
        if (waitedFor && System.nanoTime() - heardNanos > QUIET_NANOS) {
            ping(whenSilent);
        }
        usedLately = false;
    }

    void ping(Runnable whenSilent) {
        if (!probing.compareAndSet(false, true)) {
            return;
        }
        long askedNanos = System.nanoTime();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeoutMillis, TimeUnit.MILLISECONDS);
        start(Protocol.PING, new byte[0], options, 1, new Receiver() {
            @Override
            public void message(byte[] bytes) {
                // The reply has no content. The tracer has already noted that something arrived.
            }

            @Override
            public void end(TercetException why) {
                if (options.getDeadline().isExpired() && heardNanos - askedNanos < 0) {
                    whenSilent.run();
                }
                probing.set(false);
            }
        });
    }

    private final class Exchange extends ClientCall.Listener<byte[]> {
        private final Receiver receiver;
        private volatile boolean sent;

        final ClientStreamTracer.Factory tracer = new ClientStreamTracer.Factory() {
            @Override
            public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
                return new ClientStreamTracer() {
                    @Override
                    public void streamCreated(Attributes transport, Metadata sentHeaders) {
                        sent = true;
                    }

                    @Override
                    public void inboundWireSize(long bytes) {
                        heardNanos = System.nanoTime();
                    }

                    @Override
                    public void inboundTrailers(Metadata trailers) {
                        heardNanos = System.nanoTime();
                    }
                };
            }
        };

        Exchange(Receiver receiver) {
            this.receiver = receiver;
        }

        @Override
        public void onMessage(byte[] bytes) {
            receiver.message(bytes);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            callsOpen.decrementAndGet();
            receiver.end(Protocol.failure(peer, status, trailers, sent));
        }
    }
}
