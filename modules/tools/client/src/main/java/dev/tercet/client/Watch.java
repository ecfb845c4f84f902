package dev.tercet.client;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A stream of advances of T. When a node fails, falls silent, or has a frozen T while another's has moved on, it resumes
 * at another. One thread reads it.
 */
public final class Watch implements AutoCloseable {
    /** A live node says something at least every two seconds. */
    private static final long SILENCE_S = 8;

    public sealed interface Event {
        long watermark();
    }

    /** @param since the watermark of the event before */
    public record Advance(long since, long watermark, long triangles, long edges, List<Answers.Subscriber> subscribers)
            implements Event {
        public Advance {
            subscribers = subscribers == null ? List.of() : subscribers;
        }
    }

    public record Frozen(long watermark, List<Status.Cause> heldBackBy) implements Event {
        public Frozen {
            heldBackBy = heldBackBy == null ? List.of() : heldBackBy;
        }
    }

    private record Connection(InputStream stream, BufferedReader lines) {}

    private final TercetClient client;
    private final Rotation nodes;
    private final List<Long> numbers;
    private final Duration timeout;
    private long last;
    /** The watermark of the last advance. Unlike {@link #last}, it is never only the caller's word. */
    private long reached;

    private NodeClient node;
    private volatile @Nullable Connection connection;
    /** The search for a node whose T has moved on. It runs beside the stream, which must not fall behind. */
    private @Nullable CompletableFuture<Optional<NodeClient>> search;

    Watch(TercetClient client, Rotation nodes, List<Long> numbers, long after, Duration timeout) {
        this.client = client;
        this.nodes = nodes;
        this.numbers = List.copyOf(numbers);
        this.last = after;
        this.timeout = timeout;
        this.node = nodes.fromCurrent().getFirst();
    }

    /** Waits for the next event. Fails with HISTORY_GONE if the stream cannot be resumed without a gap. */
    public Event next() {
        Backoff backoff = new Backoff(timeout);
        while (true) {
            TercetException failure;
            try {
                return nextFromNode();
            } catch (IOException e) {
                failure = new TercetException(ErrorCode.NO_REPLY, node.describe(e));
            } catch (TercetException e) {
                failure = e;
            }
            close();
            nodes.moveOnFrom(node);
            if (!TercetClient.isTemporary(failure) || !backoff.pauseAfter(node, nodes, Duration.ZERO)) {
                throw failure;
            }
        }
    }

    private Event nextFromNode() throws IOException {
        Connection open = connection;
        if (open == null) {
            node = nodes.fromCurrent().getFirst();
            InputStream stream = connect();
            open = new Connection(stream, new BufferedReader(new InputStreamReader(stream, StandardCharsets.UTF_8)));
            connection = open;
        }
        while (true) {
            Event event = readEvent(open);
            if (event instanceof Advance && event.watermark() > last) {
                last = event.watermark();
                reached = last;
                client.advanceTo(last);
                search = null;
                return event;
            }
            if (event instanceof Frozen(long watermark, List<Status.Cause> causes)) {
                // The node that took over may not have heard of the latest T.
                Frozen frozen = new Frozen(Math.max(watermark, reached), causes);
                leaveIfAnotherIsPast(frozen.watermark());
                return frozen;
            }
        }
    }

    private InputStream connect() throws IOException {
        try {
            return node.events(numbers, last, client.watermark(), false);
        } catch (TercetException e) {
            if (e.code() != ErrorCode.NO_QUORUM) {
                throw e;
            }
        }
        // It may be only this node that has lost the others.
        for (NodeClient other : nodes.fromCurrent()) {
            try {
                if (!other.equals(node)) {
                    InputStream stream = other.events(numbers, last, client.watermark(), false);
                    node = other;
                    nodes.moveTo(other);
                    return stream;
                }
            } catch (IOException | TercetException noBetter) {
                // A local watch is still exact.
            }
        }
        return node.events(numbers, last, client.watermark(), true);
    }

    /** It may be only this node that has lost the others. */
    private void leaveIfAnotherIsPast(long watermark) {
        if (search != null && !search.isDone()) {
            return;
        }
        Optional<NodeClient> found = search == null ? Optional.empty() : search.join();
        if (found.isPresent()) {
            close();
            nodes.moveTo(found.get());
            search = null;
        } else {
            List<NodeClient> others = nodes.fromCurrent();
            others.remove(node);
            search = CompletableFuture.supplyAsync(
                    () -> others.stream()
                            .filter(other -> isPast(other, watermark))
                            .findFirst(),
                    Thread::startVirtualThread);
        }
    }

    private static boolean isPast(NodeClient other, long watermark) {
        try {
            return other.count(new Moment(true, 0, null, Moment.DEFAULT_TIMEOUT_MS))
                            .watermark()
                    > watermark;
        } catch (TercetException e) {
            return false;
        }
    }

    /** Returns null for a comment, or an event of a kind that this client does not know. */
    private @Nullable Event readEvent(Connection open) throws IOException {
        String kind = "";
        StringBuilder data = new StringBuilder();
        for (String line = readLine(open); !line.isEmpty(); line = readLine(open)) {
            if (line.startsWith("event:")) {
                kind = line.substring("event:".length()).strip();
            } else if (line.startsWith("data:")) {
                data.append(line, "data:".length(), line.length());
            }
        }
        return switch (kind) {
            case "advance" -> Json.MAPPER.readValue(data.toString(), Advance.class);
            case "frozen" -> Json.MAPPER.readValue(data.toString(), Frozen.class);
            default -> null;
        };
    }

    private String readLine(Connection open) throws IOException {
        // The JDK's client has no read timeout, but closing the stream wakes its reader.
        CompletableFuture<Void> read = new CompletableFuture<Void>().orTimeout(SILENCE_S, TimeUnit.SECONDS);
        NodeClient source = node;
        Thread.startVirtualThread(() -> {
            try {
                source.whileLive(read);
            } catch (IOException silent) {
                close(open.stream);
            }
        });
        try {
            String line = open.lines.readLine();
            if (line == null) {
                throw new IOException("the stream ended");
            }
            return line;
        } finally {
            read.complete(null);
        }
    }

    @Override
    public void close() {
        Connection open = connection;
        if (open != null) {
            close(open.stream);
            connection = null;
        }
    }

    private static void close(InputStream stream) {
        try {
            stream.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
