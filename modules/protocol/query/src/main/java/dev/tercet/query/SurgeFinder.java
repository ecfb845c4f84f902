package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.model.DayWindow;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.query.Watermarks.Mark;
import dev.tercet.tally.Rank;
import dev.tercet.tally.TallyCalls;
import java.util.List;
import java.util.stream.IntStream;

/** Merges the duties' rankings of the triangles closed in a window, which is either short or of whole days. */
record SurgeFinder(ClusterState state, Watermarks watermarks, Gather gather, FanOut fanOut, DutyTallies duties) {
    /** @param prefix the digits with which the numbers must begin, or 0 */
    Answers.Surges top(int windowS, int limit, long prefix, Moment moment) {
        boolean isOfDays = DayWindow.isOne(windowS);
        long length = state.record().epochs(windowS * 1000L);
        Settings settings = state.record().settings();
        List<Integer> all =
                IntStream.range(0, state.record().layout().duties()).boxed().toList();
        if (!isOfDays && prefix == 0) {
            Gather.Result<List<Rank>> result = gather.at(
                    moment,
                    all.stream()
                            .<Gather.Share<List<Rank>>>map(duty -> epochs -> duties.surges(duty, epochs, length, limit))
                            .toList());
            return merged(result.mark(), settings.stampOf(result.mark().epoch() - length), result.shares(), limit);
        }
        Mark mark = watermarks.resolve(moment);
        long began = daysBegin(state.record());
        long since = isOfDays ? DayWindow.since(mark.stamp(), windowS, began) : settings.stampOf(mark.epoch() - length);
        List<List<Rank>> shares = fanOut.each(
                settings.epochAt(since) < mark.epoch() ? all : List.<Integer>of(),
                duty -> duties.ranks(
                        new TallyCalls.AskRanks(new Part(duty, 0), mark.epoch(), since, isOfDays, prefix, limit)));
        return merged(mark, since, shares, limit);
    }

    static long daysBegin(ClusterRecord record) {
        return record.daysBegin()
                .orElseThrow(() -> new TercetException(
                        ErrorCode.CONFLICT,
                        "days and prefixes need format " + ClusterRecord.DAYS_FORMAT + "; finalize the upgrade first"));
    }

    private static Answers.Surges merged(Mark mark, long since, List<List<Rank>> shares, int limit) {
        return new Answers.Surges(
                mark.stamp(),
                since,
                shares.stream()
                        .flatMap(List::stream)
                        .sorted()
                        .limit(limit)
                        .map(rank -> new Answers.Surge(rank.subscriber(), rank.closed()))
                        .toList());
    }
}
