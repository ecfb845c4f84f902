package dev.tercet.tally;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The subscribers who have left a {@link Shard} but are still in the log's history, so that a question about the past
 * can tell whose an id was. Normally the history is shorter than the wait before leaving, and there are none for long.
 * They pile up while T is frozen, so they are kept in the {@link Pool}, which can spill.
 *
 * <p>One thread at a time adds and forgets, inside an offload. Any others may read meanwhile.
 */
final class Tombstones {
    /** @param changed the epoch at which the subscriber's counts fell to zero */
    record Tombstone(long number, int id, long changed) {}

    private static final int SMALLEST_PAGE = 16;

    /** 10 MB. A search looks into every page, and forgetting goes through a whole one. */
    private static final int LARGEST_PAGE = 1 << 18;

    private final Pool memory;
    private final long seed;
    private final AtomicInteger readers = new AtomicInteger();
    /** Pages that are forgotten, and are freed once no reader can be in them. */
    private final List<TombstonePage> unused = new ArrayList<>();

    private volatile List<TombstonePage> pages = List.of();
    private volatile long added;

    Tombstones(Pool memory, long seed) {
        this.memory = memory;
        this.seed = seed;
    }

    /** Does nothing if it is known, as one from a snapshot may be when the log is replayed. */
    void add(Tombstone tombstone) {
        if (search(TombstonePage.BY_ID, tombstone.id, tombstone.changed - 1, tombstone::equals)
                .isEmpty()) {
            if (pages.isEmpty() || pages.getLast().isFull()) {
                long held = pages.stream().mapToLong(TombstonePage::size).sum();
                TombstonePage more =
                        new TombstonePage(memory, seed, added, Math.clamp(held, SMALLEST_PAGE, LARGEST_PAGE));
                pages = Stream.concat(pages.stream(), Stream.of(more)).toList();
            }
            pages.getLast().add(tombstone);
            added = pages.getLast().start() + pages.getLast().size();
        }
    }

    /** How many were ever added. */
    long added() {
        return added;
    }

    /** All that were added before this many are forgotten. */
    long firstKept() {
        long end = added;
        return pages.stream().mapToLong(TombstonePage::start).findFirst().orElse(end);
    }

    /** Those in a range of all that were ever added, as far as they are not forgotten. */
    List<Tombstone> range(long from, long to) {
        return read((page, found) -> page.showRange(from, to, found));
    }

    /** One for each time that the subscriber has left after changing later than the epoch. */
    List<Tombstone> of(long number, long after) {
        return search(TombstonePage.BY_NUMBER, number, after, one -> one.number == number);
    }

    /** The first subscriber with this id who changed after the epoch, if that one has left. */
    Optional<Tombstone> first(int id, long after) {
        return pages.isEmpty()
                ? Optional.empty()
                : search(TombstonePage.BY_ID, id, after, one -> one.id == id).stream()
                        .min(Comparator.comparingLong(Tombstone::changed));
    }

    void forgetThrough(long epoch) {
        pages.forEach(page -> page.forgetThrough(epoch));
        pages.stream().filter(page -> page.oldest() == Long.MAX_VALUE).forEach(unused::add);
        pages = pages.stream().filter(page -> page.oldest() < Long.MAX_VALUE).toList();
        if (readers.get() == 0) {
            unused.forEach(page -> memory.free(page.cells()));
            unused.clear();
        }
    }

    /** The least epoch of any, or the largest long if there are none. */
    long oldest() {
        return pages.stream().mapToLong(TombstonePage::oldest).min().orElse(Long.MAX_VALUE);
    }

    private List<Tombstone> search(int chain, long key, long after, Predicate<Tombstone> isWanted) {
        return read((page, found) -> {
            if (page.newest() > after) {
                page.search(chain, key, one -> {
                    if (one.changed > after && isWanted.test(one)) {
                        found.accept(one);
                    }
                });
            }
        });
    }

    private List<Tombstone> read(BiConsumer<TombstonePage, Consumer<Tombstone>> reader) {
        if (pages.isEmpty()) {
            return List.of();
        }
        readers.incrementAndGet();
        try {
            List<Tombstone> found = new ArrayList<>();
            pages.forEach(page -> reader.accept(page, found::add));
            return found;
        } finally {
            readers.decrementAndGet();
        }
    }
}
