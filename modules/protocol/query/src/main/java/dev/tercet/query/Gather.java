package dev.tercet.query;

import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.query.Watermarks.Mark;
import dev.tercet.tally.TallyCalls.Epochs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Collects the shares of an answer from several duties, all at one watermark. If any share is missing, it fails.
 *
 * <p>Confirming T and reaching a distant tally each take a round trip, so they run side by side. Tallies are ahead of
 * T, so each is asked speculatively for the last known T and the few epochs after it. The epoch that the quorum then
 * confirms is picked from the reply. A tally is asked again only if its reply lacks that epoch.
 */
final class Gather {
    private static final int GUESSED_EPOCHS = 10;

    /** One duty's share, at each of the epochs that it has. */
    interface Share<T> {
        List<T> at(Epochs epochs);
    }

    record Result<T>(Mark mark, List<T> shares) {}

    private final Scheduler scheduler;
    private final Scope scope;
    private final FanOut fanOut;
    private final ClusterState state;
    private final Watermarks watermarks;

    Gather(Platform platform, ClusterState state, Watermarks watermarks) {
        this.scheduler = platform.scheduler();
        this.scope = platform.scope();
        this.fanOut = new FanOut(platform);
        this.state = state;
        this.watermarks = watermarks;
    }

    <T> Result<T> at(Moment moment, List<Share<T>> shares) {
        long known = state.progress().watermark();
        boolean guess =
                !moment.local() && moment.at() == null && watermarks.neededEpoch(moment) < known + GUESSED_EPOCHS / 2;
        Epochs guessed = new Epochs(
                LongStream.range(known, known + GUESSED_EPOCHS).boxed().toList(), 1);
        List<CompletableFuture<List<T>>> early = guess
                ? shares.stream()
                        .map(share -> scope.async(scheduler.forSameCaller(() -> share.at(guessed))))
                        .toList()
                : List.of();
        Mark mark = watermarks.resolve(moment);
        long index = mark.epoch() - known;
        boolean useEarly = guess && index >= 0 && index < GUESSED_EPOCHS;
        List<T> found = fanOut.each(IntStream.range(0, shares.size()).boxed().toList(), i -> {
            List<T> have = useEarly ? scheduler.await(early.get(i)) : List.of();
            return useEarly && index < have.size()
                    ? have.get((int) index)
                    : shares.get(i).at(Epochs.all(List.of(mark.epoch()))).getFirst();
        });
        return new Result<>(mark, found);
    }
}
