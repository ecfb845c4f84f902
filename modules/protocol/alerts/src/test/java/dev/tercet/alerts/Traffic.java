package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/** Made-up calls, and the rings that were planted among them. */
final class Traffic {
    /** Scans start here. Calls before it are the network's past. */
    static final long START = 200 * 86_400_000L;

    /** @param stamp 0 for a backfill without a date */
    record Call(long one, long other, long stamp) {}

    /** @param traits such as "staged", by which recall is broken down */
    record Planted(List<Long> members, List<String> traits) {}

    final List<Call> calls = new ArrayList<>();
    final List<Planted> rings = new ArrayList<>();
    /** Groups that form too, and are no rings. */
    final List<Planted> innocents = new ArrayList<>();

    final long end;

    Traffic(int seconds) {
        this.end = START + seconds * 1000L;
    }

    void backfill(long one, long other) {
        if (one != other) {
            calls.add(new Call(one, other, 0));
        }
    }

    void connect(List<Long> members, BooleanSupplier isLinked, DoubleSupplier when) {
        for (int one = 0; one < members.size(); one++) {
            for (int other = 0; other < one; other++) {
                if (isLinked.getAsBoolean()) {
                    call(members.get(one), members.get(other), when.getAsDouble());
                }
            }
        }
    }

    /** Stamps are rounded to an epoch, as the cluster's are. */
    void call(long one, long other, double stamp) {
        if (one != other && stamp <= end) {
            calls.add(new Call(one, other, Math.max(100, (long) stamp / 100 * 100)));
        }
    }
}
