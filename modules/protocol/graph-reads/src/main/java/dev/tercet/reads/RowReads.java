package dev.tercet.reads;

import dev.tercet.graph.Changes;
import dev.tercet.graph.Excerpt;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Shard;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The excerpts that answer one {@link RowQuestion} at one part. */
final class RowReads {
    /** A row gets one part in this many of the entries that are left, so a few long rows leave some for the others. */
    private static final int SHARES = 8;

    private final Grouping grouping;
    private final int group;
    private final RowQuestion question;
    private final long since;
    private final long epoch;
    private final List<Visit> rows = new ArrayList<>();
    private final long mostEntries;
    private long entriesLeft;
    private @Nullable Visit hubs;

    /** @param mostEntries rows are cut short to stay near this. A question with candidates fails with TOO_COSTLY instead */
    RowReads(Grouping grouping, int group, RowQuestion question, long since, long epoch, long mostEntries) {
        this.mostEntries = mostEntries;
        this.entriesLeft = mostEntries;
        this.grouping = grouping;
        this.group = group;
        this.question = question;
        this.since = since;
        this.epoch = epoch;
    }

    /** Takes the rows of the next range of subscribers, and with the first of them the list of hubs. */
    List<Visit> take(IntFunction<Shard> shards, List<Changes> staged, int from, int to) {
        for (int i = from; i < to; i++) {
            Excerpt.Place after = placeOf(i);
            Excerpt.want(shards.apply(shardOf(i)), after.key(), after.neighbour());
        }
        for (int i = from; i < to; i++) {
            Shard shard = shards.apply(shardOf(i));
            Excerpt excerpt = question.candidates().isEmpty() ? stretch(shard, i) : among(shard, i);
            rows.add(new Visit(shardOf(i), excerpt, since, epoch, false));
            if (question.withDates()) {
                rows.getLast().takeValues(shard, staged);
            }
        }
        List<Visit> taken = new ArrayList<>(rows.subList(from, to));
        if (hubs == null) {
            int shard = grouping.shardOf(Excerpt.HUBS, group);
            Excerpt.Place start = new Excerpt.Place(grouping.sharding().key(Excerpt.HUBS), 0);
            Excerpt list = Excerpt.ofRow(shards.apply(shard), start, Integer.MAX_VALUE);
            hubs = new Visit(shard, list, since, epoch, true);
            taken.add(hubs);
        }
        return taken;
    }

    private Excerpt stretch(Shard shard, int index) {
        int rows = question.numbers().length;
        long share = entriesLeft / Math.min(SHARES, rows - index);
        Excerpt excerpt = Excerpt.ofRow(shard, placeOf(index), Math.clamp(share, 1, question.limit()));
        // A row that is short now may have been long at the epoch.
        excerpt.limitChanges(Math.clamp(mostEntries / rows, 1, question.limit()));
        entriesLeft -= excerpt.size();
        return excerpt;
    }

    private Excerpt among(Shard shard, int index) {
        Excerpt excerpt = Excerpt.among(shard, placeOf(index), question.candidatesOf(index));
        entriesLeft -= excerpt.size();
        if (entriesLeft < 0) {
            throw tooDense();
        }
        return excerpt;
    }

    static TercetException tooDense() {
        return new TercetException(
                ErrorCode.TOO_COSTLY, "these numbers are too densely linked to be searched in this node's heap");
    }

    /** An edge's arrival is logged where its entry lay then, so a former hub's dates are spread over all parts too. */
    RowQuestion.Reply reply() {
        Row list = Objects.requireNonNull(hubs).row();
        Set<Long> turned = list.arrivalByNeighbour().keySet();
        long[] numbers = question.numbers();
        return new RowQuestion.Reply(
                rows.stream().map(Visit::row).toList(),
                IntStream.range(0, numbers.length)
                        .filter(i ->
                                Arrays.binarySearch(list.neighbours(), numbers[i]) >= 0 || turned.contains(numbers[i]))
                        .toArray());
    }

    private int shardOf(int index) {
        return grouping.shardOf(question.numbers()[index], group);
    }

    private Excerpt.Place placeOf(int index) {
        return new Excerpt.Place(grouping.sharding().key(question.numbers()[index]), question.afters()[index]);
    }
}
