package dev.tercet.closing;

import com.fasterxml.jackson.annotation.JsonFormat;

/** One exchange of messages among a duty's parts. An epoch that has any work takes several, and the others take none. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record Round(long epoch, int number) implements Comparable<Round> {
    private static final int LAST = Integer.MAX_VALUE;

    /** The round in which the parts exchange their credits. Once it is over, so is the epoch. */
    static Round lastOf(long epoch) {
        return new Round(epoch, LAST);
    }

    /** The newest epoch that is complete once this round is. */
    long completes() {
        return number == LAST ? epoch : epoch - 1;
    }

    boolean isBefore(Round other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(Round other) {
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Integer.compare(number, other.number);
    }
}
