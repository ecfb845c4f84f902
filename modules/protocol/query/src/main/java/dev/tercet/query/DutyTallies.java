package dev.tercet.query;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.tally.Counts;
import dev.tercet.tally.Rank;
import dev.tercet.tally.TallyCalls;
import dev.tercet.tally.TallyCalls.Epochs;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Asks several tallies of one duty at once. The question goes to a node that has one of them, which asks the rest within
 * its own site and merges their replies. So it crosses the WAN once, however many parts there are.
 */
final class DutyTallies {
    /** @param gross as in {@link TallyCalls.AskSubscribers} */
    record AskSubscribers(
            Epochs epochs,
            List<Long> numbers,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean gross) {
        AskSubscribers(Epochs epochs, List<Long> numbers) {
            this(epochs, numbers, false);
        }
    }

    record AskSurges(int duty, Epochs epochs, long length, int limit) {}

    static final Rpc<AskSubscribers, TallyCalls.Subscribers> SUBSCRIBERS =
            new Rpc<>("duty.subscribers", AskSubscribers.class, TallyCalls.Subscribers.class);
    static final Rpc<AskSurges, TallyCalls.Surges> SURGES =
            new Rpc<>("duty.surges", AskSurges.class, TallyCalls.Surges.class);

    static final Rpc<TallyCalls.AskRanks, TallyCalls.Surges> RANKS =
            new Rpc<>("duty.ranks", TallyCalls.AskRanks.class, TallyCalls.Surges.class);

    /** With so many standard deviations to spare, a tally has more than it is asked for less than once in a million. */
    private static final int SPARE_DEVIATIONS = 5;

    private final ClusterState state;
    private final TallyClient tallies;
    private final FanOut fanOut;

    DutyTallies(Platform platform, Membership membership, TallyClient tallies) {
        this.state = membership.state();
        this.tallies = tallies;
        this.fanOut = new FanOut(platform);
        membership.network().serve(SUBSCRIBERS, this::gatherSubscribers);
        membership.network().serve(SURGES, this::gatherSurges);
        membership.network().serve(RANKS, this::gatherRanks);
    }

    /**
     * By epoch, then by number.
     *
     * @param numbers distinct, and all of one region
     */
    List<List<Counts>> subscribers(Epochs epochs, List<Long> numbers) {
        return subscribers(new AskSubscribers(epochs, numbers));
    }

    List<List<Counts>> subscribers(AskSubscribers ask) {
        Part first = tallyOf(ask.numbers.getFirst());
        return ask.numbers.stream().map(this::tallyOf).allMatch(first::equals)
                ? tallies.subscribers(first, ask.epochs, ask.numbers, ask.gross)
                : tallies.lookUp(first, ask.epochs, SUBSCRIBERS, ask).byEpoch();
    }

    /** By epoch. */
    List<List<Rank>> surges(int duty, Epochs epochs, long length, int limit) {
        return tallies.rank(anyPartOf(duty), epochs, SURGES, new AskSurges(duty, epochs, length, limit))
                .byEpoch();
    }

    /** The best of the whole duty of the question's part. */
    List<Rank> ranks(TallyCalls.AskRanks ask) {
        return ranksAt(anyPartOf(ask.part().duty()), RANKS, ask).getFirst();
    }

    private Part anyPartOf(int duty) {
        return new Part(
                duty,
                Math.floorMod(state.self().hashCode(), state.record().layout().parts()));
    }

    private List<List<Rank>> ranksAt(
            Part part, Rpc<TallyCalls.AskRanks, TallyCalls.Surges> rpc, TallyCalls.AskRanks ask) {
        return tallies.rank(part, Epochs.all(List.of(ask.epoch())), rpc, ask).byEpoch();
    }

    private TallyCalls.Surges gatherRanks(TallyCalls.AskRanks ask) {
        List<Part> parts = state.record().layout().partsOf(ask.part().duty());
        return new TallyCalls.Surges(best(
                ask.limit(),
                parts.size(),
                depth -> fanOut.each(parts, part -> ranksAt(part, TallyCalls.RANKS, ask.of(part, depth)))));
    }

    private TallyCalls.Subscribers gatherSubscribers(AskSubscribers ask) {
        Map<Part, List<Long>> byPart = ask.numbers.stream()
                .collect(Collectors.groupingBy(this::tallyOf, LinkedHashMap::new, Collectors.toList()));
        List<List<List<Counts>>> replies = fanOut.each(
                byPart.entrySet(), part -> tallies.subscribers(part.getKey(), ask.epochs, part.getValue(), ask.gross));
        List<Long> order = byPart.values().stream().flatMap(List::stream).toList();
        Map<Long, Integer> places =
                IntStream.range(0, order.size()).boxed().collect(Collectors.toMap(order::get, place -> place));
        int[] wanted = ask.numbers.stream().mapToInt(places::get).toArray();
        return new TallyCalls.Subscribers(joinByEpoch(replies)
                .map(all -> Arrays.stream(wanted).mapToObj(all::get).toList())
                .toList());
    }

    private TallyCalls.Surges gatherSurges(AskSurges ask) {
        List<Part> parts = state.record().layout().partsOf(ask.duty);
        return new TallyCalls.Surges(best(
                ask.limit,
                parts.size(),
                depth -> fanOut.each(parts, part -> tallies.surges(part, ask.epochs, ask.length, depth))));
    }

    /**
     * A subscriber has one tally, so the best of all are among the best of each. A hash chooses that tally, so each is
     * first asked only for a little more than its share. All are asked in full if one may have held somebody back.
     *
     * @param tops given how many to ask for, returns them by tally and then by epoch
     */
    static List<List<Rank>> best(int limit, int tallies, IntFunction<List<List<List<Rank>>>> tops) {
        double share = (double) limit / tallies;
        int depth = (int) Math.min(limit, share + SPARE_DEVIATIONS * (Math.sqrt(share) + SPARE_DEVIATIONS));
        List<List<List<Rank>>> replies = tops.apply(depth);
        List<List<Rank>> best = merge(replies, limit);
        boolean isSure = depth == limit
                || IntStream.range(0, best.size())
                        .allMatch(epoch -> replies.stream()
                                .map(reply -> reply.get(epoch))
                                .allMatch(own -> own.size() < depth || reachesEndOf(best.get(epoch), own, limit)));
        return isSure ? best : merge(tops.apply(limit), limit);
    }

    /** Whether all who come after one tally's list are too far down to be among the best. */
    private static boolean reachesEndOf(List<Rank> best, List<Rank> own, int limit) {
        return best.size() == limit && own.getLast().compareTo(best.getLast()) >= 0;
    }

    private static List<List<Rank>> merge(List<List<List<Rank>>> replies, int limit) {
        return joinByEpoch(replies)
                .map(all -> all.stream().sorted().limit(limit).toList())
                .toList();
    }

    /** For each epoch that all the replies have, their items one after another. */
    private static <T> Stream<List<T>> joinByEpoch(List<List<List<T>>> replies) {
        int epochs = replies.stream().mapToInt(List::size).min().orElseThrow();
        return IntStream.range(0, epochs)
                .mapToObj(epoch -> replies.stream()
                        .flatMap(reply -> reply.get(epoch).stream())
                        .toList());
    }

    private Part tallyOf(long number) {
        return state.record()
                .layout()
                .tallyOf(number, state.homes(), state.record().seed());
    }
}
