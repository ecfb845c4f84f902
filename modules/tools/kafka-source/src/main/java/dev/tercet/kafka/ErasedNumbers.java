package dev.tercet.kafka;

import dev.tercet.api.Privacy;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the cluster's list of erasures. A full page never changes, so each is fetched once, and every check asks only
 * for the newest. Any thread may use it.
 */
final class ErasedNumbers {
    private static final Logger LOG = LoggerFactory.getLogger(ErasedNumbers.class);

    /**
     * @param done when each of the numbers that were found was last erased
     * @param through a batch without them undoes no erasure, if it gets no later stamp than this
     */
    record Found(Map<Long, Long> done, long through) {}

    private record Reading(long lastDone, long through) {}

    private final Function<String, Privacy.Check> pages;
    private final boolean allowsUnlisted;

    /** For each salt, when each number was last erased. A number is known by the first 64 bits of its fingerprint. */
    private final Map<String, Map<Long, Long>> bySalt = new ConcurrentHashMap<>();

    private String cursor = Privacy.inheritedCursor(0);
    private boolean mayRead = true;
    private boolean hasWarned;
    private long lastDone = -1;
    private long through;
    private long unlistedThrough = -1;
    private long firstStampOfPage;
    private volatile long readingsBegun;
    private long lastReading;

    /**
     * @param pages by their cursors
     * @param allowsUnlisted whether to go on although the list lacks erasures that could be undone
     */
    ErasedNumbers(Function<String, Privacy.Check> pages, boolean allowsUnlisted) {
        this.pages = pages;
        this.allowsUnlisted = allowsUnlisted;
    }

    /** See {@link Destination#erasedAmong}. */
    Found among(long[] numbers, long since) {
        Map<Long, Long> erased = new HashMap<>();
        Reading reading = read(since, readingsBegun);
        if (reading.lastDone >= since) {
            bySalt.forEach((salt, done) -> {
                for (long number : numbers) {
                    Long stamp = done.get(keyOf(Privacy.fingerprint(salt, number)));
                    if (stamp != null && stamp >= since) {
                        erased.merge(number, stamp, Math::max);
                    }
                }
            });
        }
        return new Found(erased, reading.through);
    }

    /** Threads that wait share the next reading. */
    private synchronized Reading read(long since, long readingsBefore) {
        if (lastReading <= readingsBefore) {
            long reading = readingsBegun + 1;
            readingsBegun = reading;
            readNewPages();
            lastReading = reading;
        }
        if (!mayRead && lastDone >= since) {
            throw new TercetException(
                    ErrorCode.FORBIDDEN,
                    "numbers have been erased, and some messages may have been saved before that, as when a group is"
                            + " new or its offsets were reset. Run the source with a token from tercet token create"
                            + " --checks-erasures, so that it can set those numbers' calls aside in the dead letters."
                            + " Nothing is lost meanwhile");
        } else if (unlistedThrough >= since) {
            requireAgreement();
        }
        return new Reading(lastDone, through);
    }

    private void requireAgreement() {
        String problem = "the list of erasures is not complete, since it has dropped its oldest ones or comes from a"
                + " backup without them, so messages that are read again could bring erased numbers back";
        if (!allowsUnlisted) {
            throw new TercetException(
                    ErrorCode.HISTORY_GONE,
                    problem + ". To go on, add --allow-unlisted-erasures. Once the source has caught up, run tercet"
                            + " erase --again with your exported list and --since 0");
        } else if (!hasWarned) {
            hasWarned = true;
            LOG.warn("Going on, as --allow-unlisted-erasures allows: {}", problem);
        }
    }

    private void readNewPages() {
        boolean isReadAgain = true;
        for (String next = cursor; next != null; isReadAgain = false) {
            cursor = next;
            Privacy.Check check = pages.apply(cursor);
            through = check.through();
            lastDone = check.last() > 0 ? Math.max(lastDone, check.last()) : lastDone;
            mayRead = !check.page().salt().isEmpty();
            add(check.page(), isReadAgain);
            next = check.page().next();
        }
    }

    private void add(Privacy.OrderPage page, boolean isReadAgain) {
        long firstStamp =
                page.erasures().isEmpty() ? 0 : page.erasures().getFirst().stamp();
        boolean followsOn =
                mayRead && bySalt.containsKey(page.salt()) && (!isReadAgain || firstStamp == firstStampOfPage);
        if (!page.complete() && !followsOn) {
            unlistedThrough = Math.max(unlistedThrough, firstStamp);
        }
        firstStampOfPage = firstStamp;
        Map<Long, Long> done = bySalt.computeIfAbsent(page.salt(), _ -> new ConcurrentHashMap<>());
        for (Privacy.Order order : page.erasures()) {
            order.fingerprints().forEach(one -> done.merge(keyOf(one), order.done(), Math::max));
        }
    }

    private static long keyOf(String fingerprint) {
        return HexFormat.fromHexDigitsToLong(fingerprint, 0, 2 * Long.BYTES);
    }
}
