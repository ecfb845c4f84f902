package dev.tercet.engine;

import dev.tercet.api.Privacy;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ForgettingTuning;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The registry's list of erasures, from which they can be applied again to a restored backup. It has fingerprints, and
 * no numbers. New orders go into one document. When that is full it is copied into a ring of pages, so the list is
 * bounded.
 */
final class ErasureList {
    private static final String KEY = "erasures";

    /** @param number how many pages came before it */
    record Page(String salt, long number, List<Privacy.Order> orders) {}

    private final Scheduler scheduler;
    private final Registry registry;
    private final ForgettingTuning tuning;

    ErasureList(Platform platform) {
        this.scheduler = platform.scheduler();
        this.registry = platform.registry();
        this.tuning = platform.tuning().forgetting();
    }

    /** The first call draws it. */
    String salt() {
        while (true) {
            Registry.Document newest = scheduler.await(registry.read(KEY));
            if (newest.version() != Registry.ABSENT) {
                return pageOf(newest).salt;
            }
            write(KEY, newest, new Page(Long.toHexString(scheduler.random().nextLong()), 0, List.of()));
        }
    }

    /** The {@link #salt} must have been drawn. Adding an order twice changes nothing, unless a page ends in between. */
    void add(Privacy.Order order) {
        while (true) {
            Registry.Document document = scheduler.await(registry.read(KEY));
            Page newest = pageOf(document);
            if (newest.orders.contains(order)) {
                return;
            }
            Page next = isFull(newest)
                    ? new Page(newest.salt, newest.number + 1, List.of(order))
                    : new Page(
                            newest.salt,
                            newest.number,
                            Stream.concat(newest.orders.stream(), Stream.of(order))
                                    .toList());
            if ((!isFull(newest) || keep(newest)) && write(KEY, document, next)) {
                return;
            }
        }
    }

    Privacy.OrderPage page(long since, @Nullable String cursor) {
        String salt = salt();
        Page newest = pageOf(scheduler.await(registry.read(KEY)));
        // The slot after the newest full page's may be in the middle of being reused.
        long oldest = Math.max(0, newest.number - tuning.erasurePages + 1);
        if (cursor != null && !cursor.matches("\\d{1,18}")) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "the cursor is not one of this list's");
        }
        long number = Math.clamp(cursor == null ? 0 : Long.parseLong(cursor), oldest, newest.number);
        Page page = number == newest.number ? newest : pageOf(scheduler.await(registry.read(keyOf(number))));
        return new Privacy.OrderPage(
                salt,
                oldest == 0,
                page.orders.stream().filter(order -> order.done() > since).toList(),
                number == newest.number ? null : Long.toString(number + 1));
    }

    /** A full page never changes, so whoever copies it writes the same. Returns whether it is in the ring. */
    private boolean keep(Page full) {
        Registry.Document slot = scheduler.await(registry.read(keyOf(full.number)));
        return slot.version() != Registry.ABSENT && pageOf(slot).number >= full.number
                || write(keyOf(full.number), slot, full);
    }

    /** An order's stamps take about as much room as two fingerprints. */
    private boolean isFull(Page page) {
        return page.orders.stream()
                        .mapToInt(order -> 2 + order.fingerprints().size())
                        .sum()
                >= tuning.erasuresPerPage;
    }

    private String keyOf(long page) {
        return KEY + "-" + page % tuning.erasurePages;
    }

    private boolean write(String key, Registry.Document read, Page next) {
        return scheduler.await(registry.write(key, Json.write(next), read.version()));
    }

    private static Page pageOf(Registry.Document document) {
        return Json.read(document.bytes(), Page.class);
    }
}
