package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.model.RetentionPolicy;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How operators make the cluster forget: by erasure, and by retention. Calls block, and fail with a TercetException. */
public interface Privacy {
    int MAX_NUMBERS = Answers.MAX_SUBSCRIBERS;

    /** With a page's number, it makes an {@link #inheritedCursor}. */
    String INHERITED = "inherited-";

    /** @param done when the last edges leave; null if they all leave at the stamp */
    record Receipt(long stamp, @Nullable Long done) {
        public long end() {
            return done == null ? stamp : done;
        }
    }

    /** Numbers that were erased together, each as its {@link #fingerprint}. */
    record Order(long stamp, long done, List<String> fingerprints) {}

    /**
     * @param complete false once the list has been so full that its oldest orders were dropped
     * @param lost orders that were acknowledged, but given up with their lane's records, and so never carried out
     */
    record OrderPage(
            String salt,
            boolean complete,
            List<Order> erasures,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Order> lost,
            @Nullable String next) {
        public OrderPage {
            lost = Objects.requireNonNullElse(lost, List.of());
        }

        public OrderPage(String salt, boolean complete, List<Order> erasures, @Nullable String next) {
            this(salt, complete, erasures, List.of(), next);
        }
    }

    /**
     * What one page of the list says about some numbers.
     *
     * @param last when the page's last erasure was done, or 0 if it has none
     * @param erased when each of the given numbers was last erased, as far as this page tells
     * @param complete see {@link OrderPage}
     */
    record Matches(
            long last,
            Map<Long, Long> erased,
            boolean complete,
            @Nullable String next) {
        public static Matches of(OrderPage page, List<Long> numbers) {
            Map<String, Long> done = new HashMap<>();
            page.erasures.forEach(order -> order.fingerprints.forEach(one -> done.merge(one, order.done, Math::max)));
            Map<Long, Long> erased = new TreeMap<>();
            numbers.forEach(number -> erased.computeIfAbsent(number, _ -> done.get(fingerprint(page.salt, number))));
            return new Matches(
                    page.erasures.stream().mapToLong(Order::done).max().orElse(0), erased, page.complete, page.next);
        }
    }

    /**
     * A page of the list, for a producer that sends records again.
     *
     * @param through see {@link #renewReplay}. Only the last page's counts
     * @param last when the page's last erasure was done, or 0 if it has none
     * @param page it has no orders, and an empty salt, for a token that may not learn who was erased
     */
    record Check(long through, long last, OrderPage page) {
        public static Check of(long through, OrderPage page, boolean mayRead) {
            return new Check(
                    through,
                    page.erasures.stream().mapToLong(Order::done).max().orElse(0),
                    mayRead ? page : new OrderPage("", page.complete, List.of(), page.next));
        }
    }

    /** @param through it has nothing of a number whose erasure was done by this stamp; 0 if that is not known */
    record Holder(String node, String what, long through) {}

    /**
     * @param purgedThrough every erasure that was done by this stamp has left all nodes' disks
     * @param erasureS how far that may trail the present
     * @param holders those that are furthest behind
     */
    record Purge(long purgedThrough, long erasureS, List<Holder> holders) {}

    /**
     * The setting, and all else that decides when an edge leaves.
     *
     * @param since the stamp of the first epoch that has this setting
     * @param seed as text, because JSON numbers lose the low bits of a long
     */
    record Retention(
            long retentionS, long since, List<RetentionPolicy.Era> eras, int epochMs, int parts, String seed) {}

    /** @param leaving about how many of the edges are already older than a window, or all if retention is off */
    record Estimate(long edges, long leaving) {}

    /** Saves the erasure like a batch. Fails with IN_DOUBT if it may have been saved, and should be sent again. */
    Receipt erase(List<Long> numbers);

    /**
     * The erasures that were done after a stamp, in about the order of their stamps.
     *
     * @param cursor null for the first page of the cluster's own. See also {@link #inheritedCursor}.
     */
    OrderPage erasures(long since, @Nullable String cursor);

    /**
     * Returns a stamp some seconds ahead. A batch with that stamp or an earlier one undoes no acknowledged erasure, apart
     * from those that the list shows after this call.
     */
    long renewReplay();

    /** Asks every node. */
    Purge purge();

    Retention retention();

    Estimate estimate(long retentionS);

    /**
     * Returns once the setting has been given an epoch, some seconds ahead.
     *
     * @param retentionS 0 turns retention off
     * @param confirmed without it, a change that would make edges leave sooner fails with CONFLICT, and says how many.
     *     So does turning retention off if it could not be turned on again.
     */
    default Retention setRetention(long retentionS, boolean confirmed) {
        return setRetention(retentionS, confirmed, Operations.ANY_VERSION);
    }

    /** The same, but refused as in {@link Operations#havingSeen}. */
    Retention setRetention(long retentionS, boolean confirmed, int seenVersion);

    /** Lets T follow a leap of the time, which retention has made it wait at. Fails with CONFLICT if there is none. */
    void acceptLeap();

    /**
     * From page 0 on, it gives the pages that a restored cluster has from its backup, and then the cluster's own. Their
     * salts differ.
     */
    static String inheritedCursor(int page) {
        return INHERITED + page;
    }

    /** Stands for a number in the list of erasures, which outlives the number. */
    static String fingerprint(String salt, long number) {
        try {
            byte[] text = (salt + ":" + number).getBytes(StandardCharsets.UTF_8);
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text), 0, 12);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
