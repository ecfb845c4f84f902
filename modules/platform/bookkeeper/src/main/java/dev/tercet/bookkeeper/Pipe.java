package dev.tercet.bookkeeper;

import java.io.IOException;
import java.net.Socket;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection that is carried in numbered pieces, of which an empty one is the last. It joins a socket of the
 * local ZooKeeper to the other end. Nothing is sent twice, so a lost piece ends the connection, and ZooKeeper makes
 * another. Thread-safe.
 */
final class Pipe {
    interface Carrier {
        /** Is done once the next node has the piece. */
        CompletableFuture<?> send(int number, byte[] bytes);
    }

    interface LocalEnd {
        Socket open(Pipe pipe) throws IOException, InterruptedException;
    }

    /** Small enough to travel with the network's small calls. */
    private static final int PIECE_BYTES = 32 << 10;
    /** A megabyte in each round trip, which a follower needs when it is sent the whole registry. */
    private static final int PIECES_IN_FLIGHT = 32;
    /** Bounds the memory for pieces that ZooKeeper has yet to take. */
    private static final int MAX_WAITING_PIECES = 512;
    /** A piece that a later one has passed by this much is lost. */
    private static final long LOST_MILLIS = 2000;

    private final Carrier carrier;
    private final Map<Integer, byte[]> waiting = new HashMap<>();
    private boolean isClosed;
    private @Nullable Socket socket;

    Pipe(Carrier carrier) {
        this.carrier = carrier;
    }

    /** Carries bytes both ways, and returns when the connection has ended. */
    void run(LocalEnd end) {
        int sent = 0;
        try (Socket local = end.open(this)) {
            attach(local);
            Thread.ofPlatform().daemon().name("pipe").start(() -> deliverTo(local));
            Semaphore window = new Semaphore(PIECES_IN_FLIGHT);
            byte[] buffer = new byte[PIECE_BYTES];
            for (int length; (length = local.getInputStream().read(buffer)) > 0; ) {
                window.acquire();
                var _ = carrier.send(sent++, Arrays.copyOf(buffer, length)).whenComplete((_, failure) -> {
                    window.release();
                    if (failure != null) {
                        close();
                    }
                });
            }
        } catch (IOException | InterruptedException ended) {
            // ZooKeeper sees its socket close, and decides what to do.
        } finally {
            close();
            var _ = carrier.send(sent, new byte[0]);
        }
    }

    /** It does not block. */
    synchronized void receive(int number, byte[] bytes) {
        waiting.put(number, bytes);
        if (waiting.size() > MAX_WAITING_PIECES) {
            close();
        }
        notifyAll();
    }

    private synchronized void attach(Socket local) throws IOException {
        if (isClosed) {
            throw new IOException("the pipe is closed");
        }
        local.setTcpNoDelay(true);
        socket = local;
    }

    private void deliverTo(Socket local) {
        try {
            byte[] bytes;
            for (int number = 0; (bytes = take(number)).length > 0; number++) {
                local.getOutputStream().write(bytes);
            }
        } catch (IOException | InterruptedException ended) {
            // The other end hears of it from run().
        } finally {
            close();
        }
    }

    /** Empty if no more will come. */
    private synchronized byte[] take(int number) throws InterruptedException {
        while (!isClosed && waiting.isEmpty()) {
            wait();
        }
        await(number);
        byte[] bytes = waiting.remove(number);
        return bytes == null ? new byte[0] : bytes;
    }

    /** Returns whether that piece has come in time, and is not the last. */
    synchronized boolean await(int number) throws InterruptedException {
        long lostNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(LOST_MILLIS);
        while (!isClosed && !waiting.containsKey(number) && lostNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, lostNanos - System.nanoTime());
        }
        return waiting.getOrDefault(number, new byte[0]).length > 0;
    }

    synchronized void close() {
        isClosed = true;
        waiting.clear();
        notifyAll();
        try {
            if (socket != null) {
                socket.close();
            }
        } catch (IOException alreadyBroken) {
            // Nothing more can be done for it.
        }
    }
}
