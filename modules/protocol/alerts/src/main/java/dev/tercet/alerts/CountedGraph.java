package dev.tercet.alerts;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterState;
import dev.tercet.model.Edges;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.AlertTuning;
import dev.tercet.query.Answerer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cluster's own graph, reached by the queries that analysts use. */
record CountedGraph(ClusterState state, Answerer answerer, AlertTuning tuning) implements Graph {
    @Override
    public List<Answers.Point> growth(long stamp, int seconds) {
        return answerer.history(0, seconds, Math.min(seconds, tuning.lookBackS) + 1, Moment.asOf(stamp))
                .points();
    }

    @Override
    public long retentionS() {
        return state.record().newestRules().retention().seconds();
    }

    @Override
    public List<Answers.Surge> surges(long stamp, int windowS, int limit) {
        return answerer.topSurges(windowS, limit, Moment.asOf(stamp)).subscribers();
    }

    @Override
    public List<Answers.Subscriber> counts(long stamp, List<Long> numbers) {
        return answerer.manySubscribers(numbers, Moment.asOf(stamp)).subscribers();
    }

    @Override
    public List<Answers.Subscriber> latestCounts(List<Long> numbers) {
        return answerer.manySubscribers(numbers, Moment.LATEST).subscribers();
    }

    @Override
    public boolean isLongAgo(long stamp) {
        return state.watermarkMillis() - stamp > tuning.behindMillis;
    }

    @Override
    public List<List<Contact>> contacts(long stamp, long since, List<Long> numbers, int limit) {
        Settings settings = state.record().settings();
        long[] asked = numbers.stream().mapToLong(number -> number).toArray();
        return answerer.contacts().of(asked, settings.epochAt(stamp), settings.epochAt(since), 0, limit).stream()
                .map(row -> Stream.of(row)
                        .map(contact -> new Contact(contact.number(), settings.stampOf(contact.epoch())))
                        .toList())
                .toList();
    }

    @Override
    public List<Link> dated(long stamp, List<Link> links) {
        Edges edges = new Edges(links.size());
        links.forEach(link -> edges.add(link.low(), link.high()));
        int[] dates =
                answerer.contacts().datesOf(edges, state.record().settings().epochAt(stamp));
        return IntStream.range(0, dates.length)
                .mapToObj(i -> links.get(i).withDate(dates[i]))
                .toList();
    }
}
