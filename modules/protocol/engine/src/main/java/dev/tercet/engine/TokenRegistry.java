package dev.tercet.engine;

import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The registry's documents about tokens: which ones exist, and how much of its ingest quota each has reserved.
 *
 * <p>Of the nodes that want to replace one document, that nearest to the registry's leader wins nearly every time.
 * Batches wait for reservations, so those are spread over many documents, and tokens seldom compete.
 */
final class TokenRegistry {
    private static final String LIST_KEY = "tokens";
    /** Before format 10, this one document had the reservations of all tokens. */
    private static final String QUOTA_KEY = "ingest-quota";

    private static final int SPREAD_FROM_FORMAT = 10;
    private static final int QUOTA_DOCUMENTS = 1_024;
    private static final long DAY_MILLIS = 86_400_000;
    private static final long LISTED_AFTER_EXPIRY_MILLIS = 30 * DAY_MILLIS;
    /** An entry takes 540 bytes at most, so the list stays under 3 MB. */
    private static final int MAX_TOKENS = 4_000;

    record Listed(List<Token> tokens) {}

    /** @param day since 1970, in UTC */
    record Reserved(String tokenId, long day, long records) {}

    record Reservations(List<Reserved> reserved) {}

    private final Scheduler scheduler;
    private final Registry registry;
    private final LongSupplier agreedMillis;
    private final IntSupplier format;
    private final Set<Token> unlisted = new LinkedHashSet<>();
    private final Signal listingEnded;
    private boolean isListing;

    TokenRegistry(Scheduler scheduler, Registry registry, LongSupplier agreedMillis, IntSupplier format) {
        this.scheduler = scheduler;
        this.registry = registry;
        this.agreedMillis = agreedMillis;
        this.format = format;
        listingEnded = new Signal(scheduler);
    }

    List<Token> tokens() {
        return listIn(scheduler.await(registry.read(LIST_KEY))).tokens;
    }

    /** A node lists all its waiting tokens in one write, so that they do not compete with each other. */
    void register(Token signed) {
        Token token = format.getAsInt() < Revocations.ISSUES_FORMAT ? signed.withIssues(null) : signed;
        unlisted.add(token);
        listingEnded.await(() -> !isListing);
        isListing = true;
        try {
            while (unlisted.contains(token)) {
                tryToList(token);
            }
        } finally {
            isListing = false;
            listingEnded.fire();
        }
    }

    private void tryToList(Token own) {
        Registry.Document document = scheduler.await(registry.read(LIST_KEY));
        long expiredBefore = agreedMillis.getAsLong() - LISTED_AFTER_EXPIRY_MILLIS;
        List<Token> kept = listIn(document).tokens.stream()
                .filter(listed -> listed.expires() == null || listed.expires() > expiredBefore)
                .toList();
        Map<String, Token> byId = new LinkedHashMap<>();
        // An entry that lacks its token's issues gets them now.
        Stream.concat(kept.stream(), Stream.concat(Stream.of(own), unlisted.stream()))
                .forEach(token -> byId.merge(token.id(), token, (one, other) -> one.issues() == null ? other : one));
        List<Token> all = byId.values().stream().limit(MAX_TOKENS).toList();
        Set<String> ids = all.stream().map(Token::id).collect(Collectors.toSet());
        if (!ids.contains(own.id())) {
            throw new TercetException(ErrorCode.CONFLICT, "a cluster lists at most " + MAX_TOKENS + " tokens");
        }
        if (all.equals(kept) || replace(LIST_KEY, document, new Listed(all))) {
            unlisted.removeIf(token -> ids.contains(token.id()));
        }
    }

    /** See {@link dev.tercet.api.Operations#reserveRecords}. */
    long reserveRecords(Token token, long wanted) {
        return changeReserved(token, used -> {
            long granted = Math.min(wanted, Objects.requireNonNullElse(token.recordsPerDay(), Long.MAX_VALUE) - used);
            if (granted <= 0) {
                throw exhausted(token);
            }
            return granted;
        });
    }

    static TercetException exhausted(Token token) {
        return new TercetException(
                ErrorCode.QUOTA_EXCEEDED,
                "the token of " + token.name() + " has used its quota of " + token.recordsPerDay()
                        + " records a day; the quota starts again at midnight UTC");
    }

    /** Those that were reserved yesterday could have been spent today as well. */
    void returnRecords(Token token, long records) {
        AtomicBoolean mayBeWritten = new AtomicBoolean();
        try {
            changeReserved(token, used -> {
                mayBeWritten.set(true);
                return -Math.min(records, used);
            });
        } catch (TercetException failure) {
            throw mayBeWritten.get() ? new TercetException(ErrorCode.IN_DOUBT, failure.getMessage()) : failure;
        }
    }

    /** @param changeOf gives the change, from what the token has reserved today */
    private long changeReserved(Token token, LongUnaryOperator changeOf) {
        while (true) {
            // On the day of an upgrade, the token has reservations in both documents.
            boolean isSpread = format.getAsInt() >= SPREAD_FROM_FORMAT;
            String key = isSpread ? quotaKeyOf(token.id()) : QUOTA_KEY;
            CompletableFuture<Registry.Document> other = registry.read(isSpread ? QUOTA_KEY : quotaKeyOf(token.id()));
            Registry.Document document = scheduler.await(registry.read(key));
            List<Reserved> all = reservedIn(document);
            List<Reserved> elsewhere = reservedIn(scheduler.await(other));
            long today = agreedMillis.getAsLong() / DAY_MILLIS;
            Reserved before = entryOf(token, today, all);
            long change = changeOf.applyAsLong(before.records + entryOf(token, today, elsewhere).records);
            // Yesterday's entries stay, because around midnight another node may still be in that day.
            List<Reserved> next = Stream.concat(
                            all.stream().filter(entry -> entry.day >= today - 1 && !entry.equals(before)),
                            Stream.of(new Reserved(token.id(), today, before.records + change)))
                    .toList();
            if (replace(key, document, new Reservations(next))) {
                return change;
            }
        }
    }

    static String quotaKeyOf(String tokenId) {
        return QUOTA_KEY + "-" + Math.floorMod(tokenId.hashCode(), QUOTA_DOCUMENTS);
    }

    private static Reserved entryOf(Token token, long day, List<Reserved> all) {
        return all.stream()
                .filter(entry -> entry.tokenId.equals(token.id()) && entry.day == day)
                .findFirst()
                .orElse(new Reserved(token.id(), day, 0));
    }

    private static List<Reserved> reservedIn(Registry.Document document) {
        return document.version() == Registry.ABSENT
                ? List.of()
                : Json.read(document.bytes(), Reservations.class).reserved;
    }

    private boolean replace(String key, Registry.Document read, Object next) {
        return scheduler.await(registry.write(key, Json.write(next), read.version()));
    }

    private static Listed listIn(Registry.Document document) {
        return document.version() == Registry.ABSENT
                ? new Listed(List.of())
                : Json.read(document.bytes(), Listed.class);
    }
}
