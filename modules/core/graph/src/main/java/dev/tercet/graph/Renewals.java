package dev.tercet.graph;

/** The edges to which one strand's records give new {@link Ages}. They are changed only once they are logged. */
final class Renewals {
    private final ShardGroup group;
    private final Valuation valuation;

    /** With their old ages. */
    private final Parcel renewed = new Parcel();

    Renewals(ShardGroup group, Valuation valuation) {
        this.group = group;
        this.valuation = valuation;
    }

    /** Notes those of some sorted entries whose ages are out of date, and returns those that are not there. */
    Entries sift(Entries seen, Rows rows) {
        long[] states = rows.states(group, seen, false);
        Entries absent = new Entries(0);
        for (int i = 0; i < seen.size(); i++) {
            long key = seen.key(i);
            long neighbour = seen.neighbour(i);
            if (!Value.isPresent(states[i])) {
                absent.add(key, neighbour);
            } else if (group.sharding.number(key) < neighbour
                    && valuation.ageOf(key, neighbour) != Value.age(states[i])) {
                renewed.add(key, neighbour, states[i]);
            }
        }
        return absent;
    }

    /** Gives the stored values of some sorted entries their new ages. */
    void update(Entries entries, long[] values) {
        renewed.sort();
        long[] states = renewed.valuesOf(entries, Value.NONE);
        for (int i = 0; i < values.length; i++) {
            if (Value.isPresent(states[i])) {
                values[i] = Value.of(valuation.ageOf(entries.key(i), entries.neighbour(i)), Value.date(values[i]));
            }
        }
    }

    void addTo(ChangeList log) {
        long[] states = renewed.sort();
        byte[] ages = new byte[states.length];
        for (int i = 0; i < ages.length; i++) {
            ages[i] = (byte) valuation.ageOf(renewed.entries.key(i), renewed.entries.neighbour(i));
        }
        log.addAges(renewed.entries, states, ages);
    }
}
