package dev.tercet.graph;

import dev.tercet.model.Edges;
import java.util.List;

/**
 * Gives each group an equal, contiguous range of the shards. Its limits decide which group credits a triangle and which
 * rows are sliced, so all replicas must agree on them.
 *
 * @param longRow a row of greater weight is not shipped unasked
 * @param hubRow a subscriber with more neighbours becomes a hub, and stays one down to about a quarter as many
 * @param roundBytes how much one group ships, and so receives, in a round, give or take a row from each sender
 */
public record Grouping(Sharding sharding, int groups, int longRow, int hubRow, int roundBytes) {
    /** About one page. Up to here, shipping a row costs less than reading it again in a later round. */
    public static final int USUAL_LONG_ROW = 1024;
    /** Shipping a shorter row takes well under a millisecond. */
    public static final int USUAL_HUB_ROW = 1 << 16;
    /** The rows of about 10,000 new edges at degree 200. */
    public static final int USUAL_ROUND_BYTES = 8 << 20;

    /** Large rounds are at most this many times the usual ones. */
    private static final int MOST_ROUND_FACTOR = 4;

    /** One node may lead all of a small team's groups, so their large rounds together are no more than this many usual ones. */
    private static final int TEAM_ROUNDS = 8;

    /** A power of two. */
    private static final int MAX_STRANDS = 8;
    /** A strand is worth its cost once it has a record for this many of a round's bytes: usually 4,096 records. */
    private static final int ROUND_BYTES_A_STRAND_RECORD = 2 << 10;

    /** An edge that comes or goes costs a pass as much as this many records that are only looked up. */
    private static final int RECORDS_A_CHANGE = 16;

    public Grouping {
        if (groups < 1 || sharding.shards() % groups != 0) {
            throw new IllegalArgumentException(
                    groups + " groups cannot share " + sharding.shards() + " shards equally");
        }
    }

    public static Grouping ofParts(Sharding sharding, int parts) {
        return new Grouping(sharding, parts, USUAL_LONG_ROW, USUAL_HUB_ROW, USUAL_ROUND_BYTES);
    }

    /** Splits records among the groups of their smaller numbers. */
    public List<Edges> deal(Edges records) {
        Edges[] dealt = new Edges[groups];
        for (int group = 0; group < groups; group++) {
            dealt[group] = new Edges(records.size() / groups * 9 / 8);
        }
        for (int i = 0; i < records.size(); i++) {
            dealt[groupOf(records.first(i))].add(records.first(i), records.second(i));
        }
        return List.of(dealt);
    }

    /** The subscriber's own group, which has its whole row unless it is a hub. */
    public int groupOf(long number) {
        return groupOfKey(sharding.key(number));
    }

    /** The shard in which a group has the subscriber's row, or its slice of that row. */
    public int shardOf(long number, int group) {
        return group * shardsPerGroup() + sharding.shardOfNumber(number) % shardsPerGroup();
    }

    /** How many credits a pass collects before it packs them. They then fill as many bytes as a round. */
    public int looseCredits() {
        return Math.ceilDiv(roundBytes, Long.BYTES);
    }

    /** A group with more records than this, which is usually 131,072, takes its half-epoch in several passes if heaps are small. */
    public int passRecords() {
        return Math.ceilDiv(roundBytes, 8 * Long.BYTES);
    }

    /** In place of {@link #roundBytes}, where heaps are large. Each round reads the long rows again, so fewer cost less. */
    int largeRoundBytes() {
        return (int)
                Math.min(Integer.MAX_VALUE, (long) roundBytes * Math.clamp(TEAM_ROUNDS / groups, 1, MOST_ROUND_FACTOR));
    }

    /** A row that may be longer is read in pieces of this many neighbours. */
    int piece() {
        return Math.clamp(hubRow, 1, USUAL_HUB_ROW);
    }

    public int shardsPerGroup() {
        return sharding.shards() / groups;
    }

    /** A power of two. */
    public int mostStrands() {
        return Math.min(MAX_STRANDS, Integer.highestOneBit(shardsPerGroup()));
    }

    /** Into how many {@link Strand}s a pass is split. That shapes its messages, so it must not depend on the machine. */
    int strandsFor(long records) {
        long worthIt = records / Math.max(2, roundBytes / ROUND_BYTES_A_STRAND_RECORD);
        return Integer.highestOneBit(Math.clamp(worthIt, 1, mostStrands()));
    }

    /** The same for a pass whose records are already known to change the graph. */
    int strandsForChanges(int edges) {
        return strandsFor(RECORDS_A_CHANGE * (long) edges);
    }

    /** Which of so many equal ranges of its group's shards has this one. A range is two of those of twice as many. */
    public int strandOf(int shard, int strands) {
        return shard % shardsPerGroup() * strands / shardsPerGroup();
    }

    int groupOfKey(long key) {
        return (int) (key * groups >>> Sharding.KEY_BITS);
    }
}
