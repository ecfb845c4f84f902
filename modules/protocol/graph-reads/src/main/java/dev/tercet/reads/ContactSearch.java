package dev.tercet.reads;

import dev.tercet.cluster.ClusterState;
import dev.tercet.graph.Excerpt;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Read;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the next contacts of some subscribers, as far as one duty is the one to count them. The duty holds other
 * contacts too, so it may take several stretches of a row to find enough.
 */
final class ContactSearch {
    private static final int MAX_GROWTH = 64;

    /** The first stretch has this many entries for each contact that is wanted, since other duties count most of them. */
    private static final int ENTRIES_PER_CONTACT = 8;

    /** A reply has at most so many times the entries of one read of rows. Only a scan for rings asks for more than one. */
    private static final int MOST_READS = 4;

    /** One subscriber's contacts so far. */
    private static final class Listing {
        private final long number;
        private final LongStream.Builder contacts = LongStream.builder();
        private long after;
        private int missing;

        Listing(long number, long after, int missing) {
            this.number = number;
            this.after = after;
            this.missing = missing;
        }

        boolean isOpen() {
            return missing > 0 && after != Excerpt.END;
        }
    }

    private final RowRoom room;
    private final Read read;
    private final int rowWindow;
    private final Homes homes;
    private final Plan plan;
    private final DutyRows rows;
    private final GraphCalls.ListContacts ask;

    ContactSearch(RowRoom room, Read read, ClusterState state, DutyRows rows, GraphCalls.ListContacts ask) {
        this.room = room;
        this.read = read;
        this.rowWindow = room.platform().tuning().query().rowWindow;
        this.homes = state.homes();
        this.plan = state.planAt(ask.epoch());
        this.rows = rows;
        this.ask = ask;
    }

    GraphCalls.ContactLists run() {
        int window = (int) Math.min(rowWindow, (long) ENTRIES_PER_CONTACT * ask.limit());
        long most = (long) ask.numbers().length * Math.max(window, ask.limit());
        long oneRead = room.mostEntries();
        return room.atDuty(
                Math.min(most, Math.clamp(ask.limit(), oneRead, MOST_READS * oneRead)), read, () -> run(window));
    }

    private GraphCalls.ContactLists run(int firstWindow) {
        List<Listing> all = Arrays.stream(ask.numbers())
                .mapToObj(number -> new Listing(number, ask.after(), ask.limit()))
                .toList();
        List<Listing> open = all;
        for (int window = Math.max(1, firstWindow);
                !open.isEmpty();
                window = Math.min(MAX_GROWTH * rowWindow, 2 * window)) {
            List<Listing> asked = open;
            List<Row> found = rows.next(
                    asked.stream().mapToLong(listing -> listing.number).toArray(),
                    asked.stream().mapToLong(listing -> listing.after).toArray(),
                    window);
            read.offload(() -> IntStream.range(0, asked.size()).forEach(i -> extend(asked.get(i), found.get(i))));
            if (all.stream().mapToLong(listing -> ask.limit() - listing.missing).sum()
                    > MOST_READS * room.mostEntries()) {
                throw new TercetException(
                        ErrorCode.TOO_COSTLY, "these numbers have too many contacts to be listed in this node's heap");
            }
            open = asked.stream().filter(Listing::isOpen).toList();
        }
        return withDates(
                all.stream().map(listing -> listing.contacts.build().toArray()).toList());
    }

    /** Dates take a read of their own, so that only the contacts that were found are dated. */
    private GraphCalls.ContactLists withDates(List<long[]> contacts) {
        List<Row> dated = ask.since() < ask.epoch()
                ? rows.amongOwn(ask.numbers(), contacts)
                : Collections.nCopies(contacts.size(), Row.NOTHING);
        int[] firstCalls = !ask.withDates()
                ? new int[0]
                : rows.dates(IntStream.range(0, contacts.size())
                        .boxed()
                        .flatMapToLong(i -> Arrays.stream(contacts.get(i))
                                .flatMap(contact -> LongStream.of(ask.numbers()[i], contact)))
                        .toArray());
        return read.offload(() -> new GraphCalls.ContactLists(
                IntStream.range(0, contacts.size())
                        .mapToObj(i -> pairs(contacts.get(i), dated.get(i).arrivalByNeighbour()))
                        .toList(),
                firstCalls));
    }

    private static long[] pairs(long[] contacts, Map<Long, Long> arrivals) {
        long[] pairs = new long[2 * contacts.length];
        Arrays.setAll(pairs, i -> i % 2 == 0 ? contacts[i / 2] : arrivals.getOrDefault(contacts[i / 2], 0L));
        return pairs;
    }

    private void extend(Listing listing, Row row) {
        int home = homes.of(listing.number);
        for (long contact : row.neighbours()) {
            if (listing.missing > 0 && plan.contactCounter(home, homes.of(contact)) == ask.duty()) {
                listing.contacts.add(contact);
                listing.missing--;
            }
        }
        listing.after = row.through();
    }
}
