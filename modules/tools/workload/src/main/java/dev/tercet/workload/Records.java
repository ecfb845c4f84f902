package dev.tercet.workload;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Records that can be read any number of times, in pieces and in parallel. */
record Records(List<Piece> pieces) {
    private static final int PIECE_RECORDS = 1 << 16;

    /** @param site where the records arrived */
    record Piece(int site, long stamp, long records, Supplier<long[]> ends) {}

    /** A site's records in a range, all with one stamp. */
    static Stream<Piece> generated(Workload workload, int site, long firstRecord, long records, long stamp) {
        return LongStream.iterate(0, done -> done < records, done -> done + PIECE_RECORDS)
                .mapToObj(done -> {
                    int size = (int) Math.min(PIECE_RECORDS, records - done);
                    return new Piece(site, stamp, size, () -> workload.batch(site, firstRecord + done, size));
                });
    }

    /** The part of a stream between two positions, stamped 0. */
    static Records of(Spec spec, long fromRecord, long untilRecord) {
        Workload workload = spec.workload();
        return new Records(IntStream.range(0, spec.sites().size())
                .boxed()
                .flatMap(site -> {
                    long first = spec.partOf(site, fromRecord);
                    return generated(workload, site, first, spec.partOf(site, untilRecord) - first, 0);
                })
                .toList());
    }

    long size() {
        return pieces.stream().mapToLong(Piece::records).sum();
    }

    /** Visits the pieces on all cores. */
    void scan(BiConsumer<Piece, long[]> visitor) {
        inParallel(
                pieces.size(),
                index -> visitor.accept(
                        pieces.get(index), pieces.get(index).ends().get()));
    }

    /** Hands out one index at a time, because their costs are very uneven. */
    static void inParallel(int count, IntConsumer task) {
        AtomicInteger next = new AtomicInteger();
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> {
                    for (int index = next.getAndIncrement(); index < count; index = next.getAndIncrement()) {
                        task.accept(index);
                    }
                });
    }
}
