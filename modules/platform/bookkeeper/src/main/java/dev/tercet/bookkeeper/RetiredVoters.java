package dev.tercet.bookkeeper;

import dev.tercet.model.Json;
import dev.tercet.platform.Registry;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;

/**
 * The registry's document that says which voters count for nothing, because their sites are retired. The leader
 * keeps it in step with the cluster's record.
 *
 * @param ignored no leader that has this document counts their acknowledgements
 * @param settled those beside which every write is on a majority of the others, so that {@link ColdStart} need not
 *     hear from them
 * @param vacant those of the settled ones whose seats are gone. A quorum is a majority of the other seats. Formats before
 *     8 have none.
 */
record RetiredVoters(List<Long> ignored, List<Long> settled, List<Long> vacant) {
    static final String KEY = "retired-voters";

    static final RetiredVoters NONE = new RetiredVoters(List.of(), List.of(), List.of());

    RetiredVoters {
        vacant = Objects.requireNonNullElse(vacant, List.of());
    }

    static RetiredVoters gone(List<Long> voters) {
        return new RetiredVoters(voters, voters, voters);
    }

    static RetiredVoters in(DataTree tree) {
        return of(ZooRegistry.in(tree, KEY));
    }

    static RetiredVoters of(Registry.Document document) {
        return document.version() == Registry.ABSENT ? NONE : Json.read(document.bytes(), RetiredVoters.class);
    }

    /** A site that has been restored is among them until one of its nodes has joined. */
    static List<Integer> retiredSitesIn(Registry.Document clusterRecord) {
        record Pending(@Nullable List<Integer> invited) {}
        record Head(List<Integer> retired, @Nullable Pending pending) {}
        if (clusterRecord.version() == Registry.ABSENT) {
            return List.of();
        }
        Head head = Json.read(clusterRecord.bytes(), Head.class);
        return head.pending == null || head.pending.invited == null
                ? head.retired
                : Stream.concat(head.retired.stream(), head.pending.invited.stream())
                        .toList();
    }

    /** Whether these voters are a quorum of the given number. */
    boolean isQuorum(int voters, Set<Long> present) {
        return present.stream().filter(voter -> !ignored.contains(voter)).count() > (voters - vacant.size()) / 2;
    }

    /**
     * The next step, if there is one. The leader must have a write committed between seeing this and storing that. A step
     * adds or takes away one seat at most, so each quorum before it shares a voter with each quorum after it.
     *
     * @param present the voters that are in step with the leader
     */
    Optional<RetiredVoters> towards(int voters, List<Long> retired, Set<Long> present) {
        // A seat that returned without its voter would only make the quorum harder to reach.
        List<Long> without = Stream.concat(retired.stream(), vacant.stream().filter(voter -> !present.contains(voter)))
                .distinct()
                .sorted()
                .toList();
        return stepFromEvenSeats(voters, without, present)
                .or(() -> Optional.of(stepTowards(voters, without))
                        .filter(next -> !next.equals(this) && next.works(voters, present)));
    }

    /** A start needs as many voters as ever. */
    private boolean works(int voters, Set<Long> present) {
        return isQuorum(voters, present) && voters - ignored.size() > voters / 2;
    }

    /**
     * A majority of an even number of seats always includes a majority of all but one. So that one is settled while it still
     * counts, and loses its vote only together with its seat. Neither step makes a quorum harder to reach.
     */
    private Optional<RetiredVoters> stepFromEvenSeats(int voters, List<Long> retired, Set<Long> present) {
        if ((voters - vacant.size()) % 2 == 1 || !vacant.containsAll(ignored) || !retired.containsAll(settled)) {
            return Optional.empty();
        }
        List<Long> gone = withOneMoreSeatOf(retired).stream().sorted().toList();
        if (gone.size() == vacant.size()
                || !gone.containsAll(settled)
                || !new RetiredVoters(retired, settled, vacant).works(voters, present)) {
            return Optional.empty();
        }
        return Optional.of(settled.containsAll(gone) ? gone(gone) : new RetiredVoters(ignored, gone, vacant));
    }

    private List<Long> withOneMoreSeatOf(List<Long> retired) {
        Stream<Long> oneMore =
                only(retired, voter -> !vacant.contains(voter)).stream().limit(1);
        return Stream.concat(vacant.stream(), oneMore).toList();
    }

    private RetiredVoters stepTowards(int voters, List<Long> retired) {
        if (!ignored.containsAll(settled)) {
            return new RetiredVoters(ignored, only(settled, ignored::contains), vacant);
        }
        List<Long> restored = only(vacant, voter -> !retired.contains(voter));
        if (!restored.isEmpty()) {
            Predicate<Long> others = voter -> !voter.equals(restored.getFirst());
            // If the quorum grows, a start must allow for the smaller one until the larger has committed a write.
            boolean grows = (voters - vacant.size()) % 2 == 1;
            return new RetiredVoters(
                    only(ignored, others), grows ? settled : only(settled, others), only(vacant, others));
        }
        if (!ignored.equals(retired)) {
            return new RetiredVoters(retired, only(settled, retired::contains), vacant);
        }
        return new RetiredVoters(retired, retired, withOneMoreSeatOf(retired));
    }

    RetiredVoters without(List<Long> restored) {
        Predicate<Long> others = voter -> !restored.contains(voter);
        return new RetiredVoters(only(ignored, others), only(settled, others), only(vacant, others));
    }

    RetiredVoters withAllSeats() {
        return new RetiredVoters(ignored, settled, List.of());
    }

    private static List<Long> only(List<Long> voters, Predicate<Long> test) {
        return voters.stream().filter(test).toList();
    }
}
