package dev.tercet.engine;

import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The registry's two documents about tokens: which ones exist, and how much of its ingest quota each has reserved. */
final class TokenRegistry {
    private static final String LIST_KEY = "tokens";
    private static final String QUOTA_KEY = "ingest-quota";
    private static final long DAY_MILLIS = 86_400_000;
    private static final long LISTED_AFTER_EXPIRY_MILLIS = 30 * DAY_MILLIS;
    /** An entry takes 220 bytes at most, so the list stays under 1 MB. */
    private static final int MAX_TOKENS = 4_000;

    record Listed(List<Token> tokens) {}

    /** @param day since 1970, in UTC */
    record Reserved(String tokenId, long day, long records) {}

    record Reservations(List<Reserved> reserved) {}

    private final Scheduler scheduler;
    private final Registry registry;
    private final LongSupplier agreedMillis;

    TokenRegistry(Scheduler scheduler, Registry registry, LongSupplier agreedMillis) {
        this.scheduler = scheduler;
        this.registry = registry;
        this.agreedMillis = agreedMillis;
    }

    List<Token> tokens() {
        return tokensIn(scheduler.await(registry.read(LIST_KEY)));
    }

    void register(Token token) {
        while (true) {
            Registry.Document document = scheduler.await(registry.read(LIST_KEY));
            long expiredBefore = agreedMillis.getAsLong() - LISTED_AFTER_EXPIRY_MILLIS;
            List<Token> kept = tokensIn(document).stream()
                    .filter(listed -> listed.expires() == null || listed.expires() > expiredBefore)
                    .toList();
            if (kept.contains(token)) {
                return;
            }
            if (kept.size() >= MAX_TOKENS) {
                throw new TercetException(ErrorCode.CONFLICT, "a cluster lists at most " + MAX_TOKENS + " tokens");
            }
            List<Token> all = Stream.concat(kept.stream(), Stream.of(token)).toList();
            if (replace(LIST_KEY, document, new Listed(all))) {
                return;
            }
        }
    }

    /** See {@link dev.tercet.api.Operations#reserveRecords}. */
    long reserveRecords(Token token, long wanted) {
        while (true) {
            Registry.Document document = scheduler.await(registry.read(QUOTA_KEY));
            List<Reserved> all = document.version() == Registry.ABSENT
                    ? List.of()
                    : Json.read(document.bytes(), Reservations.class).reserved;
            long today = agreedMillis.getAsLong() / DAY_MILLIS;
            Reserved before = all.stream()
                    .filter(entry -> entry.tokenId.equals(token.id()) && entry.day == today)
                    .findFirst()
                    .orElse(new Reserved(token.id(), today, 0));
            long granted = Math.min(
                    wanted, Objects.requireNonNullElse(token.recordsPerDay(), Long.MAX_VALUE) - before.records);
            if (granted <= 0) {
                throw new TercetException(
                        ErrorCode.QUOTA_EXCEEDED,
                        "the token of " + token.name() + " has used its quota of " + token.recordsPerDay()
                                + " records a day; the quota starts again at midnight UTC");
            }
            // Yesterday's entries stay, because around midnight another node may still be in that day.
            List<Reserved> next = Stream.concat(
                            all.stream().filter(entry -> entry.day >= today - 1 && !entry.equals(before)),
                            Stream.of(new Reserved(token.id(), today, before.records + granted)))
                    .toList();
            if (replace(QUOTA_KEY, document, new Reservations(next))) {
                return granted;
            }
        }
    }

    private boolean replace(String key, Registry.Document read, Object next) {
        return scheduler.await(registry.write(key, Json.write(next), read.version()));
    }

    private static List<Token> tokensIn(Registry.Document document) {
        return document.version() == Registry.ABSENT ? List.of() : Json.read(document.bytes(), Listed.class).tokens;
    }
}
