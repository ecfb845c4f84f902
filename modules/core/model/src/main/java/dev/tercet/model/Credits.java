package dev.tercet.model;

/**
 * What one part adds to the counts in half an epoch. For arrivals no amount is negative, and for departures none is
 * positive.
 *
 * <p>The first {@code size} cells of the arrays are rows, in no particular order, and with at most one for a subscriber.
 *
 * @param triangles added to the global count
 * @param edges added to the global number of distinct edges
 * @param packed further {@link CreditRows}, without their sign. Only a very large half-epoch has any.
 */
public record Credits(
        long triangles, long edges, int size, long[] subscribers, long[] closed, int[] contacts, byte[] packed) {
    public static final Credits NONE = new Credits(0, 0, 0, new long[0], new long[0], new int[0]);

    public Credits(long triangles, long edges, int size, long[] subscribers, long[] closed, int[] contacts) {
        this(triangles, edges, size, subscribers, closed, contacts, new byte[0]);
    }

    /**
     * Visits all rows, with amounts that are not negative. A subscriber may have two.
     *
     * @param sign 1 for arrivals, and -1 for departures
     */
    public void forEach(int sign, CreditRows.Visitor visitor) {
        CreditRows.unpack(new PackedReader(packed), visitor);
        for (int i = 0; i < size; i++) {
            visitor.row(subscribers[i], sign * closed[i], (long) sign * contacts[i]);
        }
    }
}
