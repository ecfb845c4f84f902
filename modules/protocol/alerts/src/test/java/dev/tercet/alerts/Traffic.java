package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.List;

/** Made-up calls, and the rings that were planted among them. */
final class Traffic {
    /** Scans start here. Calls before it are the network's past. */
    static final long START = 100_000_000;

    record Call(long one, long other, long stamp) {}

    /** @param traits such as "staged", by which recall is broken down */
    record Planted(List<Long> members, List<String> traits) {}

    final List<Call> calls = new ArrayList<>();
    final List<Planted> rings = new ArrayList<>();
    final long end;

    Traffic(int seconds) {
        this.end = START + seconds * 1000L;
    }

    /** Stamps are rounded to an epoch, as the cluster's are. */
    void call(long one, long other, double stamp) {
        if (one != other && stamp <= end) {
            calls.add(new Call(one, other, Math.max(100, (long) stamp / 100 * 100)));
        }
    }
}
