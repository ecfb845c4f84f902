package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.fakes.Topologies;
import dev.tercet.log.LogRecord;
import dev.tercet.model.Dates;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.Homes;
import dev.tercet.model.Sections;
import dev.tercet.platform.Wire;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What ledgers hold and nodes send. If one of these changes, two releases can no longer read each other. */
class GoldenBytesTest {
    private static final BatchId ID = BatchId.of("p", 7);
    private static final LaneId LANE = new LaneId(2, 1);

    @Test
    void aBatch() {
        EdgeCodec codec = new EdgeCodec(new Homes(Topologies.of(2, 1), 0));
        StoredBatch batch =
                StoredBatch.encode(new Ingest.Batch("p", 7, Edges.wrap(11, 22, 13, 12)).withCalledAt(0), codec, 5);
        assertThat(StoredBatch.decode(golden(
                        batch.bytes(),
                        "0201b58f6c00ee71076ebedc2275f9f5c559c5d8a2b212cefca4000000020000000000000007"
                                + "00000000081124180004110000010000000911241600108b000000")))
                .usingRecursiveComparison()
                .isEqualTo(batch);
        StoredBatch version1 = StoredBatch.decode(HexFormat.of()
                .parseHex("0101b58f6c00ee71076ebedc2275f9f5c559c5d8a2b212cefca400000002000000000811241800041100000100"
                        + "00000911241600108b000000"));
        assertThat(version1)
                .usingRecursiveComparison()
                .ignoringFields("bytes", "sequence")
                .isEqualTo(batch);
        assertThat(version1.edges()).isEqualTo(batch.edges());
    }

    @Test
    void aBatchThatMovesOffsetsAndThoseOffsets() {
        Offsets.Advance advance = new Offsets.Advance("t", "g", List.of(new Offsets.Move(1, "a", "b")));
        Ingest.Batch sent = new Ingest.Batch(null, 0, Edges.wrap(11, 22, 13, 12))
                .moving(new Offsets.Head(advance, List.of(new Offsets.Run(1, 1_800_000_000_000L))));
        byte[] bytes = StoredBatch.encode(sent, new EdgeCodec(new Homes(Topologies.of(2, 1), 0)), 5)
                .bytes();
        OffsetTable table = new OffsetTable(1, 1);
        table.confirmed(advance, 0, 4);
        StoredBatch stored = StoredBatch.decode(golden(
                bytes,
                "030000000000000000000000000000000000000000000000000000000002000000477b22746f706963223a22"
                        + "74222c2267726f7570223a2267222c226d6f766573223a5b7b22706172746974696f6e223a312c2266726f6d"
                        + "223a2261222c22746f223a2262227d5d7d010000000d12d4020e27271600108b000000000000000912040806"
                        + "0041040000"));
        assertThat(stored.advance()).isEqualTo(advance);
        List<Integer> dates = new ArrayList<>();
        EdgeCodec.forEachByDate(stored.edges(), Sections.ALL, date -> (_, _, _) -> dates.add(date));
        assertThat(dates).containsExactly(Dates.live(Dates.of(1_800_000_000_000L)), EdgeCodec.AT_STAMP);

        var read = OffsetRecords.decode(golden(
                OffsetRecords.encode(table.in("t")).getFirst(),
                "425b7b226b6579223a7b22746f706963223a2274222c2267726f7570223a2267222c22706172746974696f6e"
                        + "223a317d2c226f6666736574223a2262222c2265706f6368223a347d5d"));
        assertThat(read).isEqualTo(table.in("t")).hasSize(1);
    }

    /** Only the reading of the offsets is pinned, since zlib may compress the same text in other ways. */
    @Test
    void aBatchWhoseOffsetsHaveAnOwnerAndThoseOffsets() {
        Offsets.Advance advance = new Offsets.Advance("t", "g", List.of(new Offsets.Move(1, "a", "b")), "o");
        Ingest.Batch sent = new Ingest.Batch(null, 0, Edges.wrap(11, 22)).moving(new Offsets.Head(advance, List.of()));
        StoredBatch stored = StoredBatch.decode(golden(
                StoredBatch.encode(sent, new EdgeCodec(new Homes(Topologies.of(2, 1), 0)), 5)
                        .bytes(),
                "0300000000000000000000000000000000006a115268946cbbd200000001000000537b22746f706963223a22"
                        + "74222c2267726f7570223a2267222c226d6f766573223a5b7b22706172746974696f6e223a312c2266726f6d"
                        + "223a2261222c22746f223a2262227d5d2c226f776e6572223a226f227d01000000091204880500c4220000"));
        OffsetTable table = new OffsetTable(1, 1);
        table.confirmed(stored.advance(), stored.contentHash(), 4);
        byte[] record = HexFormat.of()
                .parseHex("52789c0d8a410a84301004ffd2670f1a62b2e62be2c10da31b844c88232292bfefdc8aaa9a5f1cf420bc102e"
                        + "292240d061af7c15e55db9ac559224ce0843ebc0db769268fb6aa3c2f1876055df99aa5a561b390b657dbcb3"
                        + "66faf46e1cbcb5ce1b6f4c5bfef8b121d6");
        assertThat(OffsetRecords.decode(record))
                .isEqualTo(table.in("t"))
                .isEqualTo(
                        OffsetRecords.decode(OffsetRecords.encode(table.in("t")).getFirst()));
    }

    @Test
    void aNamedBatchWithRunsKeepsItsNameAndEachDate() {
        Ingest.Batch sent = new Ingest.Batch("p", 7, Edges.wrap(11, 22, 13, 12))
                .moving(new Offsets.Head(null, List.of(new Offsets.Run(1, 1_800_000_000_000L))));
        StoredBatch stored =
                StoredBatch.decode(StoredBatch.encode(sent, new EdgeCodec(new Homes(Topologies.of(2, 1), 0)), 5)
                        .bytes());

        assertThat(stored.id()).isEqualTo(BatchId.of("p", 7));
        assertThat(stored.advance()).isNull();
        List<Integer> dates = new ArrayList<>();
        EdgeCodec.forEachByDate(stored.edges(), Sections.ALL, date -> (_, _, _) -> dates.add(date));
        assertThat(dates).containsExactly(Dates.live(Dates.of(1_800_000_000_000L)), EdgeCodec.AT_STAMP);
    }

    @Test
    void receipts() {
        List<ReceiptTable.Receipt> receipts = List.of(new ReceiptTable.Receipt(ID, 3, 4, (char) 0xf005, 7));
        assertThat(Receipts.decode(golden(
                        Receipts.encode(receipts),
                        "03b58f6c00ee71076ebedc2275f9f5c5590000000000000003f0050000000000040000000000000007")))
                .isEqualTo(receipts);
        byte[] version2 = HexFormat.of().parseHex("02b58f6c00ee71076ebedc2275f9f5c5590000000000000003f005000000000004");
        assertThat(Receipts.decode(version2))
                .containsExactly(new ReceiptTable.Receipt(ID, 3, 4, (char) 0xf005, BatchId.NO_SEQUENCE));
        byte[] version1 = HexFormat.of().parseHex("01b58f6c00ee71076ebedc2275f9f5c55900000000000000030000000000000004");
        assertThat(Receipts.decode(version1))
                .containsExactly(new ReceiptTable.Receipt(ID, 3, 4, (char) 0, BatchId.NO_SEQUENCE));
    }

    @Test
    void forgottenBatches() {
        ForgottenBatches forgotten = new ForgottenBatches();
        forgotten.add(ID.producer(), 7);
        golden(forgotten.encode(), "40076eb58f6c00ee71076e0000000000000007");
    }

    @Test
    void forgottenRuns() {
        ForgottenRuns forgotten = new ForgottenRuns(2);
        List.of(7L, 9L).forEach(sequence -> forgotten.add(ID.producer(), sequence));
        golden(forgotten.encode(), "41b58f6c00ee71076e00000000000000070000000000000009");
    }

    @Test
    void aReference() {
        LogRecord.Place place = new LogRecord.Place(3, List.of("b-1"), 4, 2);
        byte[] bytes =
                golden(LocalCopies.reference(place, "b-1"), "3f0000001601000000000000000300000000000000040002622d31");
        assertThat(LocalCopies.decode(bytes, Sections.HEADER_BYTES, bytes.length - Sections.HEADER_BYTES))
                .isEqualTo(place);
    }

    @Test
    void aBatchsLaneAndItsKeys() {
        assertThat(List.of(BatchId.laneOf("p0", 0, 2), BatchId.laneOf("p5", 0, 2), BatchId.laneOf("p5", 7, 2)))
                .containsExactly(1, 0, 1);
        assertThat(List.of(LANE.logKey(), LANE.receiptsKey())).containsExactly("lane-2-1", "receipts-2-1");
    }

    /** Look-ups and resends seek a batch where the build that saved it has put it. */
    @Test
    void theLanesOfManyBatches() {
        StringBuilder chosen = new StringBuilder();
        for (int lanes : List.of(2, 3, 8)) {
            for (long batch = 0; batch < 16; batch++) {
                chosen.append(BatchId.laneOf("p" + batch / 4, batch * batch, lanes));
            }
        }
        assertThat(chosen).hasToString("101010101010101001101101020001103474347456167030");
    }

    @Test
    void messages() {
        message(
                new BatchRouter.Delivery(LANE, new byte[] {1, 2}, 5, 900, 4_800, new Denials.Heard(3, 9), 700),
                "bf646c616e65bf64736974650265696e64657801ff656261746368420102"
                        + "6673656e64657205686e6f7441667465721903846f72656d61696e696e674d696c6c69731912c0"
                        + "656865617264bf647465726d03667365616c656409ff6a73656e744d696c6c69731902bcff");
        message(new BatchRouter.Saved(700), "bf657374616d701902bcff");
        message(
                new BatchRouter.RoomCheck(LANE, null, 5),
                "bf646c616e65bf64736974650265696e64657801ff656261746368f66d6c696b656c795265636f72647305ff");
        message(
                new BatchLookup.Question(LANE, ID, 7),
                "bf646c616e65bf64736974650265696e64657801ff656261746368bf6870726f64756365723b4a7093ff118ef8"
                        + "916562617463683b4123dd8a060a3aa6ff6873657175656e636507ff");
        message(new BatchLookup.Answer(null, 700, null), "bf657374616d70f6677468726f7567681902bcff");
    }

    private static void message(Object message, String hex) {
        assertThat(Wire.decode(golden(Wire.encode(message), hex), message.getClass()))
                .usingRecursiveComparison()
                .isEqualTo(message);
    }

    private static byte[] golden(byte[] bytes, String hex) {
        assertThat(HexFormat.of().formatHex(bytes)).isEqualTo(hex);
        return bytes;
    }
}
