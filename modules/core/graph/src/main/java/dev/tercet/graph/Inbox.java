package dev.tercet.graph;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one round's messages have for a strand, sorted by kind and then by entry. */
final class Inbox {
    /** The edges that came with the far end's row. */
    final Entries offers;
    /** The edges whose far end asks for the near end's row. */
    final Entries asks = new Entries();

    final Entries entries = new Entries();
    final Entries turns = new Entries();

    /** Forwarded to be looked up. These are not sorted with the rest. */
    final Entries records = new Entries();

    private final byte[][] messages;
    private final Wire.Reader[] readers;
    /** By offer: its sender in the upper half, and where its row starts in the lower. */
    private final LongList rows;

    private final LongList weights = new LongList();

    /** Only written to, so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private long loaded;

    Inbox() {
        this(List.of(), 0);
    }

    Inbox(List<Message> received, int likelyOffers) {
        messages = received.stream().map(Message::encode).toArray(byte[][]::new);
        readers = Arrays.stream(messages).map(Wire.Reader::new).toArray(Wire.Reader[]::new);
        offers = new Entries(likelyOffers);
        rows = new LongList(likelyOffers);
    }

    void add(Message message, long nearKey, long farEnd, int kind) {
        if (kind >= 0) {
            offers.add(nearKey, farEnd);
            rows.add((long) message.sender << Integer.SIZE | message.rowAt(kind));
        } else if (kind <= Message.ASK) {
            asks.add(nearKey, farEnd);
            weights.add((long) Message.ASK - kind);
        } else {
            (kind == Message.TURN ? turns : entries).add(nearKey, farEnd);
        }
    }

    /** Follows the last {@link #add}. */
    void sort() {
        sort(offers, rows);
        sort(asks, weights);
        entries.sort();
    }

    /** Of an ask's far end. */
    long weight(int ask) {
        return weights.values[ask];
    }

    /** Brings the starts of some offers' rows into the processor's cache. */
    void prefetchRows(int from, int to) {
        long sum = 0;
        for (int offer = from; offer < to; offer++) {
            byte[] bytes = messages[(int) (rows.values[offer] >>> Integer.SIZE)];
            int at = (int) rows.values[offer];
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
        steady.size = 0;
        appendRow(offer, null, steady, changing);
    }

    /** The same, but it appends the steady ones, or those of them that may be sought. */
    void appendRow(int offer, @Nullable Sought sought, LongList steady, LongList changing) {
        Wire.Reader in = row(offer);
        long steadySize = in.field(Integer.BYTES);
        long changingSize = in.field(Integer.BYTES);
        changing.size = 0;
        in.row(steadySize, sought, steady);
        if (changingSize > 0) {
            in.list(changingSize, changing);
        }
    }

    private Wire.Reader row(int offer) {
        return readers[(int) (rows.values[offer] >>> Integer.SIZE)].seek((int) rows.values[offer]);
    }

    /** Puts the values in the entries' new order. */
    private static void sort(Entries entries, LongList values) {
        int[] order = new EntrySort(entries).run();
        long[] sorted = new long[order.length];
        for (int i = 0; i < order.length; i++) {
            sorted[i] = values.values[order[i]];
        }
        values.values = sorted;
    }
}
