package dev.tercet.feed;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Peers;
import dev.tercet.model.Sections;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the ways by which a site's two tallies get their credits apart, and free of third machines. T goes by the further
 * of the two, so it then waits for no one machine.
 *
 * <p>Where the graph races, each tally is its own gateway, and reads from another twin of each duty. Elsewhere the first
 * tally is the gateway for both, so the credits cross a link only once. For other readers it has no preference.
 */
record TallyWays(ClusterState state, Peers peers, Want want) {
    boolean areApart() {
        return isForTally() && peers.racesHere(want.readingPart());
    }

    /** The nodes to try as gateways before any other, best first. */
    List<String> gateways() {
        return areApart() ? List.of(state.self()) : tallies();
    }

    /** Whether this node leaves a site's first source to the other tally. */
    boolean isSecond() {
        return tallies().indexOf(state.self()) > 0;
    }

    /** This site's replicas of the reading tally, the fitter first. The dead keep their place, so no living one's way changes. */
    private List<String> tallies() {
        return isForTally()
                ? state.record().replicas(want.readingPart()).stream()
                        .filter(node -> state.record().topology().siteOf(node) == state.site())
                        .sorted(Comparator.comparing(peers::fitness))
                        .toList()
                : List.of();
    }

    /** The credits' feed also has sections beyond the regions, with edges that are copied to other duties. */
    private boolean isForTally() {
        return want.feed().kind() == FeedId.Kind.CREDITS
                && want.tags() != Sections.ALL
                && want.readingPart().duty() < state.record().layout().duties();
    }
}
