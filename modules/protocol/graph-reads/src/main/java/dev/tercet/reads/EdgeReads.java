package dev.tercet.reads;

import dev.tercet.api.Answers;
import dev.tercet.graph.Changes;
import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Shard;
import dev.tercet.model.Homes;
import dev.tercet.model.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongBiFunction;
import java.util.stream.LongStream;

/**
 * The excerpts that make one page of a part's edges. An edge is listed where its smaller end has the entry, by the duty
 * that counts it. At any one epoch that is exactly one place, even for a hub.
 */
final class EdgeReads {
    /** Half of the entries are of larger ends, and some are counted by other duties. */
    private static final int ENTRIES_PER_EDGE = 4;

    static final int MOST_ENTRIES = ENTRIES_PER_EDGE * Answers.MAX_EXPORT_ROWS;

    private record Stretch(int shard, Visit visit, Excerpt.Place through) {}

    private final Grouping grouping;
    private final Homes homes;
    private final Plan plan;
    private final GraphCalls.ScanEdges ask;
    private final long epoch;
    private final List<Stretch> stretches = new ArrayList<>();
    private int shard;
    private Excerpt.Place after;
    private long entriesLeft;

    EdgeReads(Grouping grouping, Homes homes, Plan plan, GraphCalls.ScanEdges ask, long epoch) {
        this.grouping = grouping;
        this.homes = homes;
        this.plan = plan;
        this.ask = ask;
        this.epoch = epoch;
        this.shard = ask.shard();
        this.after = new Excerpt.Place(ask.key(), ask.neighbour());
        this.entriesLeft = (long) ENTRIES_PER_EDGE * ask.limit();
    }

    void limitEntries(long most) {
        entriesLeft = Math.min(entriesLeft, most);
    }

    boolean wantsMore() {
        return entriesLeft > 0 && shard < grouping.shardsPerGroup();
    }

    Visit take(IntFunction<Shard> shards, int mostEntries) {
        int number = firstShard() + shard;
        Excerpt excerpt = Excerpt.ofRows(shards.apply(number), after, (int) Math.min(entriesLeft, mostEntries));
        Visit visit = new Visit(number, excerpt, epoch, epoch, false);
        stretches.add(new Stretch(shard, visit, excerpt.through()));
        entriesLeft -= Math.max(1, excerpt.neighbours().length);
        moveTo(shard, excerpt.through());
        return visit;
    }

    /** Whether the pages before this one have read any of the shard. */
    boolean hasReached(int number) {
        return number <= firstShard() + ask.shard();
    }

    /** Visits those of the changed entries that the pages before this one list, or would list now. */
    void forEachEarlier(Changes changes, Changes.Visitor visitor) {
        Excerpt.Place start = new Excerpt.Place(ask.key(), ask.neighbour());
        boolean wasReadWhole = changes.shard() < firstShard() + ask.shard();
        changes.forEachChange((key, neighbour, change) -> {
            if ((wasReadWhole || new Excerpt.Place(key, neighbour).compareTo(start) <= 0) && isListed(key, neighbour)) {
                visitor.change(key, neighbour, change);
            }
        });
    }

    /** @param columns give what follows the two ends in each row */
    GraphCalls.ScannedEdges reply(List<ToLongBiFunction<Visit, Excerpt.Place>> columns) {
        LongStream.Builder ends = LongStream.builder();
        int left = ask.limit();
        for (Stretch stretch : stretches) {
            Excerpt excerpt = stretch.visit.excerpt();
            List<Excerpt.Place> counted = counted(excerpt);
            List<Excerpt.Place> listed = counted.subList(0, Math.min(left, counted.size()));
            for (Excerpt.Place entry : listed) {
                ends.add(grouping.sharding().number(entry.key())).add(entry.neighbour());
                columns.forEach(column -> ends.add(column.applyAsLong(stretch.visit, entry)));
            }
            left -= listed.size();
            Excerpt.Place reached = left == 0 ? listed.getLast() : excerpt.through();
            moveTo(stretch.shard, reached);
            // Flips may have shortened the stretch, and then the next one no longer follows from it.
            if (left == 0 || !reached.equals(stretch.through)) {
                break;
            }
        }
        return new GraphCalls.ScannedEdges(
                ends.build().toArray(),
                shard < grouping.shardsPerGroup() ? new long[] {shard, after.key(), after.neighbour()} : null);
    }

    private List<Excerpt.Place> counted(Excerpt excerpt) {
        List<Excerpt.Place> counted = new ArrayList<>();
        excerpt.forEach((key, neighbour) -> {
            if (isListed(key, neighbour)) {
                counted.add(new Excerpt.Place(key, neighbour));
            }
        });
        return counted;
    }

    private boolean isListed(long key, long neighbour) {
        long number = grouping.sharding().number(key);
        return number < neighbour
                && plan.edgeCounter(homes.of(number), homes.of(neighbour))
                        == ask.part().duty();
    }

    private int firstShard() {
        return ask.part().index() * grouping.shardsPerGroup();
    }

    private void moveTo(int inShard, Excerpt.Place place) {
        boolean endsShard = place.key() == Excerpt.END;
        shard = endsShard ? inShard + 1 : inShard;
        after = endsShard ? new Excerpt.Place(0, 0) : place;
    }
}
