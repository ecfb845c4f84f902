package dev.tercet.workload;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.workload.BaseGraph.Fate;
import dev.tercet.workload.Workload.Totals;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * An irregular graph of any size that takes no memory, because it is a <i>lift</i> of a small {@link BaseGraph}. Each
 * vertex of the base has k copies, and an edge with the shift s joins copy i of one end to copy i + s of the other. A
 * triangle of the base has k copies if its shifts add up to 0, and otherwise none, so every count follows from the base. A
 * hub has only one copy, which is joined to all copies of its contacts.
 *
 * <p>A <i>place</i> names a subscriber: its copy times the base's size, plus its vertex. An edge is named by its arc from
 * the lower vertex times k, plus the copy at that end.
 */
public final class Lift {
    /** At a density of 10, 900 million subscribers have 100 billion edges. */
    private static final double CONTACTS_PER_DENSITY = 200.0 / 9;

    private static final int MOST_BASE_PEOPLE = 20_000;
    private static final int LEAST_COPIES = 4;
    private static final int LEAST_PEOPLE_PER_CONTACT = 3;

    /** Places are ints. */
    private static final long MOST_SUBSCRIBERS = 1_400_000_000;

    final BaseGraph base;
    private final Numbering numbering;
    /** By vertex, of its edges that are there from the start. */
    private final int[] degrees;

    Lift(Spec spec) {
        int homes = spec.sites().size();
        double contacts = CONTACTS_PER_DENSITY * spec.density();
        long leastPeople = homes * (long) Math.ceil(LEAST_PEOPLE_PER_CONTACT * contacts);
        if (leastPeople > MOST_BASE_PEOPLE) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "the density is too high for settled");
        }
        if (spec.subscribers() < LEAST_COPIES * leastPeople || spec.subscribers() > MOST_SUBSCRIBERS) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "at this density, settled needs --subscribers from %d to %d, the same for the preload and the load"
                            .formatted(LEAST_COPIES * leastPeople, MOST_SUBSCRIBERS));
        }
        int copies = (int) Math.max(LEAST_COPIES, Math.ceilDiv(spec.subscribers(), MOST_BASE_PEOPLE));
        int perHome = (int) Math.ceilDiv(spec.subscribers(), (long) homes * copies);
        base = new BaseGraph(Dice.key(spec.seed(), "base"), homes, perHome, copies, contacts);
        numbering = new Numbering(spec);
        degrees = new int[base.size];
        for (int arc = 0; arc < base.arcs(); arc++) {
            degrees[base.to(arc)] += base.fate(arc) == Fate.COMING ? 0 : 1;
        }
    }

    /** The places of all who have a contact at the start. */
    public IntStream subscribers() {
        return places().filter(place -> degrees[vertex(place)] > 0);
    }

    IntStream places() {
        return IntStream.range(0, base.size * base.copies)
                .filter(place -> place < base.size || !base.isHub(vertex(place)));
    }

    /** Their places, about from the largest to the smallest. */
    public IntStream hubs() {
        return IntStream.range(base.firstHub, base.size);
    }

    public long number(int place) {
        return number(vertex(place), copy(place));
    }

    /** Every copy of a hub has the same number. */
    long number(int vertex, long copy) {
        if (vertex < base.people) {
            return numbering.at(vertex / base.perHome, copy * base.perHome + vertex % base.perHome);
        }
        return base.isHub(vertex)
                ? numbering.at(base.home(vertex), (long) base.copies * base.perHome + vertex - base.firstHub)
                : numbering.distinctOutside(copy * base.people + vertex - base.people);
    }

    /** At the start. */
    public int contacts(int place) {
        return degrees[vertex(place)] * copiesPerArc(place);
    }

    /** At the start. */
    public long edges() {
        return IntStream.of(degrees).asLongStream().sum() / 2 * base.copies;
    }

    /** Takes a few seconds. */
    public Counts counts() {
        return new Counts();
    }

    /** The counts at the start. */
    public final class Counts {
        /** By vertex, of the base's triangles that survive. */
        private final AtomicLongArray corners = new AtomicLongArray(base.size);

        private Counts() {
            IntStream.range(0, base.arcs())
                    .parallel()
                    .filter(arc -> base.from(arc) < base.to(arc) && base.fate(arc) != Fate.COMING)
                    .forEach(arc -> base.corners(arc, (first, second) -> {
                        if (base.fate(first) != Fate.COMING && base.fate(second) != Fate.COMING) {
                            corners.incrementAndGet(base.to(first));
                        }
                    }));
        }

        public Totals ofGraph() {
            long all = IntStream.range(0, base.size).mapToLong(corners::get).sum();
            return new Totals(all / 3 * base.copies, edges());
        }

        public Totals of(int place) {
            return new Totals(corners.get(vertex(place)) * copiesPerArc(place), contacts(place));
        }
    }

    int place(int vertex, int copy) {
        return base.isHub(vertex) ? vertex : copy * base.size + vertex;
    }

    int vertex(int place) {
        return place % base.size;
    }

    int copy(int place) {
        return place / base.size;
    }

    /** How many of the subscriber's edges each arc of its vertex stands for. */
    int copiesPerArc(int place) {
        return base.isHub(vertex(place)) ? base.copies : 1;
    }

    /** The place to which the arc leads from this copy of its vertex. From a hub, it leads to that very copy. */
    int across(int arc, int copy) {
        return place(base.to(arc), shifted(copy, base.shift(arc)));
    }

    int shifted(int copy, int shift) {
        return copy + shift < base.copies ? copy + shift : copy + shift - base.copies;
    }

    /** @param arc from the place to the other */
    long edge(int arc, int place, int other) {
        return vertex(place) < vertex(other)
                ? (long) arc * base.copies + copy(place)
                : (long) base.reverse(arc) * base.copies + copy(other);
    }
}
