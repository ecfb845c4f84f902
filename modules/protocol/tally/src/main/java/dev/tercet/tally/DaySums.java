package dev.tercet.tally;

import dev.tercet.model.RiceRows;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Read;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the sums over some {@link DayFile}s: the highest of the numbers with a prefix, and those of some other
 * numbers. Either takes one pass over the files.
 */
final class DaySums {
    private final Disk disk;
    private final Identity identity;
    private final Subtotals subtotals;
    private final List<DayFile> files;
    private final Prefix prefix;
    private final Map<Long, Long> known = new HashMap<>();
    private List<Rank> best = List.of();
    private int depth;

    DaySums(Disk disk, Identity identity, Subtotals subtotals, List<DayFile> files, Prefix prefix) {
        this.disk = disk;
        this.identity = identity;
        this.subtotals = subtotals;
        this.files = files;
        this.prefix = prefix;
    }

    /** So many of the highest, in order, or all that there are. */
    List<Rank> best(int count, Read read) {
        if (count > depth && best.size() == depth) {
            PriorityQueue<Rank> leaders = new PriorityQueue<>(Comparator.reverseOrder());
            scan(read, (number, closed) -> {
                boolean isFull = leaders.size() == count;
                if ((!isFull || closed >= leaders.element().closed()) && prefix.matches(number)) {
                    leaders.add(new Rank(number, closed, 0));
                    if (isFull) {
                        leaders.remove();
                    }
                }
            });
            best = leaders.stream().sorted().toList();
            depth = count;
            best.forEach(rank -> known.put(rank.subscriber(), rank.closed()));
        }
        return best.subList(0, Math.min(count, best.size()));
    }

    /** Of a number with the prefix. Empty if it is not among the {@link #best}, and has not been {@linkplain #learn learned}. */
    OptionalLong of(long number) {
        Long closed = known.get(number);
        return closed != null
                ? OptionalLong.of(closed)
                : best.size() < depth ? OptionalLong.of(0) : OptionalLong.empty();
    }

    void learn(List<Long> numbers, Read read) {
        long[] wanted = numbers.stream().mapToLong(number -> number).sorted().toArray();
        long[] sums = new long[wanted.length];
        scan(read, (number, closed) -> {
            int place = Arrays.binarySearch(wanted, number);
            if (place >= 0) {
                sums[place] = closed;
            }
        });
        IntStream.range(0, wanted.length).forEach(place -> known.put(wanted[place], sums[place]));
    }

    /** How many numbers it holds. */
    int size() {
        return known.size();
    }

    private interface Sink {
        void sum(long number, long closed);
    }

    private void scan(Read read, Sink sink) {
        read.run(IntStream.range(0, Table.SHARDS)
                .mapToObj(shard ->
                        files.stream().filter(file -> file.shard() == shard).toList())
                .filter(ofShard -> !ofShard.isEmpty())
                .<Read.Job>map(ofShard -> new Merge(ofShard, sink))
                .toList());
    }

    /** Goes through one shard's days side by side. */
    private final class Merge implements Read.Job {
        /** A step takes a few milliseconds. */
        private static final int STEP_ROWS = 1 << 17;

        private static final int ROW_BYTES = 3;

        private final List<DayFile> ofShard;
        private final Sink sink;
        private RiceRows.Reader[] days = {};
        private RiceRows.@Nullable Writer subtotal;
        private long next;

        Merge(List<DayFile> ofShard, Sink sink) {
            this.ofShard = ofShard;
            this.sink = sink;
        }

        @Override
        public long step(int threads) {
            if (next == 0) {
                open();
            }
            int rows = 0;
            for (; next != RiceRows.Reader.END && rows < STEP_ROWS; rows += days.length) {
                long number = next;
                long earlier = 0;
                long last = 0;
                next = RiceRows.Reader.END;
                for (RiceRows.Reader day : days) {
                    earlier += last;
                    last = DayFile.take(day, number);
                    next = Math.min(next, day.subscriber());
                }
                if (subtotal != null) {
                    subtotal.row(number, earlier, 0);
                }
                if (earlier + last > 0) {
                    sink.sum(number, earlier + last);
                }
            }
            if (isDone()) {
                close();
            }
            return (long) rows * ROW_BYTES;
        }

        @Override
        public boolean isDone() {
            return next == RiceRows.Reader.END;
        }

        private void open() {
            Optional<byte[]> known = subtotals.of(earlierDays());
            subtotal = known.isEmpty() && earlierDays().size() > 1 ? new RiceRows.Writer(0) : null;
            Stream<DayFile> toRead = known.isEmpty() ? ofShard.stream() : Stream.of(ofShard.getLast());
            days = Stream.concat(known.stream(), toRead.map(file -> file.read(disk, identity)))
                    .map(DayFile::reader)
                    .toArray(RiceRows.Reader[]::new);
        }

        private void close() {
            if (subtotal != null) {
                subtotals.add(earlierDays(), subtotal.finish().toArray());
            }
            subtotal = null;
            days = new RiceRows.Reader[0];
        }

        private List<DayFile> earlierDays() {
            return ofShard.subList(0, ofShard.size() - 1);
        }
    }
}
