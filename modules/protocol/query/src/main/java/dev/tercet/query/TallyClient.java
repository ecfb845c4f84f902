package dev.tercet.query;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Hedge;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Nearest;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.TallyReport;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.QueryTuning;
import dev.tercet.tally.Counts;
import dev.tercet.tally.Rank;
import dev.tercet.tally.TallyCalls;
import dev.tercet.tally.TallyCalls.Epochs;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends one query to the nearest tally that has reached the epoch. Each reply has an item for each epoch, as
 * {@link Epochs} says.
 */
final class TallyClient {
    private final ClusterState state;
    private final Peers peers;
    private final Hedge hedge;
    private final Nearest nearest;
    private final long behindMillis;
    private final Hedge.Patience withLookups;
    private final Hedge.Patience withSurges;
    private final Hedge.Patience withScans;

    TallyClient(Platform platform, Membership membership) {
        QueryTuning tuning = platform.tuning().query();
        this.state = membership.state();
        this.peers = membership.peers();
        this.hedge = new Hedge(platform, membership);
        this.nearest = new Nearest(platform, membership);
        this.behindMillis = tuning.replicaBehindMillis;
        this.withLookups = new Hedge.Patience(tuning.hedgeDelayMillis, tuning.lookupTimeoutMillis);
        this.withSurges = new Hedge.Patience(tuning.hedgeDelayMillis, tuning.surgesTimeoutMillis);
        this.withScans = new Hedge.Patience(tuning.graphSlowMillis, tuning.graphTimeoutMillis);
    }

    /** Every tally knows the whole graph's recent counts, and the first of each duty knows all of them. */
    List<Counts> global(Epochs epochs) {
        List<Part> keepers = IntStream.range(0, state.record().layout().duties())
                .mapToObj(duty -> new Part(duty, 0))
                .toList();
        List<Hedge.Target> targets = Stream.concat(
                        ownTally(epochs).stream(), nearest.tallies(keepers, epochs.lastRequired()).stream())
                .distinct()
                .toList();
        return hedge.call(targets, TallyCalls.GLOBAL, part -> new TallyCalls.AskGlobal(part, epochs), withLookups)
                .byEpoch();
    }

    List<List<Counts>> subscribers(Part part, Epochs epochs, List<Long> numbers, boolean gross) {
        var ask = new TallyCalls.AskSubscribers(part, epochs, numbers, gross);
        return lookUp(part, epochs, TallyCalls.SUBSCRIBERS, ask).byEpoch();
    }

    List<List<Rank>> surges(Part part, Epochs epochs, long length, int limit) {
        var ask = new TallyCalls.AskSurges(part, epochs, length, limit, false);
        return rank(part, epochs, TallyCalls.SURGES, ask).byEpoch();
    }

    /** The subscribers whose contacts became most densely linked in the window. Each rank holds a score, not a count. */
    List<Rank> densest(Part part, Epochs epoch, long length, int limit) {
        var ask = new TallyCalls.AskSurges(part, epoch, length, limit, true);
        return rank(part, epoch, TallyCalls.SURGES, ask).byEpoch().getFirst();
    }

    TallyCalls.Scanned scan(TallyCalls.AskScan ask) {
        return hedge.call(nearest.tallies(List.of(ask.part()), ask.epoch()), TallyCalls.SCAN, _ -> ask, withScans);
    }

    TallyCalls.Scanned days(TallyCalls.AskScan ask) {
        return hedge.call(nearest.tallies(List.of(ask.part()), ask.epoch()), TallyCalls.DAYS, _ -> ask, withScans);
    }

    TallyCalls.Scanned changes(TallyCalls.AskChanges ask) {
        List<Hedge.Target> targets =
                nearest.tallies(List.of(ask.scan().part()), ask.scan().epoch());
        return hedge.call(targets, TallyCalls.CHANGES, _ -> ask, withScans);
    }

    /** A quick call to a node that has this tally. */
    <Q, R> R lookUp(Part part, Epochs epochs, Rpc<Q, R> rpc, Q ask) {
        try {
            return hedge.call(nearest.tallies(List.of(part), epochs.lastRequired()), rpc, _ -> ask, withLookups);
        } catch (TercetException e) {
            if (e.code() == ErrorCode.HISTORY_GONE && isInHistory(epochs)) {
                throw new TercetException(ErrorCode.NOT_READY, "no replica in reach has the counts of that moment");
            }
            throw e;
        }
    }

    /** The same for a call that may have to build a surge window. */
    <Q, R> R rank(Part part, Epochs epochs, Rpc<Q, R> rpc, Q ask) {
        return hedge.call(nearest.tallies(List.of(part), epochs.lastRequired()), rpc, _ -> ask, withSurges);
    }

    private boolean isInHistory(Epochs epochs) {
        return epochs.ascending().getFirst()
                >= state.progress().watermark() - state.record().historyEpochs();
    }

    private Optional<Hedge.Target> ownTally(Epochs epochs) {
        ClusterRecord record = state.record();
        if (!isInHistory(epochs)) {
            return Optional.empty();
        }
        return peers.report(state.self()).stream()
                .flatMap(report -> report.tallies().stream())
                .filter(tally -> !tally.follows() || tally.applied() >= epochs.lastRequired())
                .max(Comparator.comparingLong(TallyReport::applied))
                .filter(tally -> tally.applied() >= epochs.lastRequired() - record.epochs(behindMillis))
                .map(tally -> new Hedge.Target(state.self(), state.site(), tally.part()));
    }
}
