package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RowsTest {
    private static final long[] TRIANGLES = {0, 1, 2_047, 2_048, 1L << 32, 1L << 55};
    private static final long[] CONTACTS = {-(1L << 40), -257, -256, -255, -1, 0, 1, 255, 256, 1L << 32};

    @Test
    void amountsComeBackWhetherOrNotTheyFitTheirBits() {
        Rows rows = new Rows(0);
        for (long closed : TRIANGLES) {
            for (long opened : TRIANGLES) {
                for (long contacts : CONTACTS) {
                    rows.add(47, closed, opened, contacts);
                    int amounts = rows.amounts[rows.size - 1];
                    assertThat(new long[] {rows.closed(amounts), rows.opened(amounts), rows.contacts(amounts)})
                            .containsExactly(closed, opened, contacts);
                }
            }
        }
    }
}
