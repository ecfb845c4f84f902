package dev.tercet.query;

import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterState;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Layout;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.query.Watermarks.Mark;
import dev.tercet.tally.TallyCalls.Epochs;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Collects the shares of an answer from several tallies, all at one watermark. If any share is missing, it fails.
 *
 * <p>Confirming T and reaching a distant tally each take a round trip, so they run side by side. Tallies are ahead of
 * T, so each is asked speculatively for the last known T and the few epochs after it. The epoch that the quorum then
 * confirms is picked from the reply. A tally is asked again only if its reply lacks that epoch.
 */
final class Gather {
    private static final int GUESSED_EPOCHS = 10;

    /** One tally's share, at each of the epochs that it has. */
    interface Share<T> {
        List<T> at(Epochs epochs);
    }

    record Result<T>(Mark mark, List<T> shares) {}

    private final Scheduler scheduler;
    private final Scope scope;
    private final ClusterState state;
    private final Watermarks watermarks;

    Gather(Platform platform, ClusterState state, Watermarks watermarks) {
        this.scheduler = platform.scheduler();
        this.scope = platform.scope();
        this.state = state;
        this.watermarks = watermarks;
    }

    /** @param split the shares that make up the answer in a layout */
    <T> Result<T> at(Moment moment, Function<Layout, List<Share<T>>> split) {
        Layout guessedIn = watermarks.layout();
        long known = state.progress().watermark();
        boolean guess =
                !moment.local() && moment.at() == null && watermarks.neededEpoch(moment) < known + GUESSED_EPOCHS / 2;
        Epochs guessed = new Epochs(
                LongStream.range(known, known + GUESSED_EPOCHS).boxed().toList(), 1);
        List<CompletableFuture<List<T>>> early = guess
                ? split.apply(guessedIn).stream()
                        .map(share -> scope.async(() -> share.at(guessed)))
                        .toList()
                : List.of();

        Mark mark = watermarks.resolve(moment);
        if (moment.at() != null) {
            watermarks.requireHistory(mark.stamp());
        }
        long index = mark.epoch() - known;
        return new Result<>(mark, inCurrentLayout(layout -> {
            boolean useEarly = guess && index >= 0 && index < GUESSED_EPOCHS;
            List<Share<T>> shares = split.apply(layout);
            return awaitAll(IntStream.range(0, shares.size())
                    .mapToObj(i -> scope.async(() -> {
                        List<T> have = useEarly ? scheduler.await(early.get(i)) : List.of();
                        return useEarly && index < have.size()
                                ? have.get((int) index)
                                : shares.get(i)
                                        .at(Epochs.all(List.of(mark.epoch())))
                                        .getFirst();
                    }))
                    .toList());
        }));
    }

    /** Tries again if the plan changed meanwhile, since the old layout's tallies then stop. */
    <T> T inCurrentLayout(Function<Layout, T> question) {
        Layout layout = watermarks.layout();
        try {
            return question.apply(layout);
        } catch (TercetException e) {
            Layout now = watermarks.layout();
            if (now.equals(layout)) {
                throw e;
            }
            return question.apply(now);
        }
    }

    /** A failure names every site that is missing, not only the first. */
    private <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
        List<T> results = new ArrayList<>();
        Set<String> missing = new LinkedHashSet<>();
        for (CompletableFuture<T> future : futures) {
            try {
                results.add(scheduler.await(future));
            } catch (TercetException e) {
                if (e.code() != ErrorCode.SITE_UNREACHABLE) {
                    throw e;
                }
                missing.add(e.getMessage());
            }
        }
        if (!missing.isEmpty()) {
            throw new TercetException(ErrorCode.SITE_UNREACHABLE, String.join("; ", missing));
        }
        return results;
    }
}
