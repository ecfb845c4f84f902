package dev.tercet.workload;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How well the answers about rings match the planted ones, counted over all such answers. A match has exactly the
 * planted members.
 *
 * @param expected planted rings that lay wholly in an answer's window
 * @param returned groups, apart from pieces of a ring that lay only partly in the window
 */
public record RingScore(long expected, long returned, long matched, double precision, double recall) {
    private record Planted(Set<Long> members, long firstStamp, long lastStamp) {
        boolean liesIn(History.Answer answer) {
            return firstStamp > answer.since() && lastStamp <= answer.watermark();
        }
    }

    /** Null if nobody asked. */
    static @Nullable RingScore of(List<History> histories) {
        List<History.Answer> answers = histories.stream()
                .flatMap(History::answered)
                .filter(answer -> answer.kind() == History.Kind.RINGS)
                .toList();
        if (answers.isEmpty()) {
            return null;
        }
        List<Planted> planted = histories.stream()
                .collect(Collectors.groupingBy(
                        history -> history.run().spec(),
                        Collectors.flatMapping(
                                history -> history.batches().stream().filter(History.Batch::isSaved),
                                Collectors.toList())))
                .entrySet()
                .stream()
                .flatMap(entry -> planted(entry.getKey(), entry.getValue()))
                .toList();
        long expected = 0;
        long returned = 0;
        long matched = 0;
        for (History.Answer answer : answers) {
            expected += planted.stream().filter(ring -> ring.liesIn(answer)).count();
            for (Set<Long> group : requireNonNull(answer.rings()).stream()
                    .map(Set::copyOf)
                    .distinct()
                    .toList()) {
                Optional<Planted> source = planted.stream()
                        .filter(ring -> ring.members.containsAll(group))
                        .findFirst();
                if (source.isEmpty() || source.get().liesIn(answer)) {
                    returned++;
                    matched += source.filter(ring -> ring.members.equals(group)).stream()
                            .count();
                }
            }
        }
        return new RingScore(expected, returned, matched, Mix.share(matched, returned), Mix.share(matched, expected));
    }

    /** A ring whose records were not all saved never lies in a window. */
    private static Stream<Planted> planted(Spec spec, List<History.Batch> saved) {
        long firstSiteRecords = saved.stream()
                .filter(batch -> batch.site() == 0)
                .mapToLong(batch -> batch.firstRecord() + batch.records())
                .max()
                .orElse(0);
        long reached =
                (long) ((double) firstSiteRecords * spec.records() / Math.max(1, spec.partOf(0, spec.records())));
        return spec.workload().rings(0, 2 * reached).stream().map(ring -> {
            long[] from = IntStream.range(0, spec.sites().size())
                    .mapToLong(site -> spec.partOf(site, ring.fromRecord()))
                    .toArray();
            long[] until = IntStream.range(0, spec.sites().size())
                    .mapToLong(site -> spec.partOf(site, ring.untilRecord()))
                    .toArray();
            long missing = LongStream.of(until).sum() - LongStream.of(from).sum();
            LongSummaryStatistics stamps = new LongSummaryStatistics();
            for (History.Batch batch : saved) {
                long overlap = Math.min(until[batch.site()], batch.firstRecord() + batch.records())
                        - Math.max(from[batch.site()], batch.firstRecord());
                if (overlap > 0) {
                    missing -= overlap;
                    stamps.accept(batch.stamp());
                }
            }
            return new Planted(
                    Set.copyOf(ring.members()), stamps.getMin(), missing > 0 ? Long.MAX_VALUE : stamps.getMax());
        });
    }
}
