package dev.tercet.graph;

import java.util.Arrays;
import java.util.List;

/**
 * What one group of shards tells another in one round of a half-epoch. It follows from the graph, the records and the
 * grouping alone, so replicas send the same bytes, and a receiver may take them from either. Immutable.
 *
 * <pre>
 * {@link Wire} = version (1) | position of the half-epoch (8) | round (4) | sender (2) | receiver (2)
 *        | 1 if another round is needed (1) | number of items (4) | item* | row*
 * item = key of the near end (7) | number of the far end (7) | what it is (4)
 * row  = number of steady neighbours (4) | number of changing ones (4) | the former as a row | the latter as a list
 * </pre>
 *
 * An item that comes with the far end's row says where that starts among the rows. Other kinds are negative.
 */
public final class Message {
    /** An entry of the receiver's that needs no answer. */
    static final int ENTRY = -1;
    /** An edge between two hubs changes. */
    static final int HUB_PAIR = -2;
    /** The far end becomes a hub, or stops being one. */
    static final int TURN = -3;
    /** An entry that moves to the receiver, because its subscriber turns. */
    static final int MOVE = -4;
    /** This, less the far end's weight, asks for the near end's row. */
    static final int ASK = -5;

    /** It follows a {@link #MOVE} whose entry has a {@link Value}, and has that in the place of the far end. */
    static final int VALUE = Integer.MIN_VALUE;

    /** A record whose smaller end is a hub, for the receiver to look up. */
    static final int RECORD = VALUE + 1;

    /** The sender has edges that are due. The far end is 1 if it has more than this pass takes, and otherwise 0. */
    static final int DUE = VALUE + 2;

    static final int NUMBER_BYTES = 7;
    static final int ITEM_BYTES = 2 * NUMBER_BYTES + Integer.BYTES;

    private static final int HEAD_BYTES = 22;

    final HalfEpoch half;
    final int round;
    final int sender;
    final int receiver;
    /** Whether the sender, or any group that it wrote to, has more to send after this round. */
    final boolean needsRound;

    final int items;

    private final byte[] bytes;
    private final int itemsAt;

    private Message(byte[] bytes) {
        this.bytes = bytes;
        Wire.Reader in = new Wire.Reader(bytes);
        half = HalfEpoch.at(in.field(Long.BYTES));
        round = (int) in.field(Integer.BYTES);
        sender = (int) in.field(Short.BYTES);
        receiver = (int) in.field(Short.BYTES);
        needsRound = in.field(1) != 0;
        long count = in.field(Integer.BYTES);
        Corrupt.unless(count * ITEM_BYTES <= in.remaining(), "a message is cut short");
        items = (int) count;
        itemsAt = in.position();
    }

    /** @param items in shares, each of which counts its rows from the start of the same share of the rows */
    static Message of(
            HalfEpoch half,
            int round,
            int sender,
            int receiver,
            boolean needsRound,
            List<Wire.Writer> items,
            List<Cargo> rows) {
        int itemBytes = items.stream().mapToInt(Wire.Writer::size).sum();
        int rowBytes = rows.stream().mapToInt(Cargo::size).sum();
        Wire.Writer out = new Wire.Writer(HEAD_BYTES + itemBytes + rowBytes + Wire.PADDING)
                .field(Wire.VERSION, 1)
                .field(half.position(), Long.BYTES)
                .field(round, Integer.BYTES)
                .field(sender, Short.BYTES)
                .field(receiver, Short.BYTES)
                .field(needsRound ? 1 : 0, 1)
                .field(itemBytes / ITEM_BYTES, Integer.BYTES);
        items.forEach(share -> out.append(share, 0, share.size()));
        rows.forEach(share -> share.appendTo(out));
        Message message = new Message(out.seal());
        for (int share = 0, item = 0, rowsBefore = 0; share < items.size(); share++) {
            int end = item + items.get(share).size() / ITEM_BYTES;
            for (item = share == 0 ? end : item; item < end; item++) {
                int kind = message.kind(item);
                Wire.setInt(message.bytes, message.kindAt(item), kind < 0 ? kind : kind + rowsBefore);
            }
            rowsBefore += rows.get(share).size();
        }
        return message;
    }

    /** The message's own array, which must not be changed. */
    public byte[] encode() {
        return bytes;
    }

    /** Takes over the array. Its rows are unpacked only when they are used. */
    public static Message decode(byte[] bytes) {
        return new Message(bytes);
    }

    long nearKey(int item) {
        return Wire.get(bytes, itemsAt + item * ITEM_BYTES, NUMBER_BYTES) & Sharding.KEY_MASK;
    }

    long farEnd(int item) {
        return Wire.get(bytes, itemsAt + item * ITEM_BYTES + NUMBER_BYTES, NUMBER_BYTES) & Sharding.KEY_MASK;
    }

    int kind(int item) {
        return (int) Wire.get(bytes, kindAt(item), Integer.BYTES);
    }

    private int kindAt(int item) {
        return itemsAt + item * ITEM_BYTES + 2 * NUMBER_BYTES;
    }

    /** A copy of all that follows the items. */
    byte[] rows() {
        return Arrays.copyOfRange(bytes, itemsAt + items * ITEM_BYTES, bytes.length);
    }

    /** Where an item's row starts in the bytes. */
    int rowAt(int kind) {
        int rowsAt = itemsAt + items * ITEM_BYTES;
        Corrupt.unless(kind < bytes.length - Wire.PADDING - rowsAt, "a row lies outside its message");
        return rowsAt + kind;
    }
}
