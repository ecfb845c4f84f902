package dev.tercet.http;

import dev.tercet.model.Numbers;

/**
 * The look-ups that the audit log already holds for the present ten minutes. It is a cache of fixed size: an entry that
 * is overwritten is merely recorded once more. Not thread-safe.
 */
final class RecentLookUps {
    static final long PERIOD_MS = 600_000;
    private static final int SLOTS = 1 << 18;

    record Asker(String tokenId, String client, String action, long period) {
        static Asker of(String tokenId, String client, String action, long nowMillis) {
            return new Asker(tokenId, client, action, nowMillis / PERIOD_MS);
        }
    }

    private final Asker[] askers = new Asker[SLOTS];
    private final long[] numbers = new long[SLOTS];

    boolean contains(Asker asker, long number) {
        int slot = slot(asker, number);
        return numbers[slot] == number && asker.equals(askers[slot]);
    }

    void add(Asker asker, long number) {
        int slot = slot(asker, number);
        numbers[slot] = number;
        askers[slot] = asker;
    }

    private static int slot(Asker asker, long number) {
        return (int) Numbers.hash(number, Numbers.hash(asker.hashCode(), 0)) & (SLOTS - 1);
    }
}
