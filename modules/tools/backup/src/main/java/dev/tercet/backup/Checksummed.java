package dev.tercet.backup;

import dev.tercet.model.Numbers;

/** Passes pairs on, and sums their hashes. */
final class Checksummed extends Pairs {
    private final Pairs source;
    private long checksum;

    Checksummed(Pairs source) {
        this.source = source;
    }

    long checksum() {
        return checksum;
    }

    @Override
    boolean next() {
        if (!source.next()) {
            return false;
        }
        first = source.first;
        second = source.second;
        checksum += Numbers.hash(second, Numbers.hash(first, 1));
        return true;
    }
}
