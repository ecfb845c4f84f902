package dev.tercet.graph;

import java.util.List;

/** One round's messages to a group, with their items sorted by kind and then by entry. */
final class Inbox {
    /** The edges that came with the far end's row. */
    final Entries offers;
    /** The edges whose far end asks for the near end's row. */
    final Entries asks = new Entries();

    final Entries entries = new Entries();
    final Entries hubPairs = new Entries();
    final Entries turns = new Entries();
    final Entries moves = new Entries();
    final boolean needsRound;

    private final byte[][] messages;
    private final Wire.Reader[] readers;
    /** By offer: its sender in the upper half, and where its row starts in the lower. */
    private final long[] rows;

    private final long[] weights;

    /** Only written to, so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private long loaded;

    /** A missing, repeated or stale message would miscount, so each one must be exactly the one that is due. */
    Inbox(ShardGroup group, HalfEpoch half, int round, List<Message> received) {
        if (received.size() != group.grouping.groups()) {
            throw new IllegalArgumentException("a round needs one message from each group");
        }
        messages = new byte[received.size()][];
        readers = new Wire.Reader[received.size()];
        int items = 0;
        boolean more = false;
        for (int sender = 0; sender < received.size(); sender++) {
            Message message = received.get(sender);
            if (!message.half.equals(half)
                    || message.round != round
                    || message.sender != sender
                    || message.receiver != group.index) {
                throw new IllegalArgumentException(
                        "expected group " + sender + "'s message for round " + round + " of " + half);
            }
            messages[sender] = message.encode();
            readers[sender] = new Wire.Reader(messages[sender]);
            items += message.items;
            more |= message.needsRound;
        }
        needsRound = more;
        offers = new Entries(items);
        LongList unsortedRows = new LongList(items);
        LongList unsortedWeights = new LongList();
        for (Message message : received) {
            open(message, unsortedRows, unsortedWeights);
        }
        rows = sort(offers, unsortedRows);
        weights = sort(asks, unsortedWeights);
        entries.sort();
    }

    /** Of an ask's far end. */
    long weight(int ask) {
        return weights[ask];
    }

    /** Brings the starts of some offers' rows into the processor's cache. */
    void prefetchRows(int from, int to) {
        long sum = 0;
        for (int offer = from; offer < to; offer++) {
            byte[] bytes = messages[(int) (rows[offer] >>> Integer.SIZE)];
            int at = (int) rows[offer];
            sum += bytes[at] + bytes[Math.min(at + 64, bytes.length - 1)] + bytes[Math.min(at + 128, bytes.length - 1)];
        }
        loaded = sum;
    }

    /** How many steady neighbours an offer's far end has. */
    long steadySize(int offer) {
        return row(offer).field(Integer.BYTES);
    }

    /** Sets the lists to the steady and the changing neighbours of an offer's far end. */
    void readRow(int offer, LongList steady, LongList changing) {
        Wire.Reader in = row(offer);
        long steadySize = in.field(Integer.BYTES);
        long changingSize = in.field(Integer.BYTES);
        steady.size = 0;
        changing.size = 0;
        in.list(steadySize, steady);
        in.list(changingSize, changing);
    }

    private Wire.Reader row(int offer) {
        return readers[(int) (rows[offer] >>> Integer.SIZE)].seek((int) rows[offer]);
    }

    private void open(Message message, LongList unsortedRows, LongList unsortedWeights) {
        for (int item = 0; item < message.items; item++) {
            int kind = message.kind(item);
            Entries list = switch (kind) {
                case Message.ENTRY -> entries;
                case Message.HUB_PAIR -> hubPairs;
                case Message.TURN -> turns;
                case Message.MOVE -> moves;
                default -> kind >= 0 ? offers : asks;
            };
            list.add(message.nearKey(item), message.farEnd(item));
            if (kind >= 0) {
                unsortedRows.add((long) message.sender << Integer.SIZE | message.rowAt(kind));
            } else if (kind <= Message.ASK) {
                unsortedWeights.add((long) Message.ASK - kind);
            }
        }
    }

    /** Returns the values in the entries' new order. */
    private static long[] sort(Entries entries, LongList values) {
        int[] order = new EntrySort(entries).run();
        long[] sorted = new long[order.length];
        for (int i = 0; i < order.length; i++) {
            sorted[i] = values.values[order[i]];
        }
        return sorted;
    }
}
