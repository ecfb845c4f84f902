package dev.tercet.cli;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads all of a cluster's alerts, with their notes and events, and its lists of numbers. */
record AlertCopy(TercetClient cluster) {
    /** Each read waits for a quorum of distant sites. */
    private static final int READS_AT_ONCE = 16;

    /** Alerts that change during the reading are read again, up to this often, so that both sides of a merger agree. */
    private static final int MAX_ROUNDS = 10;

    void into(Consumer<AlertArchive> pieces) {
        List<Alerts.Listed> allow = cluster.listed(Alerts.ListName.ALLOW).numbers();
        List<Alerts.Listed> watch = cluster.listed(Alerts.ListName.WATCH).numbers();
        if (!allow.isEmpty() || !watch.isEmpty()) {
            pieces.accept(new AlertArchive(List.of(), allow, watch));
        }
        List<AlertArchive.Mark> events = new ArrayList<>(eventsAfter(0));
        // As JSON, a full store takes a fraction of the heap.
        NavigableMap<Long, byte[]> alerts = new TreeMap<>();
        for (Alerts.Feed feed = next("0"); !feed.alerts().isEmpty(); feed = next(feed.after())) {
            read(feed.alerts().stream().map(Alerts.Alert::id), alerts);
        }
        for (int round = 0; round < MAX_ROUNDS; round++) {
            List<AlertArchive.Mark> later =
                    eventsAfter(events.isEmpty() ? 0 : events.getLast().position());
            if (later.isEmpty()) {
                break;
            }
            events.addAll(later);
            read(later.stream().map(mark -> Long.toString(mark.id())).distinct(), alerts);
        }
        while (!alerts.isEmpty()) {
            long first = alerts.firstKey();
            List<Alerts.Details> some = Stream.generate(alerts::pollFirstEntry)
                    .limit(Math.min(alerts.size(), Answers.MAX_LIMIT))
                    .map(alert -> Json.read(alert.getValue(), Alerts.Details.class))
                    .toList();
            long last = Long.parseLong(some.getLast().alert().id());
            pieces.accept(new AlertArchive(
                    some,
                    List.of(),
                    List.of(),
                    events.stream()
                            .filter(mark -> mark.id() >= first && mark.id() <= last)
                            .toList()));
        }
    }

    /** All of them, in order. */
    List<AlertArchive.Mark> eventsAfter(long position) {
        List<AlertArchive.Mark> marks = new ArrayList<>();
        List<Alerts.Event> page;
        do {
            page = cluster.alertEvents(
                            marks.isEmpty() ? position : marks.getLast().position(), Answers.MAX_LIMIT)
                    .events();
            page.forEach(event -> marks.add(
                    new AlertArchive.Mark(Long.parseLong(event.alert().id()), event.position(), event.event())));
        } while (!page.isEmpty());
        return marks;
    }

    private void read(Stream<String> ids, Map<Long, byte[]> alerts) {
        ids.gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::unlessExpired))
                .flatMap(Optional::stream)
                .forEach(details -> alerts.put(Long.valueOf(details.alert().id()), Json.write(details)));
    }

    private Alerts.Feed next(String after) {
        return cluster.alertFeed(after, Answers.MAX_LIMIT);
    }

    private Optional<Alerts.Details> unlessExpired(String id) {
        try {
            return Optional.of(cluster.alert(id));
        } catch (TercetException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
