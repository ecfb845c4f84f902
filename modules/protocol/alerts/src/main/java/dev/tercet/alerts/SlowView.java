package dev.tercet.alerts;

import dev.tercet.api.Answers;
import dev.tercet.graph.Clue;
import dev.tercet.model.Dates;
import dev.tercet.model.Numbers;
import java.util.List;
import java.util.function.Consumer;

/**
 * The graph with its last two weeks squeezed into one day, so that the {@link Detector} judges a slow ring by the rules
 * for one of a day. Older edges have no date here. It has no surges and no stamps, so a search starts only from clues.
 *
 * @param onClue is told of each edge that is known to have come live
 */
record SlowView(Graph real, Consumer<Link.Ends> onClue) implements Graph {
    private static final int TIMES_FASTER = Clue.SLOW_DAYS + 1;

    @Override
    public List<Link> dated(long stamp, List<Link> links) {
        return squeezed(real.dated(stamp, links), stamp);
    }

    @Override
    public List<Link> datedPairs(long stamp, List<Link> pairs) {
        return squeezed(real.datedPairs(stamp, pairs), stamp);
    }

    private static List<Link> squeezed(List<Link> links, long stamp) {
        return links.stream().map(link -> link.withDate(squeezed(link, stamp))).toList();
    }

    private static int squeezed(Link link, long stamp) {
        int now = Dates.of(stamp);
        boolean hasMinute = link.date() >= Dates.keptAt(stamp).minutesFrom();
        if (link.date() < Clue.slowFrom(now) || (hasMinute && !Dates.isLive(link.date()))) {
            return Dates.NONE;
        }
        // The calls of a day that has faded would otherwise pass for one burst.
        int date = link.date() + (hasMinute ? 0 : Math.floorMod(Numbers.hash(link.low(), link.high()), Dates.DAY));
        return Dates.live(now - Math.max(0, now - date) / TIMES_FASTER);
    }

    @Override
    public List<Clue> clues(long after, long stamp, int limit) {
        List<Clue> clues = real.slowClues(after, stamp, limit);
        clues.forEach(clue -> onClue.accept(Lead.endsOf(clue)));
        return clues;
    }

    @Override
    public List<Clue> slowClues(long after, long stamp, int limit) {
        return List.of();
    }

    @Override
    public List<List<Link>> contacts(long stamp, long since, List<Long> numbers, int limit) {
        return real.contacts(stamp, stamp, numbers, limit);
    }

    @Override
    public List<Answers.Surge> surges(long stamp, int windowS, int limit) {
        return List.of();
    }

    @Override
    public List<Answers.Surge> surgesOf(long stamp, int windowS, List<Long> numbers) {
        return List.of();
    }

    @Override
    public List<Answers.Point> growth(long stamp, int seconds) {
        return real.growth(stamp, seconds);
    }

    @Override
    public long retentionS() {
        return real.retentionS();
    }

    @Override
    public List<Answers.Subscriber> counts(long stamp, List<Long> numbers) {
        return real.counts(stamp, numbers);
    }

    @Override
    public List<Answers.Subscriber> latestCounts(List<Long> numbers) {
        return real.latestCounts(numbers);
    }

    @Override
    public boolean isLongAgo(long stamp) {
        return real.isLongAgo(stamp);
    }

    @Override
    public List<Link> sample(long stamp) {
        return real.sample(stamp);
    }
}
