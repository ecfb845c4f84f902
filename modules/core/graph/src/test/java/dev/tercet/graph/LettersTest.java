package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LettersTest {
    private static final int DATE = 500_000;
    private static final int FADED = 499_000;

    @Test
    void aMovedEntryMayHaveADateThatHasFadedOrGone() {
        assertThat(Letters.areSameMessages(move(9, 3, DATE, 77), move(9, 3, FADED, 77)))
                .isTrue();
        assertThat(Letters.areSameMessages(move(9, Ages.NONE, DATE, 77), move(9, Ages.NONE, 0, 77)))
                .isTrue();
    }

    @Test
    void butNoOtherNeighbourAgeOrRow() {
        assertThat(List.of(move(10, 3, DATE, 77), move(9, 4, DATE, 77), move(9, 3, DATE, 78), new byte[0]))
                .noneMatch(other -> Letters.areSameMessages(move(9, 3, DATE, 77), other));
    }

    @Test
    void parcelsMayDifferOnlyInTheirDates() {
        assertThat(Letters.areSameParcels(parcel(9, 3, DATE, 1), parcel(9, 3, FADED, 1)))
                .isTrue();
        assertThat(List.of(parcel(10, 3, DATE, 1), parcel(9, 4, DATE, 1), parcel(9, 3, DATE, 2), new byte[8]))
                .noneMatch(other -> Letters.areSameParcels(parcel(9, 3, DATE, 1), other));
    }

    private static byte[] move(long neighbour, int age, int date, long inRow) {
        Wire.Writer items = item(new Wire.Writer(64), neighbour, Message.MOVE);
        if (Value.of(age, date) != Value.NONE) {
            item(items, Value.of(age, date), Message.VALUE);
        }
        Cargo rows = new Cargo();
        rows.add(new Wire.Writer(64).list(new long[] {inRow}, 0, 1), 0);
        return Message.of(HalfEpoch.arrivalsOf(5), 1, 0, 1, false, List.of(items), List.of(rows))
                .encode();
    }

    private static Wire.Writer item(Wire.Writer items, long farEnd, int kind) {
        return items.field(7, Message.NUMBER_BYTES)
                .field(farEnd, Message.NUMBER_BYTES)
                .field(kind, Integer.BYTES);
    }

    private static byte[] parcel(long neighbour, int age, int date, int rounds) {
        Parcel parcel = new Parcel();
        parcel.add(7, neighbour, Value.of(age, date));
        return parcel.encode(rounds);
    }
}
