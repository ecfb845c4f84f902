package dev.tercet.workload;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Regions;
import dev.tercet.model.TercetException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/**
 * Warm traffic on a graph too large to send, which the cluster was founded on instead. Subscribers stand in a circle, and
 * each is joined to the 100 on either side. A repeat is of any subscriber, with a contact's share going as 1/rank.
 *
 * <p>A new edge joins two subscribers who stand 165 apart. They have 36 contacts in common, about as in {@code warm}, and
 * no triangle can have two such edges. So the counts at any watermark follow from the number of new edges.
 */
public final class Aged implements Workload {
    public static final int CONTACTS = 200;

    private static final int REACH = CONTACTS / 2;
    private static final int NEW_REACH = 165;
    private static final int CLOSED_BY_NEW_EDGE = 2 * REACH - NEW_REACH + 1;
    /** This many neighbours in the circle share a home, which puts 15% of the edges across homes. */
    private static final int RUN = 336;

    private static final int WATCHED = 40;

    private final Numbering numbering;
    private final int sites;
    private final long perHome;
    private final long newEvery;
    private final long key;

    /** The number of subscribers is rounded up to whole runs at every site. */
    public Aged(Spec spec) {
        if (spec.subscribers() == 0) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "say how many subscribers the cluster was founded on");
        }
        numbering = new Numbering(spec);
        sites = spec.sites().size();
        perHome = RUN * Math.ceilDiv(spec.subscribers(), (long) RUN * sites);
        newEvery = Math.round(1 / spec.newShare());
        key = Dice.key(spec.seed(), "aged");
    }

    public long subscribers() {
        return perHome * sites;
    }

    /** @param place in the circle, which wraps round */
    public long number(long place) {
        long wrapped = Math.floorMod(place, subscribers());
        long run = wrapped / RUN;
        return numbering.at((int) (run % sites), run / sites * RUN + wrapped % RUN);
    }

    /**
     * Fills the array with the numbers of a subscriber's contacts before any traffic, in no order, and returns how many.
     *
     * @param classes a bit for each class of edge that is wanted
     */
    public int contacts(long place, long classes, long[] numbers) {
        int count = 0;
        int home = homeOf(place);
        for (long other = place - REACH; other <= place + REACH; ) {
            long runEnd = Math.min(place + REACH + 1, (Math.floorDiv(other, RUN) + 1) * RUN);
            boolean isWanted = (classes >>> Regions.edgeClass(home, homeOf(other)) & 1) != 0;
            for (; isWanted && other < runEnd; other++) {
                if (other != place) {
                    numbers[count++] = number(other);
                }
            }
            other = runEnd;
        }
        return count;
    }

    private int homeOf(long place) {
        return Math.floorMod(Math.floorDiv(place, RUN), sites);
    }

    /** Each subscriber's, before any traffic. */
    public long trianglesEach() {
        return 3L * REACH * (REACH - 1) / 2;
    }

    public Totals totalsWith(long newEdges) {
        return new Totals(
                subscribers() * trianglesEach() / 3 + CLOSED_BY_NEW_EDGE * newEdges, subscribers() * REACH + newEdges);
    }

    /** How many new edges a range of any site's records brings. Once every subscriber has had one, there are no more. */
    long newEdgesIn(long firstRecord, long records) {
        return Math.min(perHome, Math.ceilDiv(firstRecord + records, newEvery))
                - Math.min(perHome, Math.ceilDiv(firstRecord, newEvery));
    }

    /** Tells what each new edge in a range of the site's records adds to the counts of a watched subscriber. */
    void watchedGainsIn(int site, long firstRecord, long records, BiConsumer<Long, Totals> gains) {
        long first = Math.ceilDiv(firstRecord, newEvery);
        for (long edge = first; edge < first + newEdgesIn(firstRecord, records); edge++) {
            long start = placeAt(site, Dice.shuffle(key, edge, perHome));
            for (long i = Math.ceilDiv(start * WATCHED, subscribers()); watchedPlace(i) <= start + NEW_REACH; i++) {
                long step = watchedPlace(i) - start;
                if (step == 0 || step == NEW_REACH) {
                    gains.accept(number(watchedPlace(i)), new Totals(CLOSED_BY_NEW_EDGE, 1));
                } else if (step <= REACH && NEW_REACH - step <= REACH) {
                    gains.accept(number(watchedPlace(i)), new Totals(1, 0));
                }
            }
        }
    }

    @Override
    public void fill(int site, long firstRecord, long[] ends) {
        for (int at = 0; at < ends.length; at += 2) {
            long record = firstRecord + at / 2;
            long roll = Dice.roll(key + site, record);
            boolean isNew = record % newEvery == 0 && record / newEvery < perHome;
            long index = isNew ? Dice.shuffle(key, record / newEvery, perHome) : Dice.below(roll, perHome);
            long place = placeAt(site, index);
            ends[at] = number(place);
            ends[at + 1] = number(place + (isNew ? NEW_REACH : stepByRank(Dice.roll(key, roll))));
        }
    }

    @Override
    public List<Long> watch() {
        return LongStream.range(0, WATCHED)
                .map(i -> number(watchedPlace(i)))
                .sorted()
                .boxed()
                .toList();
    }

    private long watchedPlace(long index) {
        return index * subscribers() / WATCHED;
    }

    private long placeAt(int site, long index) {
        return (index / RUN * sites + site) * RUN + index % RUN;
    }

    private static int stepByRank(long roll) {
        int rank = Math.min(CONTACTS, (int) Math.pow(CONTACTS + 1, Dice.fraction(roll)));
        return rank % 2 == 0 ? -rank / 2 : (rank + 1) / 2;
    }
}
