package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far the groups that read one topic have got, as the cluster's lanes have saved it. A batch can move the offsets of
 * some partitions, and is saved only if they are still where its sender found them. So no message is saved twice,
 * however late it is sent again. An offset is a short text that only its group need understand.
 *
 * <p>Offsets belong to the name of the token that moved them, so each name may have one for the same group and partition.
 *
 * @param site that of the node which was asked. It has answered for all its lanes
 * @param lanes two partitions can share a batch only if their numbers are equal modulo this
 * @param offsets for each site, group and partition the asker's own, or else the one from which it may begin
 * @param unheard the sites that could not be asked, and may have more offsets
 * @param asker the name of the token that has asked, or null while the cluster's format has no owners
 * @param others those of other names that are not among the offsets
 */
public record Offsets(
        String site,
        int lanes,
        List<Entry> offsets,
        List<String> unheard,
        @Nullable String asker,
        List<Entry> others) {
    public static final int FORMAT = 11;
    public static final int OWNERS_FORMAT = 12;
    public static final int MAX_MOVES = 1_000;
    public static final int MAX_LENGTH = 128;

    /** Dates are kept by the minute for up to four days, and by the day for three months. */
    public static final int MAX_RUNS = 10_000;

    public Offsets {
        others = Objects.requireNonNullElse(others, List.of());
    }

    /** Sorts all owners' entries into the asker's and the others. */
    public static Offsets seenBy(
            @Nullable String asker, String site, int lanes, List<Entry> all, List<String> unheard) {
        record Slot(String site, String group, int partition) {}
        Comparator<Entry> byClaim = Comparator.comparing((Entry entry) -> Objects.equals(entry.owner, asker))
                .thenComparing(entry -> entry.owner == null)
                .thenComparingLong(Entry::stamp);
        Map<Slot, Entry> chosen = new LinkedHashMap<>();
        List<Entry> others = new ArrayList<>();
        for (Entry entry : all) {
            chosen.merge(new Slot(entry.site, entry.group, entry.partition), entry, (one, other) -> {
                boolean isBetter = byClaim.compare(other, one) > 0;
                others.add(isBetter ? one : other);
                return isBetter ? other : one;
            });
        }
        return new Offsets(site, lanes, List.copyOf(chosen.values()), unheard, asker, others);
    }

    /** The entries of all owners. */
    public Stream<Entry> all() {
        return Stream.concat(offsets.stream(), others.stream());
    }

    /** The group's offsets that the asker's next batches at this site must begin from, by their partitions. */
    public Map<Integer, Entry> own(String group) {
        return offsets.stream()
                .filter(entry -> entry.site.equals(site) && entry.group.equals(group))
                .filter(entry -> entry.owner == null || entry.owner.equals(asker))
                .collect(Collectors.toMap(Entry::partition, entry -> entry));
    }

    /** Whether it will do for a topic, a group or an offset. Half of a surrogate pair could not be sent on. */
    public static boolean isText(@Nullable String text) {
        return text != null
                && !text.isEmpty()
                && text.length() <= MAX_LENGTH
                && text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE);
    }

    /**
     * @param stamp that of the batch which moved it there
     * @param owner null if that was in format 11
     */
    public record Entry(
            String site,
            String group,
            int partition,
            String offset,
            long stamp,
            @Nullable String owner) {}

    /** @param from null if the site has no offset of this group in the partition */
    public record Move(int partition, @Nullable String from, String to) {}

    /** @param owner the node fills it in, whatever the sender has put there */
    public record Advance(
            String topic,
            String group,
            List<Move> moves,
            @Nullable String owner) {
        public Advance(String topic, String group, List<Move> moves) {
            this(topic, group, moves, null);
        }

        @JsonIgnore
        public boolean isValid() {
            return isText(topic)
                    && isText(group)
                    && moves != null
                    && !moves.isEmpty()
                    && moves.size() <= MAX_MOVES
                    && moves.stream()
                            .allMatch(move -> move != null
                                    && move.partition >= 0
                                    && isText(move.to)
                                    && (move.from == null || isText(move.from))
                                    && !move.to.equals(move.from))
                    && moves.stream().map(Move::partition).distinct().count() == moves.size();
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

        public Head ownedBy(@Nullable String owner) {
            return advance == null
                    ? this
                    : new Head(new Advance(advance.topic, advance.group, advance.moves, owner), runs);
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
