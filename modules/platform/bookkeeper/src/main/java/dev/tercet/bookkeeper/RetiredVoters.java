package dev.tercet.bookkeeper;

import dev.tercet.model.Json;
import dev.tercet.platform.Registry;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.zookeeper.server.DataTree;

/**
 * The registry's document that says which voters count for nothing, because their sites are retired. They keep their
 * seats, so a quorum is as large as ever. The leader keeps it in step with the cluster's record.
 *
 * @param ignored no leader that has this document counts their acknowledgements
 * @param settled those of them without which a write has been committed since, so that all earlier writes are on a
 *     quorum of the others too. {@link ColdStart} need not hear from them.
 */
record RetiredVoters(List<Long> ignored, List<Long> settled) {
    static final String KEY = "retired-voters";

    private static final RetiredVoters NONE = new RetiredVoters(List.of(), List.of());

    static RetiredVoters in(DataTree tree) {
        return of(ZooRegistry.in(tree, KEY));
    }

    static RetiredVoters of(Registry.Document document) {
        return document.version() == Registry.ABSENT ? NONE : Json.read(document.bytes(), RetiredVoters.class);
    }

    static List<Integer> retiredSitesIn(Registry.Document clusterRecord) {
        record Head(List<Integer> retired) {}
        return clusterRecord.version() == Registry.ABSENT
                ? List.of()
                : Json.read(clusterRecord.bytes(), Head.class).retired;
    }

    /**
     * The next step, if there is one. The leader must have a write committed between seeing this and storing that.
     *
     * @param canDoWithout whether the leader has a quorum without these voters now
     */
    Optional<RetiredVoters> towards(List<Long> retired, Predicate<List<Long>> canDoWithout) {
        if (ignored.equals(retired)) {
            return Optional.of(new RetiredVoters(retired, retired)).filter(next -> !next.equals(this));
        }
        return Optional.of(new RetiredVoters(
                        retired, settled.stream().filter(retired::contains).toList()))
                .filter(_ -> canDoWithout.test(retired));
    }
}
