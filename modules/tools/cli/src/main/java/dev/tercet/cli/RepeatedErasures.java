package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Finds whom a restored cluster must erase again. The list of erasures has no numbers, so the fingerprint of every number
 * that the cluster holds is looked up in it. A number's days and its alerts both outlast its edges.
 */
final class RepeatedErasures {
    /** @param inUse the numbers that must not be erased again unasked */
    record Found(Set<Long> toErase, Set<Long> inUse) {}

    /** An earlier format has no days. */
    private static final int DAYS_FORMAT = 11;

    private final TercetClient client;
    private final Output output;
    private final Privacy.OrderPage list;
    private final Map<String, Long> done = new HashMap<>();

    RepeatedErasures(TercetClient client, Output output, Privacy.OrderPage list) {
        this.client = client;
        this.output = output;
        this.list = list;
        list.erasures().forEach(order -> order.fingerprints().forEach(one -> done.merge(one, order.done(), Math::max)));
    }

    /** @param since erasures that were done by then are applied only to the alerts, and that at once */
    Found find(long since) {
        if (!list.complete()) {
            output.note(
                    "This list has lost its oldest erasures. Apply an earlier export too, if the backup is that old.");
        }
        Operations.Identity cluster = client.identity();
        long restoredAt = cluster.firstStamp();
        Set<Long> withEdges = new TreeSet<>();
        forEachErased(ExportTable.SUBSCRIBERS, row -> withEdges.add(row[0]));
        Map<Long, Long> firstDays = new HashMap<>();
        if (Objects.requireNonNullElse(cluster.format(), 0) >= DAYS_FORMAT) {
            forEachErased(ExportTable.DAYS, row -> firstDays.merge(row[0], row[1], Math::min));
        }
        firstDays.keySet().removeAll(withEdges);
        Set<Long> counted = new TreeSet<>(withEdges);
        counted.addAll(firstDays.keySet());

        Set<Long> found = inAlerts(since);
        counted.stream().filter(number -> erasedAt(number) > since).forEach(found::add);
        Set<Long> inUse = new TreeSet<>();
        for (long number : found) {
            long stamp = erasedAt(number);
            // What a backup has of a number came after its earlier erasure, and may exist nowhere else.
            if (stamp <= restoredAt
                    && (firstDays.getOrDefault(number, Long.MAX_VALUE) <= restoredAt
                            || mayHaveContacts(number, restoredAt))) {
                inUse.add(number);
                client.eraseFromAlerts(List.of(number), stamp);
            } else {
                output.note(number + " was erased at " + stamp + ". Afterwards, send again any later records of it.");
            }
        }
        found.removeAll(inUse);
        counted.removeIf(number -> erasedAt(number) > since);
        Set<String> lost = ErasuresCommand.stillLost(list);
        for (long number : counted) {
            if (lost.contains(Privacy.fingerprint(list.salt(), number))) {
                inUse.add(number);
            } else {
                // A list that was exported before a loss was accepted does not know of it.
                output.note(number + " was erased at " + erasedAt(number) + ", before the backup, and keeps its "
                        + (withEdges.contains(number) ? "edges" : "days")
                        + ". Erase it if it has not been in use since.");
            }
        }
        return new Found(found, inUse);
    }

    /** 0 if it is not on the list. */
    private long erasedAt(long number) {
        return done.getOrDefault(Privacy.fingerprint(list.salt(), number), 0L);
    }

    private void forEachErased(ExportTable table, Consumer<long[]> rows) {
        String cursor = null;
        do {
            Answers.ExportPage page = client.export(table, Answers.MAX_EXPORT_ROWS, cursor, Moment.LATEST);
            Arrays.stream(page.rows()).filter(row -> erasedAt(row[0]) > 0).forEach(rows);
            cursor = page.next();
        } while (cursor != null);
    }

    /** Returns those that were erased later, and takes the others out of the alerts. */
    private Set<Long> inAlerts(long since) {
        NavigableMap<Long, Set<Long>> named = new TreeMap<>();
        new AlertCopy(client)
                .into(piece -> piece.mentions()
                        .filter(number -> erasedAt(number) > 0)
                        .forEach(number -> named.computeIfAbsent(erasedAt(number), _ -> new TreeSet<>())
                                .add(number)));
        named.headMap(since, true).forEach((stamp, numbers) -> eraseFromAlerts(numbers, stamp));
        Set<Long> later = new TreeSet<>();
        named.tailMap(since, false).values().forEach(later::addAll);
        return later;
    }

    private boolean mayHaveContacts(long number, long stamp) {
        try {
            return client.subscriber(number, Moment.asOf(stamp))
                            .subscribers()
                            .getFirst()
                            .contacts()
                    > 0;
        } catch (TercetException e) {
            if (e.code() != ErrorCode.HISTORY_GONE) {
                throw e;
            }
            return true;
        }
    }

    /** The alerts can follow an erasure late, so a backup may have one in its graph and not in its alerts. */
    private void eraseFromAlerts(Set<Long> numbers, long stamp) {
        numbers.stream()
                .gather(Gatherers.windowFixed(EraseCommand.NUMBERS_AT_A_TIME))
                .forEach(some -> client.eraseFromAlerts(some, stamp));
        output.note("Numbers that were erased at " + stamp + " and are now taken out of the alerts too: "
                + Words.number(numbers.size()) + ".");
    }
}
