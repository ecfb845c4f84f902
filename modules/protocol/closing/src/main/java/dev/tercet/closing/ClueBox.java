package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.graph.Clue;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Holds the strongest {@link Clue}s of one node's leaders until the scans for rings have passed them. They are only in
 * memory. A ring gives several, at both sites of a duty, and quick ones also show in the tallies.
 */
public final class ClueBox {
    /** The scans have passed {@code after}, so nobody will want those up to there again. */
    public record Ask(long after, long through, int limit) {}

    public record Found(List<Clue> clues) {}

    public static final Rpc<Ask, Found> RPC = new Rpc<>("graph.clues", Ask.class, Found.class);
    public static final Rpc<Ask, Found> SLOW_RPC = new Rpc<>("graph.slow-clues", Ask.class, Found.class);

    /** Twice as many take under 1 MB. */
    private static final int KEPT = 4_096;

    /** A settled graph needs a look for one record in fifty. This bounds the cost where most records are new. */
    private static final int RECORDS_PER_LOOK = 32;

    private static final int LOOKS_PER_EPOCH = 128;

    /** Looks are saved up for the next large file. These take a fraction of a second. */
    private static final int MOST_LOOKS = 200_000;

    private final Scheduler scheduler;
    private final ClusterState state;
    private final Held quick = new Held();
    private final Held slow = new Held();

    private int looks = MOST_LOOKS;

    ClueBox(Scheduler scheduler, ClusterState state) {
        this.scheduler = scheduler;
        this.state = state;
    }

    /** For an epoch of one part. */
    void earn(long records) {
        looks = (int) Math.min(MOST_LOOKS, looks + LOOKS_PER_EPOCH + records / RECORDS_PER_LOOK);
    }

    /** At how many edges a pass may look. Parts that compute at the same time may overdraw that, and then pay it back. */
    int looks() {
        return Math.clamp(looks, 0, MOST_LOOKS / 8);
    }

    void add(List<Clue> clues, int looksTaken) {
        looks -= looksTaken;
        quick.add(clues.stream().filter(clue -> !clue.isSlow()));
        slow.add(clues.stream().filter(Clue::isSlow));
    }

    void serve(Network network) {
        network.serve(RPC, quick::take);
        network.serve(SLOW_RPC, slow::take);
    }

    private final class Held {
        private List<Clue> held = new ArrayList<>();
        /** Until the next scan makes room, a clue that is no stronger would only be dropped. */
        private float floor;

        void add(Stream<Clue> clues) {
            clues.filter(clue -> clue.strength() > floor).forEach(held::add);
            if (held.size() > 2 * KEPT) {
                List<Clue> all = held;
                held = new ArrayList<>();
                long oldest = state.progress().watermark() - state.record().historyEpochs();
                List<Clue> kept = strongest(all, new Ask(oldest, Long.MAX_VALUE, KEPT));
                held.addAll(kept);
                floor = kept.size() == KEPT ? kept.getLast().strength() : 0;
            }
        }

        Found take(Ask ask) {
            floor = 0;
            held.removeIf(clue -> clue.epoch() <= ask.after);
            return new Found(held.isEmpty() ? List.of() : strongest(List.copyOf(held), ask));
        }
    }

    private List<Clue> strongest(List<Clue> clues, Ask ask) {
        return scheduler.offload(() -> Clue.strongest(
                clues.stream().filter(clue -> clue.epoch() > ask.after && clue.epoch() <= ask.through), ask.limit));
    }
}
