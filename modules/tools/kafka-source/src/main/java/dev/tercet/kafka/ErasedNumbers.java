package dev.tercet.kafka;

import dev.tercet.api.Privacy;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the cluster's list of erasures. A full page never changes, so each is fetched once, and every check asks only
 * for the newest. Any thread may use it.
 */
final class ErasedNumbers {
    private static final Logger LOG = LoggerFactory.getLogger(ErasedNumbers.class);

    private final Function<String, Privacy.OrderPage> pages;
    private final Function<String, Privacy.Matches> summaries;
    private final boolean allowsUnlisted;

    /** For each salt, when each number was last erased. A number is known by the first 64 bits of its fingerprint. */
    private final Map<String, Map<Long, Long>> bySalt = new ConcurrentHashMap<>();

    private String cursor = Privacy.inheritedCursor(0);
    private boolean mayRead = true;
    private boolean hasWarned;
    private long lastDone = -1;
    private long unlistedThrough = -1;
    private long firstStampOfPage;
    private volatile long readingsBegun;
    private long lastReading;

    /**
     * @param pages by their cursors. It fails with FORBIDDEN for a token that may not learn who was erased
     * @param summaries what any producer may learn of a page
     * @param allowsUnlisted whether to go on although the list lacks erasures that could be undone
     */
    ErasedNumbers(
            Function<String, Privacy.OrderPage> pages,
            Function<String, Privacy.Matches> summaries,
            boolean allowsUnlisted) {
        this.pages = pages;
        this.summaries = summaries;
        this.allowsUnlisted = allowsUnlisted;
    }

    /** See {@link Destination#erasedAmong}. */
    Map<Long, Long> among(long[] numbers, long since) {
        Map<Long, Long> erased = new HashMap<>();
        if (hasAny(since, readingsBegun)) {
            bySalt.forEach((salt, done) -> {
                for (long number : numbers) {
                    Long stamp = done.get(keyOf(Privacy.fingerprint(salt, number)));
                    if (stamp != null && stamp >= since) {
                        erased.merge(number, stamp, Math::max);
                    }
                }
            });
        }
        return erased;
    }

    /** Threads that wait share the next reading. */
    private synchronized boolean hasAny(long since, long readingsBefore) {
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
                            + " new or its offsets were reset. Run the source with a token that has the role backfill"
                            + " until it has caught up, so that it can set those numbers' calls aside in the dead"
                            + " letters. Nothing is lost meanwhile");
        } else if (unlistedThrough >= since) {
            requireAgreement();
        }
        return lastDone >= since;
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
            next = mayRead ? readPage(isReadAgain) : readSummary();
        }
    }

    private @Nullable String readPage(boolean isReadAgain) {
        Privacy.OrderPage page;
        try {
            page = pages.apply(cursor);
        } catch (TercetException e) {
            if (e.code() != ErrorCode.FORBIDDEN) {
                throw e;
            }
            mayRead = false;
            return readSummary();
        }
        long firstStamp =
                page.erasures().isEmpty() ? 0 : page.erasures().getFirst().stamp();
        boolean followsOn = bySalt.containsKey(page.salt()) && (!isReadAgain || firstStamp == firstStampOfPage);
        if (!page.complete() && !followsOn) {
            unlistedThrough = Math.max(unlistedThrough, firstStamp);
        }
        firstStampOfPage = firstStamp;
        Map<Long, Long> done = bySalt.computeIfAbsent(page.salt(), _ -> new ConcurrentHashMap<>());
        for (Privacy.Order order : page.erasures()) {
            order.fingerprints().forEach(one -> done.merge(keyOf(one), order.done(), Math::max));
            lastDone = Math.max(lastDone, order.done());
        }
        return page.next();
    }

    private @Nullable String readSummary() {
        Privacy.Matches page = summaries.apply(cursor);
        lastDone = page.last() > 0 ? Math.max(lastDone, page.last()) : lastDone;
        unlistedThrough = page.complete() ? unlistedThrough : Math.max(unlistedThrough, 0);
        return page.next();
    }

    private static long keyOf(String fingerprint) {
        return HexFormat.fromHexDigitsToLong(fingerprint, 0, 2 * Long.BYTES);
    }
}
