package dev.tercet.reads;

import dev.tercet.cluster.ClusterState;
import dev.tercet.graph.AgeExcerpt;
import dev.tercet.graph.Calendar;
import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Grouping;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Read;
import dev.tercet.store.PartStore;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Makes one page of a part's edges with their ages. These are not moved back to an epoch: each is as the replica has it
 * now, which is never earlier than it was then.
 */
final class AgeReads {
    private final Read read;
    private final ClusterState state;
    private final Grouping grouping;
    private final GraphCalls.ScanEdges ask;
    private final LongStream.Builder rows = LongStream.builder();
    private int shard;
    private Excerpt.Place after;
    private int entriesLeft;

    AgeReads(Read read, ClusterState state, Grouping grouping, GraphCalls.ScanEdges ask) {
        this.read = read;
        this.state = state;
        this.grouping = grouping;
        this.ask = ask;
        this.shard = ask.shard();
        this.after = new Excerpt.Place(ask.key(), ask.neighbour());
        this.entriesLeft = ask.limit();
    }

    boolean wantsMore() {
        return entriesLeft > 0 && shard < grouping.shardsPerGroup();
    }

    PartStore.Reading<AgeExcerpt> take(PartStore store, int mostEntries) {
        return store.read(
                shards -> new AgeExcerpt(shards.apply(shardNumber()), after, Math.min(entriesLeft, mostEntries)));
    }

    void add(PartStore.Reading<AgeExcerpt> reading) {
        if (reading.position() < ask.epoch()) {
            throw new TercetException(ErrorCode.NOT_READY, "the graph on " + state.self() + " is catching up");
        }
        long now = reading.staged().isEmpty()
                ? reading.position()
                : reading.staged().getLast().half().epoch();
        Settings settings = state.record().settings();
        Calendar calendar = state.rulesAt(now)
                .map(inForce -> new Calendar(inForce.rules().retention(), settings, grouping))
                .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, state.self() + " lacks the newest rules"));
        Plan plan = state.planAt(now);
        Homes homes = state.homes();
        Excerpt entries = reading.value().entries();
        read.offload(() -> {
            // In the middle of an epoch, an entry that has just moved here may not have its age yet.
            Set<Excerpt.Place> changing = new HashSet<>();
            reading.staged()
                    .forEach(changes -> entries.forEachIn(
                            changes, (key, neighbour) -> changing.add(new Excerpt.Place(key, neighbour))));
            reading.value().forEach(calendar, now, (key, larger, lastSeen) -> {
                long smaller = grouping.sharding().number(key);
                if (plan.edgeCounter(homes.of(smaller), homes.of(larger))
                                == ask.part().duty()
                        && !changing.contains(new Excerpt.Place(key, larger))) {
                    rows.add(smaller).add(larger).add(settings.stampOf(lastSeen));
                }
            });
        });
        entriesLeft -= Math.max(1, entries.neighbours().length);
        boolean endsShard = entries.through().key() == Excerpt.END;
        shard += endsShard ? 1 : 0;
        after = endsShard ? new Excerpt.Place(0, 0) : entries.through();
    }

    GraphCalls.ScannedAges reply() {
        return new GraphCalls.ScannedAges(
                rows.build().toArray(),
                shard < grouping.shardsPerGroup() ? new long[] {shard, after.key(), after.neighbour()} : null);
    }

    private int shardNumber() {
        return ask.part().index() * grouping.shardsPerGroup() + shard;
    }
}
