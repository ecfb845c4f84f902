package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import dev.tercet.api.Privacy;
import dev.tercet.api.Status;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** @param client one that never stops retrying */
record ClusterDestination(TercetClient client) implements Destination {
    private static final long POLL_MILLIS = 200;
    private static final int REQUESTS_AT_ONCE = 4;

    @Override
    public Offsets offsetsIn(String topicId) {
        try {
            return client.withPatience(Duration.ZERO).homeOffsetsIn(topicId);
        } catch (TercetException e) {
            throw e.code() != ErrorCode.NOT_FOUND
                    ? e
                    : new TercetException(
                            ErrorCode.BAD_REQUEST,
                            "these nodes keep no offsets; run the Kafka source of their own release until they have"
                                    + " been upgraded, and format " + Offsets.FORMAT + " is finalized");
        }
    }

    @Override
    public long save(Offsets.Head head, Edges records, Consumer<String> onRetry) {
        return client.save(head, records, onRetry).stamp();
    }

    /** A producer's token may read the status, but not ask a question. Ingest goes on while T is frozen. */
    @Override
    public void awaitCounted(long stamp) {
        for (Status status = client.status();
                status.watermark() < stamp && status.state() != Status.State.FROZEN;
                status = client.status()) {
            try {
                Thread.sleep(POLL_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException("the source is stopping");
            }
        }
    }

    /** Any producer may learn that a page of the list is empty, but only an operator whom it names. */
    @Override
    public Set<Long> erasedAmong(List<Long> numbers) {
        Set<Long> erased = new HashSet<>();
        String next = null;
        do {
            String cursor = next;
            Privacy.Matches page = client.erasuresAmong(List.of(), cursor);
            if (page.last() > 0) {
                numbers.stream()
                        .gather(Gatherers.windowFixed(Privacy.MAX_NUMBERS))
                        .gather(Gatherers.mapConcurrent(REQUESTS_AT_ONCE, some -> askAbout(some, cursor)))
                        .forEach(matches -> erased.addAll(matches.erased().keySet()));
            }
            next = page.next();
        } while (next != null);
        return erased;
    }

    private Privacy.Matches askAbout(List<Long> numbers, @Nullable String cursor) {
        try {
            return client.erasuresAmong(numbers, cursor);
        } catch (TercetException e) {
            throw e.code() != ErrorCode.FORBIDDEN
                    ? e
                    : new TercetException(
                            ErrorCode.FORBIDDEN,
                            "numbers have been erased, and some messages may have been read before that, as when a"
                                    + " group is new or its offsets were reset. Run the source with an operator's token"
                                    + " until it has caught up, so that it can set those numbers' calls aside in the"
                                    + " dead letters. Nothing is lost meanwhile");
        }
    }

    @Override
    public long now() {
        return client.now();
    }
}
