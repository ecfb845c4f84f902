package dev.tercet.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Part;
import dev.tercet.platform.Wire;
import dev.tercet.reads.GraphCalls.Corners;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** If this fails, a format has changed, and this release cannot read what the last one sends. */
class GoldenBytesTest {
    @Test
    void theMessages() throws IOException {
        Part part = new Part(2, 3);
        long[] numbers = {47, 48};
        Corners corners = new Corners(5, 6);
        String messages = Stream.<Record>of(
                        new GraphCalls.ListTriangles(2, 7, 47, corners, 20),
                        new GraphCalls.Triangles(List.of(corners), new int[] {9}, Corners.END),
                        new GraphCalls.ListEdges(2, 6, 7, numbers),
                        new GraphCalls.EdgeList(
                                List.of(new GraphCalls.Edge(5, 6, true)), List.of(new GraphCalls.Flip(5, 6, 7, true))),
                        new GraphCalls.ListContacts(2, 6, 7, numbers, 5, 20, true),
                        new GraphCalls.ContactLists(List.of(numbers), new int[] {9}),
                        new GraphCalls.ScanEdges(part, 7, 1, 4, 5, 20),
                        new GraphCalls.ScannedEdges(numbers, new long[] {1, 4, 5}),
                        new RowQuestion.Ask(part, new RowQuestion(6, 7, numbers, new long[2], 20, List.of(), true)),
                        new RowQuestion.Reply(
                                List.of(new Row(numbers, 50, new long[] {47, 7}, new long[] {47, 9})), new int[] {0}))
                .map(message -> message.getClass().getSimpleName() + " "
                        + HexFormat.of().formatHex(Wire.encode(message)) + "\n")
                .collect(Collectors.joining());
        try (InputStream golden = GoldenBytesTest.class.getResourceAsStream("/golden/messages.hex")) {
            assertThat(messages).isEqualTo(new String(golden.readAllBytes(), StandardCharsets.UTF_8));
        }
    }
}
