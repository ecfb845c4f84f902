package dev.tercet.workload;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Picks out the records that decide some subscribers' counts: their own, and those between two contacts of one of them.
 * That reads the stream twice, but keeps little of it, so it suits streams of any length.
 */
final class Neighbourhood {
    private interface Test {
        boolean keeps(long a, long b);
    }

    private Neighbourhood() {}

    static Records of(Collection<Long> subscribers, Records all) {
        NumberTable watched = NumberTable.of(subscribers);
        List<Long> order = List.copyOf(subscribers);
        long[] bits = new long[watched.places()];
        // Beyond 64 subscribers some share a bit, which only keeps more records than needed.
        IntStream.range(0, order.size()).forEach(i -> bits[watched.placeOf(order.get(i))] = 1L << i);

        Records own = select(all, (a, b) -> watched.placeOf(a) >= 0 || watched.placeOf(b) >= 0);
        NumberTable contacts = NumberTable.of(own);
        AtomicLongArray contactOf = new AtomicLongArray(contacts.places());
        own.scan((_, ends) -> {
            for (int i = 0; i < ends.length; i++) {
                int place = watched.placeOf(ends[i ^ 1]);
                if (place >= 0) {
                    contactOf.accumulateAndGet(contacts.placeOf(ends[i]), bits[place], (old, bit) -> old | bit);
                }
            }
        });

        Records between = select(all, (a, b) -> {
            int placeA = contacts.placeOf(a);
            int placeB = placeA < 0 ? -1 : contacts.placeOf(b);
            return placeB >= 0 && (contactOf.getPlain(placeA) & contactOf.getPlain(placeB)) != 0;
        });
        return new Records(
                Stream.concat(own.pieces().stream(), between.pieces().stream()).toList());
    }

    private static Records select(Records records, Test test) {
        Collection<Records.Piece> selected = new ConcurrentLinkedQueue<>();
        records.scan((piece, ends) -> {
            LongStream.Builder builder = LongStream.builder();
            for (int i = 0; i < ends.length; i += 2) {
                if (test.keeps(ends[i], ends[i + 1])) {
                    builder.add(ends[i]).add(ends[i + 1]);
                }
            }
            long[] kept = builder.build().toArray();
            if (kept.length > 0) {
                selected.add(new Records.Piece(piece.site(), piece.stamp(), kept.length / 2, () -> kept));
            }
        });
        return new Records(List.copyOf(selected));
    }
}
