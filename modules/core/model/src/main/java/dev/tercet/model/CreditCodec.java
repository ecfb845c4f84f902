package dev.tercet.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Packs credits into {@link Sections}, one for each region. Each part of a duty {@link #split}s its credits by the
 * index of the subscribers' tallies, and the part with that index {@link #sum}s the shares that it is sent.
 * Thread-safe.
 *
 * <pre>
 * body = version | erased | triangles | edges | bytes of arrivals | arrivals | departures
 * erased = count | number*        in version 5, and in 3, which is 2 with these
 * </pre>
 *
 * The last two are {@link CreditRows}. The rest are varints, and the totals are zigzag-coded. Arrivals and departures
 * are kept apart, because surges count only the triangles that were closed.
 *
 * <p>Version 4 occurs only in shares. Its rows are loose words in any order, so that they are sorted only once. Version 5
 * occurs only in sums, which cross between sites. It has {@link RiceRows}.
 */
public final class CreditCodec {
    private static final int VERSION = 2;
    private static final int VERSION_WITH_ERASED = 3;
    private static final int VERSION_WITH_WORDS = 4;
    private static final int VERSION_WITH_RICE_ROWS = 5;

    /** From this format of the cluster on, sums have version 5. */
    private static final int RICE_FORMAT = 11;

    /** For each region, which is 4 MB. Few epochs credit more subscribers in one part, and those pack their shares. */
    private static final int LOOSE_ROWS = 1 << 19;

    /** A subscriber may have several rows, which add up. */
    public interface Sink {
        /** Either may be negative. */
        void global(long triangles, long edges);

        /**
         * @param closed triangles that arrivals closed
         * @param opened triangles that departures took away
         * @param contacts gained, or negative if lost
         */
        void row(long subscriber, long closed, long opened, long contacts);

        /**
         * The subscriber's erasure is done in this epoch. It may be told more than once.
         *
         * @param hasDays whether the epoch is of a format in which tallies keep days
         */
        default void erased(long subscriber, boolean hasDays) {}
    }

    private final Homes homes;
    private final long seed;
    private final int parts;

    public CreditCodec(Homes homes, long seed, int parts) {
        this.homes = homes;
        this.seed = seed;
        this.parts = parts;
    }

    public List<byte[]> split(Credits arrivals, Credits departures) {
        return split(arrivals, departures, List.of());
    }

    /**
     * One share for each part, each with the totals. A share is empty if it changes nothing.
     *
     * @param departures with no positive amounts
     * @param erased the subscribers whose erasure is done in this epoch
     */
    public List<byte[]> split(Credits arrivals, Credits departures, List<Long> erased) {
        CreditRows[] gained = deal(arrivals);
        CreditRows[] lost = deal(departures);
        Head[] heads = Stream.generate(Head::new).limit(gained.length).toArray(Head[]::new);
        for (Head head : heads) {
            head.addTotals(arrivals.triangles() + departures.triangles(), arrivals.edges() + departures.edges());
        }
        erased.forEach(subscriber -> heads[tallyOf(subscriber)].erased.add(subscriber));
        long words = Stream.of(gained, lost)
                .flatMap(Arrays::stream)
                .mapToLong(CreditRows::wordCount)
                .sum();
        boolean staysLoose = parts > 1 && erased.isEmpty() && words <= LOOSE_ROWS;
        return IntStream.range(0, parts)
                .mapToObj(part -> share(region -> {
                    int tally = part * homes.regions() + region;
                    return staysLoose
                            ? heads[tally].body(VERSION_WITH_WORDS, gained[tally].words(), lost[tally].words())
                            : heads[tally].body(gained[tally].pack(), lost[tally].pack());
                }))
                .toList();
    }

    /** In the newest format. */
    public byte[] sum(List<byte[]> shares) {
        return sum(shares, RICE_FORMAT);
    }

    /**
     * Adds up the shares for one index, one from each part of the duty. The bytes depend neither on the order of rows
     * or shares, nor on which part found which triangle.
     *
     * @param format that of the epoch's rules
     */
    public byte[] sum(List<byte[]> shares, int format) {
        List<Sum> sums = Stream.generate(() -> new Sum(new Head(), new Received(), new Received()))
                .limit(homes.regions())
                .toList();
        for (byte[] share : shares) {
            Sections.forEach(share, Sections.ALL, (region, bytes, offset, length) -> {
                if (region >= homes.regions()) {
                    throw new TercetException(ErrorCode.CORRUPT, "credits are for an unknown region");
                }
                Sum sum = sums.get(region);
                PackedReader body = new PackedReader(bytes, offset, length);
                long version = body.varint();
                if (version == VERSION_WITH_RICE_ROWS) {
                    throw unknownFormat();
                }
                boolean hasWords = version == VERSION_WITH_WORDS;
                read(
                        hasWords ? VERSION : version,
                        body,
                        sum.head.erased::add,
                        sum.head::addTotals,
                        rows -> sum.arrivals.add(rows, hasWords),
                        rows -> sum.departures.add(rows, hasWords));
            });
        }
        return share(region -> sums.get(region).body(format));
    }

    /** Whether two shares credit the same. Their bytes may differ even so, since loose rows come in any order. */
    public boolean haveSameSum(byte[] one, byte[] other) {
        try {
            return Arrays.equals(sum(List.of(one)), sum(List.of(other)));
        } catch (TercetException malformed) {
            return false;
        }
    }

    /** Reads what is meant for one region's tally. The payload may join the credits of several duties. */
    public static void decode(byte[] payload, int region, Sink sink) {
        Sections.forEach(payload, 1L << region, (_, bytes, offset, length) -> {
            PackedReader body = new PackedReader(bytes, offset, length);
            long version = body.varint();
            BiConsumer<PackedReader, CreditRows.Visitor> unpack =
                    version == VERSION_WITH_RICE_ROWS ? RiceRows::unpack : CreditRows::unpack;
            read(
                    version,
                    body,
                    subscriber -> sink.erased(subscriber, version == VERSION_WITH_RICE_ROWS),
                    sink::global,
                    rows -> unpack.accept(rows, (number, closed, gained) -> sink.row(number, closed, 0, gained)),
                    rows -> unpack.accept(rows, (number, opened, lost) -> sink.row(number, 0, opened, -lost)));
        });
    }

    /** A hash of what the payload adds to each count of so many regions, whatever its bytes and the order of its rows. */
    public static long fingerprint(byte[] payload, int regions, long salt) {
        long[] sum = {0};
        NavigableSet<Long> erased = new TreeSet<>();
        Sink sink = new Sink() {
            @Override
            public void global(long triangles, long edges) {
                row(0, triangles, 0, edges);
            }

            @Override
            public void row(long subscriber, long closed, long opened, long contacts) {
                sum[0] += closed * Numbers.hash(subscriber, salt)
                        + opened * Numbers.hash(subscriber, ~salt)
                        + contacts * Numbers.hash(~subscriber, -salt);
            }

            @Override
            public void erased(long subscriber, boolean hasDays) {
                erased.add(subscriber);
            }
        };
        IntStream.range(0, regions).forEach(region -> decode(payload, region, sink));
        return sum[0]
                + erased.stream()
                        .mapToLong(number -> Numbers.hash(-number, 3 * salt))
                        .sum();
    }

    private static void read(
            long version,
            PackedReader body,
            LongConsumer erased,
            Totals totals,
            Consumer<PackedReader> arrivals,
            Consumer<PackedReader> departures) {
        if (version != VERSION && version != VERSION_WITH_ERASED && version != VERSION_WITH_RICE_ROWS) {
            throw unknownFormat();
        }
        for (long left = version == VERSION ? 0 : body.varint(); left > 0; left--) {
            long subscriber = body.varint();
            if (!Numbers.isValid(subscriber)) {
                throw new TercetException(ErrorCode.CORRUPT, "an erased number is out of range");
            }
            erased.accept(subscriber);
        }
        totals.add(unzigzag(body.varint()), unzigzag(body.varint()));
        arrivals.accept(body.slice(body.varint()));
        departures.accept(body);
    }

    private static TercetException unknownFormat() {
        return new TercetException(ErrorCode.CORRUPT, "credits are in an unknown format");
    }

    /** By {@link #tallyOf}. */
    private CreditRows[] deal(Credits credits) {
        CreditRows[] byTally = new CreditRows[parts * homes.regions()];
        Arrays.setAll(byTally, _ -> new CreditRows(LOOSE_ROWS / parts));
        credits.rows().forEach(rows -> rows.deal(byTally, this::tallyOf));
        return byTally;
    }

    private int tallyOf(long subscriber) {
        return Numbers.part(subscriber, seed, parts) * homes.regions() + homes.of(subscriber);
    }

    private byte[] share(IntFunction<byte[]> bodyOfRegion) {
        List<byte[]> sections = new ArrayList<>();
        for (int region = 0; region < homes.regions(); region++) {
            byte[] body = bodyOfRegion.apply(region);
            if (body.length > 0) {
                sections.add(Sections.of(region, body, body.length));
            }
        }
        return Sections.select(sections, Sections.ALL);
    }

    private static long zigzag(long value) {
        return value << 1 ^ value >> 63;
    }

    private static long unzigzag(long coded) {
        return coded >>> 1 ^ -(coded & 1);
    }

    private interface Totals {
        void add(long triangles, long edges);
    }

    private record Sum(Head head, Received arrivals, Received departures) {
        byte[] body(int format) {
            return format >= RICE_FORMAT
                    ? head.body(
                            VERSION_WITH_RICE_ROWS,
                            arrivals.sum(RiceRows.Writer::new),
                            departures.sum(RiceRows.Writer::new))
                    : head.body(arrivals.sum(CreditRows.Packer::new), departures.sum(CreditRows.Packer::new));
        }
    }

    /** Rows of one sign, for one region. */
    private static final class Received {
        private final List<PackedReader> packed = new ArrayList<>();
        private final List<PackedReader> words = new ArrayList<>();

        void add(PackedReader rows, boolean areWords) {
            (areWords ? words : packed).add(rows);
        }

        /**
         * The last call.
         *
         * @param encoderOfSize is given a guess of the bytes
         */
        PackedWriter sum(IntFunction<CreditRows.Encoder> encoderOfSize) {
            int wordBytes = words.stream().mapToInt(PackedReader::remaining).sum();
            CreditRows.Encoder out = encoderOfSize.apply(wordBytes / 2
                    + packed.stream().mapToInt(PackedReader::remaining).sum());
            CreditRows loose = new CreditRows(LOOSE_ROWS);
            loose.expect(wordBytes / Long.BYTES);
            words.forEach(loose::addWords);
            if (packed.isEmpty()) {
                loose.drain(out);
            } else {
                if (wordBytes > 0) {
                    packed.add(loose.pack().reader());
                }
                CreditRows.sum(packed, out);
            }
            return out.finish();
        }
    }

    /** What a body has besides its rows. */
    private static final class Head {
        private final NavigableSet<Long> erased = new TreeSet<>();
        private long triangles;
        private long edges;

        void addTotals(long trianglesMore, long edgesMore) {
            triangles += trianglesMore;
            edges += edgesMore;
        }

        byte[] body(PackedWriter gained, PackedWriter lost) {
            return body(erased.isEmpty() ? VERSION : VERSION_WITH_ERASED, gained, lost);
        }

        /** Empty if it would change nothing. */
        byte[] body(int version, PackedWriter gained, PackedWriter lost) {
            if (triangles == 0 && edges == 0 && gained.size() + lost.size() == 0 && erased.isEmpty()) {
                return new byte[0];
            }
            PackedWriter out = new PackedWriter(48 + Long.BYTES * erased.size() + gained.size() + lost.size());
            out.varint(version);
            if (version == VERSION_WITH_ERASED || version == VERSION_WITH_RICE_ROWS) {
                out.varint(erased.size());
                erased.forEach(out::varint);
            }
            return out.varint(zigzag(triangles))
                    .varint(zigzag(edges))
                    .varint(gained.size())
                    .append(gained)
                    .append(lost)
                    .toArray();
        }
    }
}
