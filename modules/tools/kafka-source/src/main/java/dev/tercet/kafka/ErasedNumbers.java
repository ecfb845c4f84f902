package dev.tercet.kafka;

import dev.tercet.api.Privacy;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Asks the cluster's list of erasures about the numbers in messages that may have been saved before. Any thread may ask. */
final class ErasedNumbers {
    private static final int REQUESTS_AT_ONCE = 4;

    private final TercetClient client;

    /** The pages that can no longer change, by their cursors. Most are too old to be asked about again. */
    private final Map<String, Privacy.Matches> fullPages = new ConcurrentHashMap<>();

    ErasedNumbers(TercetClient client) {
        this.client = client;
    }

    /** See {@link Destination#erasedAmong}. */
    Map<Long, Long> among(Supplier<List<Long>> numbers, long sinceMillis) {
        Map<Long, Long> erased = new HashMap<>();
        String cursor = null;
        do {
            Privacy.Matches page = outlineOf(cursor);
            if (page.last() >= Math.max(sinceMillis, 1)) {
                for (Privacy.Matches some : ask(numbers.get(), cursor)) {
                    some.erased().forEach((number, done) -> erased.merge(number, done, Math::max));
                }
            }
            cursor = page.next();
        } while (cursor != null);
        return erased;
    }

    private Privacy.Matches outlineOf(@Nullable String cursor) {
        Privacy.Matches known = fullPages.get(String.valueOf(cursor));
        Privacy.Matches page = known == null ? client.erasuresAmong(List.of(), cursor) : known;
        if (page.next() != null) {
            fullPages.put(String.valueOf(cursor), page);
        }
        return page;
    }

    private Privacy.Matches askAbout(List<Long> numbers, @Nullable String cursor) {
        try {
            return client.erasuresAmong(numbers, cursor);
        } catch (TercetException e) {
            throw e.code() != ErrorCode.FORBIDDEN
                    ? e
                    : new TercetException(
                            ErrorCode.FORBIDDEN,
                            "numbers have been erased, and some messages may have been saved before that, as when a"
                                    + " group is new or its offsets were reset. Run the source with an operator's token"
                                    + " until it has caught up, so that it can set those numbers' calls aside in the"
                                    + " dead letters. Nothing is lost meanwhile");
        }
    }

    private List<Privacy.Matches> ask(List<Long> numbers, @Nullable String cursor) {
        return numbers.stream()
                .gather(Gatherers.windowFixed(Privacy.MAX_NUMBERS))
                .gather(Gatherers.mapConcurrent(REQUESTS_AT_ONCE, some -> askAbout(some, cursor)))
                .toList();
    }
}
