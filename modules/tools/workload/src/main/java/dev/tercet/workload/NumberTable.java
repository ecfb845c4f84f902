package dev.tercet.workload;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A fixed set of subscriber numbers. A number's place in the table serves as a small identifier. */
final class NumberTable {
    private static final int SAMPLE_ONE_IN = 1024;
    private static final int SPARE_PLACES = 1 << 16;

    private final AtomicLongArray numbers;

    private NumberTable(long expected) {
        numbers =
                new AtomicLongArray((int) Math.min(Integer.MAX_VALUE - SPARE_PLACES, expected * 8 / 5 + SPARE_PLACES));
    }

    static NumberTable of(Collection<Long> numbers) {
        NumberTable table = new NumberTable(numbers.size());
        numbers.forEach(table::add);
        return table;
    }

    /** Reads the records twice: a sample of the numbers first tells how many there are. */
    static NumberTable of(Records records) {
        Set<Long> sample = ConcurrentHashMap.newKeySet();
        records.scan((_, ends) -> {
            for (long number : ends) {
                if (Dice.roll(1, number) % SAMPLE_ONE_IN == 0) {
                    sample.add(number);
                }
            }
        });
        NumberTable table = new NumberTable((long) sample.size() * SAMPLE_ONE_IN);
        records.scan((_, ends) -> {
            for (long number : ends) {
                table.add(number);
            }
        });
        return table;
    }

    int places() {
        return numbers.length();
    }

    /** 0 for an empty place. */
    long at(int place) {
        return numbers.getPlain(place);
    }

    /** -1 for a number that is not in the set. */
    int placeOf(long number) {
        for (int place = firstPlace(number); at(place) != 0; place = after(place)) {
            if (at(place) == number) {
                return place;
            }
        }
        return -1;
    }

    /** One tight loop, so that the cache misses overlap. */
    int[] placesOf(long[] many) {
        int[] places = new int[many.length];
        for (int i = 0; i < many.length; i++) {
            places[i] = placeOf(many[i]);
        }
        return places;
    }

    LongStream numbers() {
        return IntStream.range(0, places()).mapToLong(this::at).filter(number -> number != 0);
    }

    private void add(long number) {
        for (int place = firstPlace(number), tries = 0; tries < SPARE_PLACES; place = after(place), tries++) {
            long found = numbers.get(place);
            if (found == 0) {
                found = numbers.compareAndExchange(place, 0, number);
            }
            if (found == 0 || found == number) {
                return;
            }
        }
        throw new TercetException(ErrorCode.TOO_LARGE, "there are too many subscribers to recount on one machine");
    }

    private int firstPlace(long number) {
        return (int) Dice.below(Dice.roll(0, number), places());
    }

    private int after(int place) {
        return place + 1 == places() ? 0 : place + 1;
    }
}
