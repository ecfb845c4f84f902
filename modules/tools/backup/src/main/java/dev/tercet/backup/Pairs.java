package dev.tercet.backup;

/** A cursor over pairs of non-negative numbers. */
abstract class Pairs {
    long first;
    long second;

    static Pairs none() {
        return new Pairs() {
            @Override
            boolean next() {
                return false;
            }
        };
    }

    /** Moves to the next pair, and returns false if there is none. */
    abstract boolean next();

    final void forEach(PairSink sink) {
        while (next()) {
            sink.add(first, second);
        }
    }

    final int compareTo(long otherFirst, long otherSecond) {
        return first == otherFirst ? Long.compare(second, otherSecond) : Long.compare(first, otherFirst);
    }
}
