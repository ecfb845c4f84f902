package dev.tercet.jvm.tunnel;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The receiving half of one direction of a tunnel. It puts the pieces back in order, and drops duplicates. */
final class Receiver {
    private final Consumer<byte[]> program;
    private final Map<Long, byte[]> early = new HashMap<>();
    private int[] received = new int[0];
    private long delivered;
    private long consumed;

    /** @param program gets each piece once, in order, and calls {@link #consumed} when it is rid of it */
    Receiver(Consumer<byte[]> program) {
        this.program = program;
    }

    void receive(int stripe, Frame.Data data) {
        if (data.number() >= consumed + Frame.WINDOW_FRAMES) {
            throw new IllegalStateException("piece " + data.number() + " is beyond the window");
        }
        if (stripe >= received.length) {
            received = Arrays.copyOf(received, stripe + 1);
        }
        received[stripe]++;
        if (data.number() >= delivered) {
            early.put(data.number(), data.payload());
        }
        while (early.containsKey(delivered)) {
            program.accept(early.remove(delivered++));
        }
    }

    void consumed() {
        consumed++;
    }

    /** A closed tunnel's channels still refer to this until their loop has had its turn. */
    void dropEarly() {
        early.clear();
    }

    /** The pieces that take up memory: those that came early, and those that the program has yet to take. */
    int heldFrames() {
        return early.size() + (int) (delivered - consumed);
    }

    Frame.Ack ack(int stripesWanted) {
        return new Frame.Ack(consumed, stripesWanted, received.clone());
    }
}
