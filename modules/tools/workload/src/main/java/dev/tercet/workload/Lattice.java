package dev.tercet.workload;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * A graph whose counts are known at any size: n subscribers in a circle, each joined to the next k, have n k edges and
 * n k (k - 1) / 2 triangles. The whole stream brings every edge, in random order and at random sites.
 *
 * <p>If it is sorted, each site goes along one arc of the circle instead, as in an export that is sorted by caller. A row is
 * then read once and not for every edge, so that a graph much larger than memory can be sent in minutes.
 */
final class Lattice implements Workload {
    private static final int USUAL_REACH = 11;
    /** This many neighbours in the circle share a home, which puts about 15% of the edges across homes. */
    private static final int USUAL_RUN = 40;

    private static final int WATCHED = 40;

    private final Numbering numbering;
    private final long[] firstSlots;
    private final int sites;
    private final int reach;
    private final int runLength;
    private final boolean isSorted;
    private final long subscribers;
    private final long key;

    Lattice(Spec spec) {
        numbering = new Numbering(spec);
        sites = spec.sites().size();
        reach = USUAL_REACH * spec.density();
        runLength = USUAL_RUN * spec.density();
        isSorted = spec.kind() == Spec.Kind.SORTED;
        firstSlots = new long[sites + 1];
        for (int site = 0; site < sites; site++) {
            firstSlots[site + 1] = firstSlots[site] + spec.partOf(site, spec.records());
        }
        subscribers = spec.subscribers() > 0 ? spec.subscribers() : firstSlots[sites] / reach;
        key = Dice.key(spec.seed(), "lattice");
        // In a smaller circle, three edges can close a triangle by going all the way round.
        if (subscribers <= 3L * reach || subscribers * reach > firstSlots[sites]) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "a lattice needs over %d subscribers, and %d records for each".formatted(3 * reach, reach));
        }
    }

    @Override
    public void fill(int site, long firstRecord, long[] ends) {
        long edges = subscribers * reach;
        for (int at = 0; at < ends.length; at += 2) {
            long slot = (firstSlots[site] + firstRecord + at / 2) % edges;
            long edge = isSorted ? slot : Dice.shuffle(key, slot, edges);
            ends[at] = number(edge / reach);
            ends[at + 1] = number((edge / reach + 1 + edge % reach) % subscribers);
        }
    }

    @Override
    public List<Long> watch() {
        return LongStream.range(0, WATCHED)
                .map(i -> number(i * subscribers / WATCHED))
                .distinct()
                .sorted()
                .boxed()
                .toList();
    }

    @Override
    public Optional<Totals> closedForm() {
        return Optional.of(new Totals(subscribers * reach * (reach - 1) / 2, subscribers * reach));
    }

    private long number(long index) {
        long run = index / runLength;
        return numbering.at((int) (run % sites), run / sites * runLength + index % runLength);
    }
}
