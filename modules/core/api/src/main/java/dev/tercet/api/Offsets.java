package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tercet.model.Edges;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far the groups that read one topic have got, as the cluster's lanes have saved it. A batch can move the offsets of
 * some partitions, and is saved only if they are still where its sender found them. So no message is saved twice,
 * however late it is sent again. An offset is a short text that only its group need understand.
 *
 * @param site that of the node which was asked. It has answered for all its lanes
 * @param lanes two partitions can share a batch only if their numbers are equal modulo this
 * @param unheard the sites that could not be asked, and may have more offsets
 */
public record Offsets(String site, int lanes, List<Entry> offsets, List<String> unheard) {
    public static final int FORMAT = 11;
    public static final int MAX_MOVES = 1_000;
    public static final int MAX_LENGTH = 128;

    /** Dates are kept by the minute for up to four days, and by the day for three months. */
    public static final int MAX_RUNS = 10_000;

    /** @param stamp that of the batch which moved it there */
    public record Entry(String site, String group, int partition, String offset, long stamp) {}

    /** @param from null if the site has no offset of this group in the partition */
    public record Move(int partition, @Nullable String from, String to) {}

    public record Advance(String topic, String group, List<Move> moves) {
        @JsonIgnore
        public boolean isValid() {
            return isShort(topic)
                    && isShort(group)
                    && moves != null
                    && !moves.isEmpty()
                    && moves.size() <= MAX_MOVES
                    && moves.stream()
                            .allMatch(move -> move != null
                                    && move.partition >= 0
                                    && isShort(move.to)
                                    && (move.from == null || isShort(move.from))
                                    && !move.to.equals(move.from))
                    && moves.stream().map(Move::partition).distinct().count() == moves.size();
        }

        private static boolean isShort(@Nullable String text) {
            return text != null && !text.isEmpty() && text.length() <= MAX_LENGTH;
        }
    }

    /** So many of a batch's records, next in their order, have this in place of the batch's own {@code called_at}. */
    public record Run(int records, long calledAt) {}

    /**
     * The line of JSON before the records of a batch that moves offsets, or that has several dates. Messages that follow
     * each other may have calls of many minutes, and must be saved together, so a batch can do both.
     *
     * @param advance null if it moves none
     * @param runs records after the last of them have the batch's own date
     */
    public record Head(@Nullable Advance advance, List<Run> runs) {
        public Head {
            runs = Objects.requireNonNullElse(runs, List.of());
        }

        /** The records by the time of their calls. */
        public SortedMap<Long, Edges> byTime(Edges records, long otherwise) {
            SortedMap<Long, Edges> byTime = new TreeMap<>();
            int next = 0;
            for (int run = 0; next < records.size(); run++) {
                boolean isDated = run < runs.size();
                Edges same = byTime.computeIfAbsent(isDated ? runs.get(run).calledAt : otherwise, _ -> new Edges(0));
                for (int end = isDated ? next + runs.get(run).records : records.size(); next < end; next++) {
                    same.add(records.first(next), records.second(next));
                }
            }
            return byTime;
        }
    }
}
