package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class StoredEntryTest {
    @Property
    void anEntrySurvivesOnlyIntact(@ForAll long entry, @ForAll byte[] payload, @ForAll @IntRange(max = 9999) int bit) {
        byte[] bytes = new StoredEntry(7, entry, entry - 1, payload.length, payload).encode();
        StoredEntry decoded = StoredEntry.decode(bytes).orElseThrow();
        assertThat(decoded.entry()).isEqualTo(entry);
        assertThat(decoded.payload()).isEqualTo(payload);

        assertThat(StoredEntry.decode(Arrays.copyOf(bytes, bit % bytes.length))).isEmpty();
        bytes[bit / 8 % bytes.length] ^= (byte) (1 << bit % 8);
        assertThat(StoredEntry.decode(bytes)).isEmpty();
    }
}
