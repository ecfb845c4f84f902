package dev.tercet.fakes;

import dev.tercet.platform.Ledgers;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** The ledger entries on one machine's disk. After a restart it takes no appends to older ledgers, like a real one. */
final class Bookie {
    static final class Held {
        final TreeMap<Long, byte[]> entries = new TreeMap<>();
        final Set<Long> damaged = new HashSet<>();
        long confirmed = -1;
        boolean fenced;
    }

    final TreeMap<Long, Held> ledgers = new TreeMap<>();
    private final Set<Long> createdSinceBoot = new HashSet<>();

    /** The cluster and node that first used this disk, or empty if none has. */
    private String label = "";

    /** Labels a new disk. A real bookie does not open a folder with another label. */
    boolean opensFor(String owner) {
        label = label.isEmpty() ? owner : label;
        return label.equals(owner);
    }

    void boot() {
        createdSinceBoot.clear();
    }

    void create(long ledger) {
        createdSinceBoot.add(ledger);
        ledgers.put(ledger, new Held());
    }

    /** Returns whether the entry was stored. */
    boolean append(long ledger, long entry, byte[] bytes, long confirmed) {
        Held held = ledgers.get(ledger);
        if (held == null || !createdSinceBoot.contains(ledger) || held.fenced) {
            return false;
        }
        held.entries.put(entry, bytes);
        held.confirmed = Math.max(held.confirmed, confirmed);
        return true;
    }

    long fence(long ledger) {
        Held held = ledgers.get(ledger);
        if (held == null) {
            return -1;
        }
        held.fenced = true;
        return held.confirmed;
    }

    Ledgers.Entry read(long ledger, long entry) {
        Held held = ledgers.get(ledger);
        byte[] bytes = held == null ? null : held.entries.get(entry);
        if (bytes != null) {
            return new Ledgers.Entry(Ledgers.Presence.FOUND, bytes.clone());
        }
        if (held != null && held.damaged.contains(entry)) {
            return Ledgers.Entry.damaged();
        }
        boolean neverHadIt = held != null && createdSinceBoot.contains(ledger);
        return Ledgers.Entry.notFound(neverHadIt ? Ledgers.Presence.ABSENT : Ledgers.Presence.UNSURE);
    }

    /** Stops after 1,024 entries, as the real bookie does. */
    long countIntact(long ledger, long first) {
        Held held = ledgers.get(ledger);
        long count = 0;
        while (held != null && count < 1_024 && held.entries.containsKey(first + count)) {
            count++;
        }
        return count;
    }

    void delete(long ledger) {
        ledgers.remove(ledger);
        createdSinceBoot.remove(ledger);
    }

    /** An entry that fails its checksum cannot be read, but the bookie knows that it once had it. */
    void damage(BiPredicate<Long, byte[]> isHit) {
        ledgers.values()
                .forEach(held -> held.entries
                        .entrySet()
                        .removeIf(entry ->
                                isHit.test(entry.getKey(), entry.getValue()) && held.damaged.add(entry.getKey())));
    }

    long usedBytes() {
        return ledgers.values().stream()
                .flatMap(held -> held.entries.values().stream())
                .mapToLong(bytes -> bytes.length)
                .sum();
    }

    Bookie copy() {
        Bookie copy = new Bookie();
        copy.label = label;
        ledgers.forEach((id, held) -> {
            Held same = new Held();
            same.entries.putAll(held.entries);
            same.confirmed = held.confirmed;
            copy.ledgers.put(id, same);
        });
        return copy;
    }
}
