package dev.tercet.tally;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RecordsTest {
    private static final long LARGEST_NUMBER = 999_999_999_999_999L;
    private static final long[] TRIANGLES = {0, 1, (1 << 22) - 1, 1 << 22, 1L << 55};
    private static final long[] CONTACTS = {0, 1, 16_382, 16_383, 16_384, 1L << 32};
    private static final long[] EPOCHS = {1, (1L << 42) - 2, (1L << 42) - 1, 1L << 50};

    private final World world = new World(1, Topologies.of(2, 1));
    private final Pool memory = new Pool(new MemoryShare(world.machine("a-1").boot()));
    private final Records records = new Records(memory);
    private final List<Integer> emptied = new ArrayList<>();

    @AfterEach
    void close() {
        memory.close();
        world.close();
    }

    @Test
    void countsRiseAndFallWhetherOrNotTheyFitTwoWords() {
        for (long triangles : TRIANGLES) {
            for (long contacts : CONTACTS) {
                for (long epoch : EPOCHS) {
                    int id = records.add(LARGEST_NUMBER);
                    credit(id, epoch, triangles, 0, contacts);
                    assertThat(records.counts(id)).isEqualTo(new Counts(triangles, contacts));
                    assertThat(records.changed(id)).isEqualTo(epoch);

                    emptied.clear();
                    assertThat(credit(id, epoch + 1, 0, triangles, -contacts)).isEqualTo(1);
                    assertThat(emptied).containsExactly(id);
                    assertThat(records.number(id)).isEqualTo(LARGEST_NUMBER);

                    records.setNumber(id, 47);
                    assertThat(records.counts(id)).isEqualTo(Counts.ZERO);
                    assertThat(records.changed(id)).isEqualTo(epoch + 1);
                }
            }
        }
    }

    @Test
    void noCountFallsBelowZero() {
        int id = records.add(47);
        credit(id, 1, 1, 0, 1);
        assertThatThrownBy(() -> credit(id, 2, 0, 2, 0)).isInstanceOf(TercetException.class);
        assertThatThrownBy(() -> credit(id, 2, 0, 0, -2)).isInstanceOf(TercetException.class);
    }

    /** Returns the row's back. */
    private long credit(int id, long epoch, long closed, long opened, long contacts) {
        Columns row = new Columns(1);
        row.size = 1;
        row.ids[0] = id;
        row.closed[0] = closed;
        row.opened[0] = opened;
        row.contacts[0] = contacts;
        records.credit(epoch, row, emptied::add);
        return row.backs[0];
    }
}
