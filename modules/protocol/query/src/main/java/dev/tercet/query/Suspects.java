package dev.tercet.query;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.tally.Counts;
import dev.tercet.tally.Rank;
import dev.tercet.tally.TallyCalls;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Picks the subscribers among whom rings are looked for. Each tally supplies two lists: those who closed the most
 * triangles, and those whose contacts became most densely linked. The second list is needed because the neighbours of
 * hubs can fill the first. Like {@link DutyTallies}, it crosses the WAN once for each duty.
 */
final class Suspects {
    private static final int MOST_CLOSED_PER_DUTY = 4_000;
    private static final int MOST_CLOSED = 5_000;
    private static final int DENSEST_PER_DUTY = 800;
    private static final int DENSEST = 1_000;
    private static final int MAX_CONTACTS = 4_096;

    /** @param restart as in its {@link Rank} */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Suspect(long number, long contacts, double score, long restart) {}

    record Ask(int duty, long epoch, long length) {}

    record Candidates(List<Suspect> mostClosed, List<Suspect> densest) {}

    static final Rpc<Ask, Candidates> RPC = new Rpc<>("duty.suspects", Ask.class, Candidates.class);

    private final ClusterState state;
    private final TallyClient tallies;
    private final FanOut fanOut;

    Suspects(Platform platform, Membership membership, TallyClient tallies) {
        this.state = membership.state();
        this.tallies = tallies;
        this.fanOut = new FanOut(platform);
        membership
                .network()
                .serve(
                        RPC,
                        ask -> best(fanOut.each(
                                state.record().layout().partsOf(ask.duty), part -> candidatesOf(part, ask))));
    }

    /** For the window of this many epochs, in the order of their numbers. */
    List<Suspect> at(long epoch, long length) {
        List<Integer> duties =
                IntStream.range(0, state.record().layout().duties()).boxed().toList();
        Candidates all = best(fanOut.each(
                duties, duty -> tallies.rank(new Part(duty, 0), only(epoch), RPC, new Ask(duty, epoch, length))));
        SortedMap<Long, Suspect> byNumber = new TreeMap<>();
        Stream.concat(all.mostClosed.stream(), all.densest.stream())
                .forEach(suspect -> byNumber.put(suspect.number, suspect));
        return List.copyOf(byNumber.values());
    }

    private static Candidates best(List<Candidates> candidates) {
        return new Candidates(
                best(candidates, Candidates::mostClosed, MOST_CLOSED), best(candidates, Candidates::densest, DENSEST));
    }

    private static List<Suspect> best(
            List<Candidates> candidates, Function<Candidates, List<Suspect>> sort, int limit) {
        return candidates.stream()
                .flatMap(sort.andThen(List::stream))
                .sorted(Comparator.comparingDouble(Suspect::score).reversed().thenComparingLong(Suspect::number))
                .limit(limit)
                .toList();
    }

    private Candidates candidatesOf(Part part, Ask ask) {
        int parts = state.record().layout().parts();
        TallyCalls.Epochs at = only(ask.epoch);
        List<Rank> top = tallies.surges(part, at, ask.length, Math.ceilDiv(MOST_CLOSED_PER_DUTY, parts))
                .getFirst();
        List<Rank> densest = tallies.densest(part, at, ask.length, Math.ceilDiv(DENSEST_PER_DUTY, parts));
        // Random variation grows with the square root of the contacts. Dividing by all would hide busier members.
        List<Suspect> mostClosed = lookUp(part, at, top).stream()
                .map(suspect -> new Suspect(
                        suspect.number, suspect.contacts, suspect.score / Math.sqrt(suspect.contacts), suspect.restart))
                .toList();
        return new Candidates(mostClosed, lookUp(part, at, densest));
    }

    /** Leaves out hubs, and those whose edges have all departed since they closed their triangles. */
    private List<Suspect> lookUp(Part part, TallyCalls.Epochs at, List<Rank> ranks) {
        if (ranks.isEmpty()) {
            return List.of();
        }
        List<Counts> counts = tallies.subscribers(
                        part, at, ranks.stream().map(Rank::subscriber).toList(), false)
                .getFirst();
        return IntStream.range(0, ranks.size())
                .mapToObj(i -> new Suspect(
                        ranks.get(i).subscriber(),
                        counts.get(i).edges(),
                        ranks.get(i).closed(),
                        ranks.get(i).restart()))
                .filter(suspect -> suspect.contacts > 0 && suspect.contacts <= MAX_CONTACTS)
                .toList();
    }

    private static TallyCalls.Epochs only(long epoch) {
        return TallyCalls.Epochs.all(List.of(epoch));
    }
}
