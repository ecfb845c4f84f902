package dev.tercet.ingest;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Exactly which batches a lane has forgotten, as each producer's runs of sequences without a gap. When there are too
 * many, the producers with the most runs move to {@link ForgottenBatches}, which is bounded but not exact.
 *
 * <pre>
 * record = kind (1 byte) | (producer (8) | first sequence (8) | last sequence (8))*
 * </pre>
 */
final class ForgottenRuns {
    static final byte KIND = ForgottenBatches.KIND + 1;
    static final int MAX_RUNS = 1 << 15;
    private static final int RUN_BYTES = 24;

    final ForgottenBatches inexact = new ForgottenBatches();

    /** Each run's last sequence by its first. The producers are in the order in which they came. */
    private final Map<Long, TreeMap<Long, Long>> byProducer = new LinkedHashMap<>();

    private final int lanes;
    private int size;

    /** @param lanes of the site, since each takes only every so many of a producer's sequences */
    ForgottenRuns(int lanes) {
        this.lanes = lanes;
    }

    void add(long producer, long sequence) {
        if (sequence == BatchId.OF_AN_ERASURE) {
            return;
        }
        TreeMap<Long, Long> runs = byProducer.computeIfAbsent(producer, _ -> new TreeMap<>());
        Map.Entry<Long, Long> before = runs.floorEntry(sequence);
        if (before != null && sequence <= before.getValue()) {
            return;
        }
        size -= runs.size();
        Long lastOfNext = runs.remove(sequence + lanes);
        runs.put(
                before != null && sequence - before.getValue() == lanes ? before.getKey() : sequence,
                lastOfNext != null ? lastOfNext : sequence);
        size += runs.size();
        if (size > MAX_RUNS) {
            makeRoom();
        }
    }

    boolean mayInclude(long producer, long sequence) {
        return includes(producer, sequence) || inexact.mayInclude(producer, sequence);
    }

    /** Among the runs alone. */
    boolean includes(long producer, long sequence) {
        TreeMap<Long, Long> runs = byProducer.get(producer);
        // A receipt of format 5 has no sequence, and may stand for any below its producer's later ones.
        Map.Entry<Long, Long> run = runs == null
                ? null
                : runs.containsKey(BatchId.NO_SEQUENCE) ? runs.lastEntry() : runs.floorEntry(sequence);
        return run != null && sequence <= run.getValue();
    }

    /** Adds all that it {@link #mayInclude}. */
    void listIn(BatchRuns list) {
        byProducer.forEach((producer, runs) -> runs.forEach((first, last) -> list.add(
                producer, first, first == BatchId.NO_SEQUENCE ? runs.lastEntry().getValue() : last)));
        inexact.listIn(list);
    }

    boolean isEmpty() {
        return size == 0 && inexact.isEmpty();
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(1 + RUN_BYTES * size).put(KIND);
        byProducer.forEach((producer, runs) -> runs.forEach(
                (first, last) -> out.putLong(producer).putLong(first).putLong(last)));
        return out.array();
    }

    /** What earlier records had is in this one too, or in the inexact one that was written before it. */
    void replaceWith(byte[] record) {
        byProducer.clear();
        size = (record.length - 1) / RUN_BYTES;
        for (ByteBuffer in = ByteBuffer.wrap(record).position(1); in.hasRemaining(); ) {
            byProducer.computeIfAbsent(in.getLong(), _ -> new TreeMap<>()).put(in.getLong(), in.getLong());
        }
    }

    private void makeRoom() {
        List<Long> largestFirst = byProducer.keySet().stream()
                .sorted(Comparator.comparingInt(producer -> -runsOf(producer).size()))
                .toList();
        for (int next = 0; size > MAX_RUNS * 3 / 4; next++) {
            long producer = largestFirst.get(next);
            inexact.add(producer, runsOf(producer).lastEntry().getValue());
            size -= runsOf(producer).size();
            byProducer.remove(producer);
        }
    }

    private NavigableMap<Long, Long> runsOf(long producer) {
        return Objects.requireNonNull(byProducer.get(producer));
    }
}
