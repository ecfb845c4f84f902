package dev.tercet.workload;

import dev.tercet.model.Regions;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Who knows whom in the carrier workloads. Each site has an endless sequence of edges, nearly all distinct.
 *
 * <p>A person starts eleven edges: one in a household, four in each of two circles, about 1.2 abroad and the rest to
 * businesses. A round brings them all, in random order, and leaves the graph loaded. The next round forms new groups.
 *
 * <p>A home's indexes are its people, then its businesses, then extras for planted rings and hubs.
 */
final class Society {
    static final int EDGES_PER_PERSON = 11;

    /** People are lined up in a random order and cut into blocks, and each block at a random place into two groups. */
    private record Layer(int id, int firstEdge, int edges, int block) {}

    private static final Layer HOUSEHOLDS = new Layer(0, 0, 1, 8);
    private static final Layer FRIENDS = new Layer(1, 1, 4, 24);
    private static final Layer COLLEAGUES = new Layer(2, 5, 4, 30);
    private static final int WHOLE_BLOCKS = 120;
    private static final int EDGE_ABROAD = 9;
    /** The last edge goes to a business outside every prefix, to one at home, or else abroad. */
    private static final double OUTSIDE_BELOW = 0.55;

    private static final double BUSINESS_BELOW = 0.79;
    private static final int PEOPLE_PER_BUSINESS = 100;
    private static final double LOADED_SUBSCRIBERS_PER_RECORD = 0.045;

    private final Numbering numbering;
    private final long[] people;
    private final long outsiders;
    private final int density;
    private final boolean local;
    private final long key;

    Society(Spec spec) {
        numbering = new Numbering(spec);
        density = spec.density();
        local = spec.local();
        key = Dice.key(spec.seed(), "society");
        long subscribers = spec.subscribers() > 0 ? spec.subscribers() : loadedSubscribers(spec);
        long unit = (long) WHOLE_BLOCKS * density;
        people = IntStream.range(0, spec.sites().size())
                .mapToLong(site -> Math.max(1, spec.partOf(site, subscribers) / unit) * unit)
                .toArray();
        outsiders = Arrays.stream(people).sum() / PEOPLE_PER_BUSINESS;
    }

    /** As many as have all their edges at the end of the stream, or in the working set. */
    private static long loadedSubscribers(Spec spec) {
        return spec.kind() == Spec.Kind.STEADY
                ? spec.workingSet() / EDGES_PER_PERSON / spec.density()
                : Math.round(spec.records()
                        * LOADED_SUBSCRIBERS_PER_RECORD
                        * spec.newShare()
                        / Spec.DEFAULT_NEW_SHARE
                        / spec.density());
    }

    long people(int home) {
        return people[home];
    }

    long person(int home, long index) {
        return local ? numbering.at(home, index) : numbering.anywhere(index * people.length + home);
    }

    /** @param rank 0 is the busiest */
    long business(int home, long rank) {
        return person(home, people[home] + rank);
    }

    long outsider(long rank) {
        return numbering.outside(rank);
    }

    long extra(int home, long index) {
        return business(home, people[home] / PEOPLE_PER_BUSINESS + index);
    }

    /** Writes the ends of the home's n-th edge to two cells. */
    void edge(int home, long n, long[] ends, int from, int to) {
        long edgesInRound = people[home] * density * EDGES_PER_PERSON;
        long round = n < edgesInRound ? 0 : n / edgesInRound;
        long roundKey = Dice.roll(key, round * Regions.MAX + home);
        long slot = Dice.shuffle(roundKey, n - round * edgesInRound, edgesInRound);
        int edge = (int) (slot % EDGES_PER_PERSON);
        long place = slot / EDGES_PER_PERSON / density;
        Layer layer =
                edge == 0 || edge >= EDGE_ABROAD ? HOUSEHOLDS : edge < COLLEAGUES.firstEdge ? FRIENDS : COLLEAGUES;
        ends[from] = seated(home, layer, round, place);
        if (edge < EDGE_ABROAD) {
            int nth = (edge - layer.firstEdge) * density + (int) (slot / EDGES_PER_PERSON - place * density);
            ends[to] = seated(home, layer, round, mate(layer, roundKey + layer.id, place, nth));
            return;
        }
        long roll = Dice.roll(~roundKey, slot);
        double kind = edge == EDGE_ABROAD ? 1 : Dice.fraction(Dice.roll(roll, 0));
        if (kind < OUTSIDE_BELOW) {
            ends[to] = outsider(powerLaw(roll, outsiders));
        } else if (kind < BUSINESS_BELOW) {
            ends[to] = business(home, powerLaw(roll, people[home] / PEOPLE_PER_BUSINESS));
        } else {
            ends[to] = abroad(home, round, place, roll);
        }
    }

    /** Everyone picks among the half of the group that follows them, so no pair is picked twice. */
    private long mate(Layer layer, long layerKey, long place, int nth) {
        int block = layer.block * density;
        int smallest = 2 * layer.edges * density + 1;
        int seat = (int) (place % block);
        long blockStart = place - seat;
        int cut = smallest + (int) Dice.below(Dice.roll(layerKey, ~blockStart), block - 2 * smallest + 1);
        int groupStart = seat < cut ? 0 : cut;
        int size = seat < cut ? cut : block - cut;
        int reach = (size - 1) / 2;
        int step = 1 + (nth + (int) Dice.below(Dice.roll(layerKey, place), reach)) % reach;
        return blockStart + groupStart + (seat - groupStart + step) % size;
    }

    /** The same few places in every home form a family, so triangles span two homes and three. */
    private long abroad(int home, long round, long place, long roll) {
        int other = (home + 1 + (int) Dice.below(roll, people.length - 1)) % people.length;
        int relatives = density * Math.max(2, 8 / (people.length - 1));
        long relative = place - place % relatives + (roll & Integer.MAX_VALUE) % relatives;
        return seated(other, HOUSEHOLDS, round, relative % people[other]);
    }

    private long seated(int home, Layer layer, long round, long place) {
        long index = place;
        if (round > 0) {
            index = Dice.shuffle(Dice.roll(key + layer.id, ~round), place, people[home]);
        } else if (layer != HOUSEHOLDS) {
            index = Dice.shuffle(key * (2 * layer.id + 1), place, people[home]);
        }
        return person(home, index);
    }

    /** Rank r is picked in proportion to r to the power of -0.6. */
    private static long powerLaw(long roll, long population) {
        double uniform = Dice.fraction(roll);
        return (long) (population * uniform * uniform * Math.sqrt(uniform));
    }
}
