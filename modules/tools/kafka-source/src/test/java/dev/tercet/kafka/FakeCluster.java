package dev.tercet.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Offsets;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Keeps offsets with batches, as the lanes do. */
final class FakeCluster {
    private static final int LANES = 2;

    record Key(String topic, String group, int partition, String site) {}

    final Map<Key, Offsets.Entry> offsets = new ConcurrentHashMap<>();
    final List<String> saved = new CopyOnWriteArrayList<>();
    final List<Offsets.Head> heads = new CopyOnWriteArrayList<>();
    final Set<Long> erased = ConcurrentHashMap.newKeySet();
    volatile List<String> unheard = List.of();
    volatile int mostRecords = Integer.MAX_VALUE;
    volatile int batchesLeft = Integer.MAX_VALUE;
    volatile boolean isOperator = true;

    /** Batches are refused until it is done, and an interrupt does not call them back. */
    volatile CompletableFuture<Void> gate = CompletableFuture.completedFuture(null);

    private long stamp;

    void erase(long number) {
        erased.add(number);
        saved.removeIf(record -> List.of(record.split(",")).contains(Long.toString(number)));
    }

    private synchronized long saveAt(String site, Offsets.Head head, Edges records) {
        Offsets.Advance advance = head.advance();
        assertThat(advance.isValid()).isTrue();
        assertThat(advance.moves().stream()
                        .map(move -> move.partition() % LANES)
                        .distinct())
                .hasSize(1);
        if (records.size() > mostRecords) {
            throw new TercetException(ErrorCode.TOO_LARGE, "it is too costly");
        } else if (batchesLeft-- <= 0) {
            throw new TercetException(ErrorCode.FORBIDDEN, "the token is revoked");
        }
        for (Offsets.Move move : advance.moves()) {
            Offsets.Entry found = offsets.get(new Key(advance.topic(), advance.group(), move.partition(), site));
            if (!Objects.equals(found == null ? null : found.offset(), move.from())) {
                throw new TercetException(ErrorCode.CONFLICT, "an offset is elsewhere");
            }
        }
        stamp++;
        advance.moves()
                .forEach(move -> offsets.put(
                        new Key(advance.topic(), advance.group(), move.partition(), site),
                        new Offsets.Entry(site, advance.group(), move.partition(), move.to(), stamp)));
        heads.add(head);
        saved.addAll(IntStream.range(0, records.size())
                .mapToObj(i -> records.first(i) + "," + records.second(i))
                .toList());
        return stamp;
    }

    private synchronized Offsets lookUp(String site, String topicId) {
        List<Offsets.Entry> found = new ArrayList<>();
        offsets.forEach((key, entry) -> {
            if (key.topic.equals(topicId) && !unheard.contains(key.site)) {
                found.add(entry);
            }
        });
        return new Offsets(site, LANES, found, unheard);
    }

    Destination at(String site) {
        return new Destination() {
            @Override
            public Offsets offsetsIn(String topicId) {
                return lookUp(site, topicId);
            }

            @Override
            public long save(Offsets.Head head, Edges records, Consumer<String> onRetry) {
                CompletableFuture<Void> own = gate;
                if (!own.isDone()) {
                    onRetry.accept("the buffers are full");
                    own.join();
                }
                return saveAt(site, head, records);
            }

            @Override
            public void awaitCounted(long counted) {}

            @Override
            public Set<Long> erasedAmong(List<Long> numbers) {
                if (!isOperator && !erased.isEmpty()) {
                    throw new TercetException(ErrorCode.FORBIDDEN, "this needs an operator");
                }
                return numbers.stream().filter(erased::contains).collect(Collectors.toSet());
            }

            @Override
            public long now() {
                return System.currentTimeMillis();
            }
        };
    }
}
