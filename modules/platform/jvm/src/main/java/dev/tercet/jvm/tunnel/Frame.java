package dev.tercet.jvm.tunnel;

import java.util.UUID;

/** What travels on a stripe, which is one of a tunnel's TCP connections. {@link FrameCodec} has the byte layout. */
sealed interface Frame {
    int MAX_STRIPES = 64;

    /** A few packets, so that a fresh connection may send a whole frame at once. */
    int MAX_PAYLOAD_BYTES = 8 << 10;

    /** How far a sender may run ahead of the receiving program: 16 MiB, or 500 Mbit/s at a round trip of 250 ms. */
    int WINDOW_FRAMES = 2048;

    /**
     * The first frame on a stripe, from the end that dialled. Stripe 0 opens the tunnel, and the others join it.
     *
     * @param port where the tunnel leads to on the receiving node
     */
    record Hello(UUID tunnel, int stripe, int port, String site) implements Frame {}

    /** A piece of the stream. Pieces are numbered from 0, and the same piece may arrive on several stripes. */
    record Data(long number, byte[] payload) implements Frame {}

    /**
     * The receiver's whole state, so that any acknowledgement makes up for earlier ones that are late.
     *
     * @param consumed how many pieces the receiving program has taken
     * @param stripesWanted how many stripes this end would like to send on, since only the other may be able to dial
     * @param received how many data frames have arrived on each stripe
     */
    record Ack(long consumed, int stripesWanted, int[] received) implements Frame {}
}
