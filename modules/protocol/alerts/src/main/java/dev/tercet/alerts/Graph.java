package dev.tercet.alerts;

import dev.tercet.api.Answers;
import dev.tercet.graph.Clue;
import java.util.List;

/** All that the detector needs to know about the graph. Each call is about the graph as it was at a stamp. */
interface Graph {
    int SAMPLED_PER_NUMBER = 32;

    /** The size of the whole graph at each second of a span that ends at the stamp, or less often if the span is long. */
    List<Answers.Point> growth(long stamp, int seconds);

    /** 0 if edges stay for ever. */
    long retentionS();

    List<Answers.Surge> surges(long stamp, int windowS, int limit);

    /** The surges of those of these distinct numbers that have one. It costs little even long after the stamp, unless they are busy. */
    List<Answers.Surge> surgesOf(long stamp, int windowS, List<Long> numbers);

    /** In the order asked. */
    List<Answers.Subscriber> counts(long stamp, List<Long> numbers);

    /** The same at the latest moment that is known, which costs least. */
    List<Answers.Subscriber> latestCounts(List<Long> numbers);

    /** Whether the stamp is so far behind T that counts there cost much more than those of a scan on time. */
    boolean isLongAgo(long stamp);

    /** Each number's links, by their other ends, without dates. Only those that arrived after {@code since} have stamps. */
    List<List<Link>> contacts(long stamp, long since, List<Long> numbers, int limit);

    /** The strongest of those that are still known, among the edges that arrived between the two stamps. */
    List<Clue> clues(long after, long stamp, int limit);

    /** The same for rings that take weeks. Each of their edges has come live. */
    List<Clue> slowClues(long after, long stamp, int limit);

    /** The links from some random numbers to larger ones, without stamps or dates, and at most {@link #SAMPLED_PER_NUMBER} of each. */
    List<Link> sample(long stamp);

    /** The same links, which were there at the stamp, in the same order and with the dates of their first calls. */
    List<Link> dated(long stamp, List<Link> links);

    /** The same for pairs that may not be linked. Those get no date, and nor need one whose edge has left since. */
    default List<Link> datedPairs(long stamp, List<Link> pairs) {
        return dated(stamp, pairs);
    }
}
