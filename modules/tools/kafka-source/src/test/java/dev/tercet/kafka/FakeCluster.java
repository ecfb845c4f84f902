package dev.tercet.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Offsets;
import dev.tercet.api.Privacy;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Keeps offsets with batches, as the lanes do. */
final class FakeCluster {
    private static final int LANES = 2;
    private static final long LEASE_MILLIS = 5_000;
    private static final String SALT = "salt";

    record Key(String topic, String group, int partition, String site, String owner) {}

    final Map<Key, Offsets.Entry> offsets = new ConcurrentHashMap<>();
    final List<String> saved = new CopyOnWriteArrayList<>();
    final List<Offsets.Head> heads = new CopyOnWriteArrayList<>();
    final List<Privacy.Order> erasures = new CopyOnWriteArrayList<>();
    final AtomicInteger pagesRead = new AtomicInteger();
    volatile int droppedErasures;
    volatile List<String> unheard = List.of();
    volatile int mostRecords = Integer.MAX_VALUE;
    volatile int batchesLeft = Integer.MAX_VALUE;
    volatile boolean mayReadErasures = true;

    /** Batches are refused until it is done, and an interrupt does not call them back. */
    volatile CompletableFuture<Void> gate = CompletableFuture.completedFuture(null);

    volatile long now = System.currentTimeMillis();

    private long stamp;

    /** It outwaits the lease of any replay. */
    synchronized void erase(long number) {
        now += LEASE_MILLIS + 1;
        stamp++;
        erasures.add(new Privacy.Order(stamp, stamp, List.of(Privacy.fingerprint(SALT, number))));
        saved.removeIf(record -> List.of(record.split(",")).contains(Long.toString(number)));
    }

    private synchronized long saveAt(String site, String token, Offsets.Head head, Edges records) {
        Offsets.Advance advance = head.advance();
        assertThat(advance.isValid()).isTrue();
        assertThat(advance.moves().stream()
                        .map(move -> move.partition() % LANES)
                        .distinct())
                .hasSize(1);
        boolean isOpening = advance.topic().equals(Openings.TOPIC);
        if (records.size() > mostRecords) {
            throw new TercetException(ErrorCode.TOO_LARGE, "it is too costly");
        } else if (!isOpening && batchesLeft-- <= 0) {
            throw new TercetException(ErrorCode.FORBIDDEN, "the token is revoked");
        }
        Map<Integer, Offsets.Entry> own = lookUp(site, token, advance.topic()).own(advance.group());
        for (Offsets.Move move : advance.moves()) {
            Offsets.Entry found = own.get(move.partition());
            if (!Objects.equals(found == null ? null : found.offset(), move.from())) {
                throw new TercetException(ErrorCode.CONFLICT, "an offset is elsewhere");
            }
        }
        stamp++;
        advance.moves()
                .forEach(move -> offsets.put(
                        new Key(advance.topic(), advance.group(), move.partition(), site, token),
                        new Offsets.Entry(site, advance.group(), move.partition(), move.to(), stamp, token)));
        if (!isOpening) {
            heads.add(head);
        }
        saved.addAll(IntStream.range(0, records.size())
                .mapToObj(i -> records.first(i) + "," + records.second(i))
                .toList());
        return stamp;
    }

    private synchronized Offsets lookUp(String site, String token, String topicId) {
        List<Offsets.Entry> found = new ArrayList<>();
        offsets.forEach((key, entry) -> {
            if (key.topic.equals(topicId) && !unheard.contains(key.site)) {
                found.add(entry);
            }
        });
        return Offsets.seenBy(token, site, LANES, found, unheard);
    }

    /** A page has one order. */
    private Privacy.OrderPage page(String cursor) {
        pagesRead.incrementAndGet();
        int number = Math.max(droppedErasures, cursor.startsWith(Privacy.INHERITED) ? 0 : Integer.parseInt(cursor));
        return new Privacy.OrderPage(
                SALT,
                droppedErasures == 0,
                erasures.stream().skip(number).limit(1).toList(),
                number + 1 < erasures.size() ? Integer.toString(number + 1) : null);
    }

    Destination at(String site, String token, boolean allowsUnlisted) {
        ErasedNumbers erased = new ErasedNumbers(
                cursor -> Privacy.Check.of(now + LEASE_MILLIS, page(cursor), mayReadErasures), allowsUnlisted);
        return new Destination() {
            @Override
            public Offsets offsetsIn(String topicId) {
                return lookUp(site, token, topicId);
            }

            @Override
            public long save(Offsets.Head head, Edges records, LongSupplier latestStamp, Consumer<String> onRetry) {
                CompletableFuture<Void> own = gate;
                long notAfter = latestStamp.getAsLong();
                if (!own.isDone()) {
                    onRetry.accept("the buffers are full");
                    own.join();
                }
                return notAfter < now ? save(head, records, latestStamp, onRetry) : saveAt(site, token, head, records);
            }

            @Override
            public void awaitCounted(long counted) {}

            @Override
            public ErasedNumbers.Found erasedAmong(long[] numbers, long since) {
                return erased.among(numbers, since);
            }

            @Override
            public long now() {
                return now;
            }
        };
    }
}
