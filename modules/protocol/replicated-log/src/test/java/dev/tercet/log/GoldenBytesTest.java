package dev.tercet.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Wire;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What ledgers and the registry hold of a log. If one of these changes, two releases can no longer read each other. */
class GoldenBytesTest {
    private static final Segment SEGMENT = new Segment(1, 2, List.of(new Copy("a-1", 3)), 4, 5, 6);

    @Test
    void anOpeningAndARecordInTwoParts() {
        assertThat(HexFormat.of().formatHex(Entry.opening(SEGMENT).encoded()))
                .isEqualTo("01" + "0000" + "0000" + "0000000000000005" + "0000000000000006" + "0000000000000004");
        List<String> parts = List.of(
                "01" + "0000" + "0002" + "0000000000000007" + "0000000000000017" + "0a0b",
                "01" + "0001" + "0002" + "0000000000000007" + "000000000000002d" + "0c");
        byte[] record = {10, 11, 12};
        assertThat(Entry.split(record, 7, 0, 2))
                .map(entry -> HexFormat.of().formatHex(entry.encoded()))
                .isEqualTo(parts);
        assertThat(Entry.join(parts.stream()
                        .map(hex -> Entry.decode(HexFormat.of().parseHex(hex)))
                        .toList()))
                .isEqualTo(record);
    }

    @Test
    void theDocument() {
        assertGolden(
                new Catalog.Document(
                        1, 7, 8, Segment.ORIGIN, List.of(SEGMENT), List.of(), List.of(9L), 10, false, List.of()),
                Catalog.Document.class,
                "bf66666f726d617401647465726d0765746f6b656e08677472696d6d6564bf666e756d62657200666c656467"
                        + "65722066636f7069657380646c61737400646d61726b206b6f6666736574427974657300ff66636c6f736564"
                        + "81bf666e756d62657201666c65646765720266636f7069657381bf646e6f646563612d316b696e6361726e61"
                        + "74696f6e03ff646c61737404646d61726b056b6f6666736574427974657306ff646f70656e80676761726261"
                        + "676581096b657863757365644d61726b0aff");
    }

    @Test
    void theBookmark() {
        assertThat(Bookmark.key("lane-2-1")).isEqualTo("lane-2-1-bookmark");
        assertGolden(new Bookmark(2, 4), Bookmark.class, "bf666c65646765720265656e74727904ff");
    }

    private static <T> void assertGolden(T message, Class<T> type, String hex) {
        assertThat(HexFormat.of().formatHex(Wire.encode(message))).isEqualTo(hex);
        assertThat(Wire.decode(HexFormat.of().parseHex(hex), type))
                .usingRecursiveComparison()
                .isEqualTo(message);
    }
}
