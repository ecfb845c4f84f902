package dev.tercet.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackedEdgeListBytesTest {
    @Test
    void anEdgeListIsOneArrayOfBytes() {
        var ask = new GraphCalls.ListEdges(0, 3, 9, new long[] {47, 48, 49});
        var list = new GraphCalls.EdgeList(
                List.of(new GraphCalls.Edge(47, 49, true)),
                List.of(new GraphCalls.Flip(47, 49, 7, true), new GraphCalls.Flip(48, 49, 4, false)));
        PackedEdgeList packed = PackedEdgeList.of(ask, list);

        assertThat(HexFormat.of().formatHex(packed.bytes())).isEqualTo("010002010002010201020005");
        assertThat(packed.unpack(ask)).isEqualTo(list);
    }
}
