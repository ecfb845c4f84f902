package dev.tercet.jvm.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.HeapBudget;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestRoomTest {
    private static final int PEERS = 20;

    private final HeapBudget heap = new HeapBudget(512 << 20);
    private final RequestRoom room = new RequestRoom(256 << 20, heap, () -> PEERS);

    @Test
    void allOtherPeersTogetherLeaveRoomForOnesHeartbeats() {
        IntStream.range(1, PEERS).forEach(peer -> fill("node-" + peer));

        assertThat(room.new Share("node-0").tryTake(500_000)).isTrue();
    }

    @Test
    void callsGiveWayToCounting() {
        heap.take(HeapBudget.Use.COUNTING, 300 << 20);

        assertThat(fill("node-1")).isEqualTo((512 << 20) / 6);
    }

    /** With a new connection for each request. */
    private long fill(String peer) {
        long taken = 0;
        for (long bytes = 64 << 20; bytes > 0; bytes /= 2) {
            while (room.new Share(peer).tryTake(bytes)) {
                taken += bytes;
            }
        }
        return taken;
    }
}
