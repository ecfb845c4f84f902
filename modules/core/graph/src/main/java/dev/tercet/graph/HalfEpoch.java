package dev.tercet.graph;

/** An epoch has two halves: first edges depart, and then edges arrive. A half with no edges may be left out. */
public record HalfEpoch(long epoch, boolean departures) {
    public static HalfEpoch departuresOf(long epoch) {
        return new HalfEpoch(epoch, true);
    }

    public static HalfEpoch arrivalsOf(long epoch) {
        return new HalfEpoch(epoch, false);
    }

    static HalfEpoch at(long position) {
        return new HalfEpoch(position / 2, position % 2 == 0);
    }

    /** Its place in the order of all halves. */
    long position() {
        return 2 * epoch + (departures ? 0 : 1);
    }

    int sign() {
        return departures ? -1 : 1;
    }
}
