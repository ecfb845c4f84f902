package dev.tercet.engine;

import dev.tercet.cluster.Document;
import dev.tercet.model.Erasure;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.ForgettingTuning;
import java.util.List;
import java.util.stream.Stream;

/**
 * Divides the time that each step has for erasures among those that overlap. One gets a share at most, and half of what is
 * left of two shares at most, so a small erasure finds room beside a hub's. One that would crawl is refused instead.
 * The bookings are in the registry, so that all nodes go by the same ones. They name nobody.
 */
final class ErasureBookings {
    private static final String KEY = "erasure-bookings";

    /** An erasure may be given so many times less than a share, or any amount with which it takes only a few steps. */
    private static final int MOST_STRETCH = 4;

    private static final int FEW_STEPS = 20;

    /**
     * @param until the stamp by which its work is done
     * @param stepMillis of work in each step
     */
    record Booking(long until, double stepMillis) {}

    record Book(List<Booking> bookings) {}

    private final ForgettingTuning tuning;
    private final long beatMillis;
    private final Document<Book> document;

    /** @param beatMillis the time between two steps */
    ErasureBookings(Platform platform, long beatMillis) {
        this.tuning = platform.tuning().forgetting();
        this.beatMillis = beatMillis;
        this.document = new Document<>(platform, KEY, Book.class, new Book(List.of()));
    }

    /**
     * Fails with FALLING_BEHIND if there is no room.
     *
     * @param counted the stamp through which earlier erasures have been worked off
     */
    Booking book(double workMillis, long counted, long now) {
        // One that ends later than any can was made by a wrong clock.
        long latest = now + 2L * Erasure.MAX_STEPS * beatMillis;
        return document.change(book -> {
                    List<Booking> others = book.bookings.stream()
                            .filter(booking -> booking.until > counted && booking.until <= latest)
                            .toList();
                    return new Book(Stream.concat(others.stream(), Stream.of(beside(others, workMillis, now)))
                            .toList());
                })
                .bookings
                .getLast();
    }

    /** For an erasure that was not saved. */
    void cancel(Booking booking) {
        document.change(book -> new Book(
                book.bookings.stream().filter(other -> !other.equals(booking)).toList()));
    }

    private Booking beside(List<Booking> others, double workMillis, long now) {
        double taken = others.stream().mapToDouble(Booking::stepMillis).sum();
        double offered = tuning.erasureShareMillis - taken / 2;
        long steps = (long) Math.ceil(workMillis / offered);
        boolean crawls = offered * MOST_STRETCH < tuning.erasureShareMillis || steps > Erasure.MAX_STEPS;
        if (!others.isEmpty() && crawls && steps > FEW_STEPS) {
            long first = others.stream().mapToLong(Booking::until).min().orElseThrow();
            throw new TercetException(
                    ErrorCode.FALLING_BEHIND,
                    "earlier erasures are still being carried out, and the first ends in about "
                            + Math.max(1, (first - now) / 1_000) + " s; send this one again then");
        }
        return new Booking(now + Math.min(steps, Erasure.MAX_STEPS) * beatMillis, Math.min(workMillis, offered));
    }
}
