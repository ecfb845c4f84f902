package dev.tercet.platform;

import dev.tercet.model.Topology;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Calls between nodes, which are addressed by name; a node may call itself.
 *
 * <p>A handler's TercetException reaches the caller with its code and message. NOT_READY from the network itself means
 * that the request was certainly not handled; NO_REPLY means that it may have been. Nothing is retried.
 */
public interface Network {
    /** How the refusal ends that a node of another format gives to every call. All releases use these words. */
    String OTHER_FORMAT = "cannot work with a node of another format";

    /** The receiving end of a stream. */
    interface Inbound<R> extends AutoCloseable {
        /** The next message, in order. Throws once the stream has broken or ended, or the time has run out. */
        R next(long timeoutMillis);

        @Override
        void close();
    }

    /** The future is always done within the timeout. A caller that needs it no longer should {@link Caller#abandon} it. */
    <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, long timeoutMillis);

    <Q, R> Inbound<R> open(String node, Rpc<Q, R> rpc, Q request);

    /** Each request is handled by a task of its own, which runs to its end even if its {@link Caller} has gone. */
    <Q, R> void serve(Rpc<Q, R> rpc, Function<Q, R> handler);

    /** Sending waits while the receiver is behind. The handler's task is cancelled when the receiver has gone. */
    <Q, R> void serveStream(Rpc<Q, R> rpc, BiConsumer<Q, Consumer<R>> handler);

    /** Tells the network where nodes are, whenever that changes. */
    void learn(Topology topology);
}
