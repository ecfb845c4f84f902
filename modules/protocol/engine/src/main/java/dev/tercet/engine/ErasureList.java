package dev.tercet.engine;

import dev.tercet.api.Privacy;
import dev.tercet.log.Loss;
import dev.tercet.model.Erasure;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.ForgettingTuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The registry's list of erasures, from which they can be applied again to a restored backup. It has fingerprints, and
 * no numbers. New orders go into one document. When that is full it is copied into a ring of pages, so the list is
 * bounded.
 */
final class ErasureList {
    private static final String KEY = "erasures";

    /**
     * @param lane the key of the lane that saved it, which earlier releases did not note
     * @param finished whether it is known to have left the alerts before it was listed
     */
    record Entry(
            long stamp,
            long done,
            List<String> fingerprints,
            @Nullable String lane,
            boolean finished) {
        Privacy.Order order() {
            return new Privacy.Order(stamp, done, fingerprints);
        }
    }

    /**
     * @param number how many pages came before it
     * @param interrupted only the newest page says
     */
    record Page(
            String salt,
            long number,
            List<Entry> orders,
            @Nullable Interrupted interrupted) {
        Page with(@Nullable Interrupted other) {
            return new Page(salt, number, orders, other);
        }
    }

    /**
     * The alerts may have missed some of the orders that were done in this stretch of stamps.
     *
     * @param version of the document to which the last such order was added, so that no two stretches are equal
     */
    record Interrupted(long from, long through, int version) {}

    private final Scheduler scheduler;
    private final Registry registry;
    private final ForgettingTuning tuning;
    private final Counters counters;
    private final Settings settings;

    ErasureList(Platform platform, Settings settings) {
        this.counters = platform.counters();
        this.settings = settings;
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
            write(KEY, newest, new Page(Long.toHexString(scheduler.random().nextLong()), 0, List.of(), null));
        }
    }

    Privacy.Order orderOf(String salt, List<Erasure> erasures, long stamp) {
        return new Privacy.Order(
                stamp,
                stamp + settings.stampOf((erasures.getFirst().steps() - 1) * settings.stepEpochs()),
                erasures.stream()
                        .map(erasure -> Privacy.fingerprint(salt, erasure.number()))
                        .toList());
    }

    /** For an order whose numbers have left the alerts. */
    void addFinished(Privacy.Order order, String lane) {
        add(order, lane, false);
    }

    /** For erasures that a lane has saved. Unless they are listed already, the alerts may have missed them too. */
    void addIfMissing(List<Erasure> erasures, long epoch, String lane) {
        add(orderOf(salt(), erasures, settings.stampOf(epoch)), lane, true);
    }

    Optional<Interrupted> interrupted() {
        Registry.Document document = scheduler.await(registry.read(KEY));
        return document.version() == Registry.ABSENT
                ? Optional.empty()
                : Optional.ofNullable(pageOf(document).interrupted);
    }

    /** Gives for any number the end of its last unfinished erasure in the stretch, or 0 if it needs none. */
    LongUnaryOperator endsOf(Interrupted stretch) {
        List<Entry> entries = entriesAfter(stretch.from - 1);
        Map<String, Long> ends = new HashMap<>();
        entries.stream()
                .filter(entry -> !entry.finished && entry.done <= stretch.through)
                .forEach(entry -> entry.fingerprints.forEach(one -> ends.merge(one, entry.done, Math::max)));
        // An operator who has sent it again has done its work, and what was written after that must stay.
        entries.stream()
                .filter(Entry::finished)
                .forEach(entry -> entry.fingerprints.forEach(
                        one -> ends.computeIfPresent(one, (_, end) -> end <= entry.done ? null : end)));
        String salt = salt();
        return number -> ends.getOrDefault(Privacy.fingerprint(salt, number), 0L);
    }

    List<Privacy.Order> doneAfter(long stamp) {
        return entriesAfter(stamp).stream().map(Entry::order).toList();
    }

    private List<Entry> entriesAfter(long stamp) {
        Registry.Document document = scheduler.await(registry.read(KEY));
        if (document.version() == Registry.ABSENT) {
            return List.of();
        }
        Page newest = pageOf(document);
        List<Entry> entries = new ArrayList<>();
        for (long number = oldestBeside(newest); number <= newest.number; number++) {
            pageAt(number, newest).orders.stream()
                    .filter(entry -> entry.done > stamp)
                    .forEach(entries::add);
        }
        return entries;
    }

    private Page pageAt(long number, Page newest) {
        return number == newest.number ? newest : pageOf(scheduler.await(registry.read(keyOf(number))));
    }

    /** Does nothing if another order has been interrupted since, and may lose a race. Either way it is done again. */
    void markFinished(Interrupted stretch) {
        Registry.Document document = scheduler.await(registry.read(KEY));
        if (stretch.equals(pageOf(document).interrupted)) {
            write(KEY, document, pageOf(document).with(null));
        }
    }

    /** @param losses each lane's, by its key */
    Privacy.OrderPage page(long since, @Nullable String cursor, Map<String, List<Loss>> losses) {
        String salt = salt();
        Page newest = pageOf(scheduler.await(registry.read(KEY)));
        long oldest = oldestBeside(newest);
        if (cursor != null && !cursor.matches("\\d{1,18}")) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "the cursor is not one of this list's");
        }
        long number = Math.clamp(cursor == null ? 0 : Long.parseLong(cursor), oldest, newest.number);
        Page page = pageAt(number, newest);
        Map<Boolean, List<Privacy.Order>> byLoss = page.orders.stream()
                .filter(entry -> entry.done > since)
                .collect(Collectors.partitioningBy(
                        entry -> isLost(entry, losses), Collectors.mapping(Entry::order, Collectors.toList())));
        return new Privacy.OrderPage(
                salt,
                oldest == 0,
                byLoss.getOrDefault(false, List.of()),
                byLoss.getOrDefault(true, List.of()),
                number == newest.number ? null : Long.toString(number + 1));
    }

    /** An entry without a lane may have been any lane's. */
    private boolean isLost(Entry entry, Map<String, List<Loss>> losses) {
        long epoch = settings.epochAt(entry.stamp);
        return losses.entrySet().stream()
                .filter(lane -> entry.lane == null || entry.lane.equals(lane.getKey()))
                .flatMap(lane -> lane.getValue().stream())
                .anyMatch(loss -> epoch > loss.after() && epoch <= loss.through());
    }

    private void add(Privacy.Order order, String lane, boolean wasInterrupted) {
        while (true) {
            Registry.Document document = scheduler.await(registry.read(KEY));
            Page newest = pageOf(document);
            if (isListed(order, newest)) {
                return;
            }
            Page next = followedBy(
                    newest, new Entry(order.stamp(), order.done(), order.fingerprints(), lane, !wasInterrupted));
            if (wasInterrupted) {
                next = next.with(covering(newest.interrupted, order.done(), document.version()));
            }
            if ((!isFull(newest) || keep(newest.with(null))) && write(KEY, document, next)) {
                if (wasInterrupted) {
                    counters.increment(Counter.INTERRUPTED_ERASURES);
                }
                return;
            }
        }
    }

    private Page followedBy(Page page, Entry order) {
        return isFull(page)
                ? new Page(page.salt, page.number + 1, List.of(order), page.interrupted)
                : new Page(
                        page.salt,
                        page.number,
                        Stream.concat(page.orders.stream(), Stream.of(order)).toList(),
                        page.interrupted);
    }

    private static Interrupted covering(@Nullable Interrupted stretch, long done, int version) {
        return stretch == null
                ? new Interrupted(done, done, version)
                : new Interrupted(Math.min(stretch.from, done), Math.max(stretch.through, done), version);
    }

    /** Orders come nearly by stamp, so it looks back only as far as the first full page that is all older. */
    private boolean isListed(Privacy.Order order, Page newest) {
        for (Page page = newest; page.orders.stream().map(Entry::order).noneMatch(order::equals); ) {
            boolean isOlder = page.orders.stream().allMatch(other -> other.stamp() < order.stamp());
            if (page.number == oldestBeside(newest) || isOlder && page.number < newest.number) {
                return false;
            }
            page = pageOf(scheduler.await(registry.read(keyOf(page.number - 1))));
        }
        return true;
    }

    /** The slot after the newest full page's may be in the middle of being reused. */
    private long oldestBeside(Page newest) {
        return Math.max(0, newest.number - tuning.erasurePages + 1);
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
