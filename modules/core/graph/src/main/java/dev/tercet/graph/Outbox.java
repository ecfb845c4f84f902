package dev.tercet.graph;

import java.util.ArrayList;
import java.util.List;

/** Writes a strand's share of one round's messages, one for each group. */
final class Outbox {
    private static final int MAX_WEIGHT = 1 << 30;

    /** A crate that has so many bytes takes no further row. One array for all would be copied each time that it grew. */
    private static final int FULL_CRATE_BYTES = 96 << 10;

    private static final int CRATE_BYTES = 128 << 10;

    private final ShardGroup group;
    private final Wire.Writer[] items;
    private final Cargo[] rows;

    /** The round's rows, each packed once however many groups get it. Later rounds fill the same crates. */
    private final List<Wire.Writer> crates = new ArrayList<>(List.of(new Wire.Writer(0)));

    /** The row that is being shipped is the last in this crate, and starts at this byte. */
    private int crate;

    private int rowStart;

    private final int[] rowOffsets;
    private final int[] rowSerials;
    private final int groupBytes;
    private int roundBytes;
    private int serial;
    private boolean full;
    private boolean needsRound;

    /** @param groupBytes how much all the group's strands ship in a round */
    Outbox(ShardGroup group, int groupBytes, int strands) {
        this.group = group;
        this.groupBytes = groupBytes;
        shareRoundAmong(strands);
        int groups = group.grouping.groups();
        items = new Wire.Writer[groups];
        rows = new Cargo[groups];
        rowOffsets = new int[groups];
        rowSerials = new int[groups];
        clear();
    }

    /** From now on, it has the room of one of so many strands. */
    void shareRoundAmong(int strands) {
        roundBytes = Math.ceilDiv(groupBytes, strands);
    }

    /** Whether further rows should wait for the next round. */
    boolean isFull() {
        return full;
    }

    void needRound() {
        needsRound = true;
    }

    void add(int receiver, long nearKey, long farEnd, int kind) {
        items[receiver]
                .field(nearKey, Message.NUMBER_BYTES)
                .field(farEnd, Message.NUMBER_BYTES)
                .field(kind, Integer.BYTES);
    }

    /** Tells the near end's own group. */
    void add(long nearKey, long farEnd, int kind) {
        add(group.grouping.groupOfKey(nearKey), nearKey, farEnd, kind);
    }

    void announce(long nearKey, long farEnd, int kind) {
        needsRound = true;
        tellAll(nearKey, farEnd, kind);
    }

    void tellAll(long nearKey, long farEnd, int kind) {
        for (int receiver = 0; receiver < items.length; receiver++) {
            add(receiver, nearKey, farEnd, kind);
        }
    }

    void ask(long nearKey, long farEnd, long weight) {
        needsRound = true;
        add(nearKey, farEnd, Message.ASK - (int) Math.min(weight, MAX_WEIGHT));
    }

    /** Sets the row that later calls {@link #ship}: the neighbours that stay, and a range of those that change. */
    void pack(LongList steady, long[] changing, int from, int to) {
        serial++;
        if (crates.get(crate).size() >= FULL_CRATE_BYTES && ++crate == crates.size()) {
            crates.add(new Wire.Writer(CRATE_BYTES));
        }
        Wire.Writer row = crates.get(crate);
        rowStart = row.size();
        row.field(steady.size, Integer.BYTES).field(to - from, Integer.BYTES);
        row.row(steady);
        if (to > from) {
            row.list(changing, from, to);
        }
    }

    /** A row travels to a group once, for all of its edges there. */
    void ship(int receiver, long nearKey, long farEnd) {
        if (rowSerials[receiver] != serial) {
            rowSerials[receiver] = serial;
            rowOffsets[receiver] = rows[receiver].size();
            rows[receiver].add(crates.get(crate), rowStart);
        }
        add(receiver, nearKey, farEnd, rowOffsets[receiver]);
        full |= (long) (rows[receiver].size() + items[receiver].size()) * rows.length >= roundBytes;
    }

    /** Joins the strands' shares, and empties their outboxes for the next round. */
    static List<Message> send(ShardGroup group, HalfEpoch half, int round, List<Outbox> shares) {
        boolean needsRound = shares.stream().anyMatch(share -> share.needsRound);
        List<Message> messages = new ArrayList<>();
        for (int next = 0; next < group.grouping.groups(); next++) {
            int receiver = next;
            messages.add(Message.of(
                    half,
                    round,
                    group.index,
                    receiver,
                    needsRound,
                    shares.stream().map(share -> share.items[receiver]).toList(),
                    shares.stream().map(share -> share.rows[receiver]).toList()));
        }
        shares.forEach(Outbox::clear);
        return messages;
    }

    private void clear() {
        for (int receiver = 0; receiver < items.length; receiver++) {
            // The first round has most of the items, and their room would stay taken for the whole pass.
            items[receiver] = new Wire.Writer(0);
            rows[receiver] = new Cargo();
        }
        crates.forEach(Wire.Writer::clear);
        crate = 0;
        full = false;
        needsRound = false;
    }
}
