package dev.tercet.reads;

import dev.tercet.cluster.ClusterState;
import dev.tercet.graph.Excerpt;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.platform.Platform;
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

    private final Read read;
    private final int rowWindow;
    private final Homes homes;
    private final Plan plan;
    private final DutyRows rows;
    private final GraphCalls.ListContacts ask;

    ContactSearch(Platform platform, Read read, ClusterState state, DutyRows rows, GraphCalls.ListContacts ask) {
        this.read = read;
        this.rowWindow = platform.tuning().query().rowWindow;
        this.homes = state.homes();
        this.plan = state.planAt(ask.epoch());
        this.rows = rows;
        this.ask = ask;
    }

    GraphCalls.ContactLists run() {
        List<Listing> all = Arrays.stream(ask.numbers())
                .mapToObj(number -> new Listing(number, ask.after(), ask.limit()))
                .toList();
        List<Listing> open = all;
        for (int growth = 1; !open.isEmpty(); growth = Math.min(MAX_GROWTH, 2 * growth)) {
            List<Listing> asked = open;
            List<Row> found = rows.next(
                    asked.stream().mapToLong(listing -> listing.number).toArray(),
                    asked.stream().mapToLong(listing -> listing.after).toArray(),
                    growth * rowWindow);
            read.offload(() -> IntStream.range(0, asked.size()).forEach(i -> extend(asked.get(i), found.get(i))));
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
