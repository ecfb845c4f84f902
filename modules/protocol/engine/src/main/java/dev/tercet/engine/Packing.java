package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Rules;
import dev.tercet.cluster.Schedule;
import dev.tercet.cluster.Territory;
import dev.tercet.ingest.Lanes;
import dev.tercet.model.Assignment;
import dev.tercet.model.Prefixes;
import dev.tercet.model.Regrouping;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes sure that every record reaches the duties that need it while a prefix moves. A lane stamps batches without
 * knowing their epoch's rules, so it files records under the new classes too from before the first rules that need
 * them, and under the old ones until T has passed the last.
 */
record Packing(ClusterState state, Lanes lanes) {
    /** The next version of the record, if the lanes should pack by other prefixes than they do. */
    Optional<ClusterRecord> revised(ClusterRecord record) {
        Territory territory = record.territory();
        Prefixes founding = Prefixes.of(record.topology());
        Assignment newest = record.newestRules().assignment();
        int atWatermark = state.progress()
                .schedule()
                .numberAt(state.progress().watermark())
                .orElse(0);
        List<Prefixes> stillUsed = record.rules().stream()
                .filter(rules -> rules.number() >= atWatermark)
                .map(Rules::assignment)
                .flatMap(assignment -> takenBy(assignment, founding))
                .toList();
        // This node's T may be old, so what the lanes have given up is not asked for again.
        List<Prefixes> wanted = Stream.concat(
                        territory.packing().stream().filter(stillUsed::contains),
                        newest.fulfils(record.layout().plan()) ? Stream.of(territory.prefixes()) : Stream.empty())
                .distinct()
                .toList();
        return Set.copyOf(wanted).equals(Set.copyOf(territory.packing()))
                ? Optional.empty()
                : Optional.of(record.with(territory.withPacking(wanted)));
    }

    /** Whether all batches beyond the horizon are packed as the record says. Fails unless every lane replies. */
    boolean holdsBeyond(ClusterRecord record, Schedule schedule) {
        return lanes.packsAnewAfter(record) <= schedule.horizon();
    }

    private static Stream<Prefixes> takenBy(Assignment assignment, Prefixes founding) {
        return Stream.concat(
                Stream.of(assignment.prefixesOr(founding)),
                Stream.ofNullable(assignment.regrouping())
                        .filter(Regrouping::takesRecords)
                        .map(Regrouping::other));
    }
}
