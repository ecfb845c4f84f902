package dev.tercet.model;

import java.util.List;

/**
 * What some shards add to the counts in half an epoch. For arrivals no amount is negative, and for departures none is
 * positive.
 *
 * @param triangles added to the global count
 * @param edges added to the global number of distinct edges
 * @param sign of the rows: 1 for arrivals, and -1 for departures
 * @param rows which no longer change
 */
public record Credits(long triangles, long edges, int sign, List<CreditRows> rows) {
    public static final Credits NONE = new Credits(0, 0, 1, List.of());

    /** From columns, whose amounts have their signs. They are departures if they take edges away. */
    public static Credits of(long triangles, long edges, long[] subscribers, long[] closed, int[] contacts) {
        int sign = edges < 0 ? -1 : 1;
        CreditRows rows = new CreditRows(subscribers.length);
        for (int i = 0; i < subscribers.length; i++) {
            rows.add(subscribers[i], sign * closed[i], (long) sign * contacts[i]);
        }
        return new Credits(triangles, edges, sign, List.of(rows));
    }

    /** Of some that have one sign. */
    public static Credits join(List<Credits> all) {
        return new Credits(
                all.stream().mapToLong(Credits::triangles).sum(),
                all.stream().mapToLong(Credits::edges).sum(),
                all.getFirst().sign,
                all.stream().flatMap(some -> some.rows.stream()).toList());
    }

    /** Visits the rows in no particular order, with their signs. A subscriber may have several. */
    public void forEach(CreditRows.Visitor visitor) {
        for (CreditRows some : rows) {
            some.forEach((subscriber, closed, contacts) -> visitor.row(subscriber, sign * closed, sign * contacts));
        }
    }
}
