package dev.tercet.engine;

import dev.tercet.cluster.Digest;
import dev.tercet.cluster.Membership;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * Compares the live replicas of one graph or tally, now. An error stays in a running checksum, so it is enough that each
 * has what the furthest had at the same epoch.
 */
record Comparison(Platform platform, Membership membership, Part part, String kind, Rpc<Digest.Ask, Digest> rpc) {
    /** Fails with CONFLICT unless each is empty or matches. */
    void requireMatch() {
        Map<String, Digest> newest = new TreeMap<>();
        for (String node : membership.state().record().replicas(part)) {
            if (membership.peers().isAlive(node)) {
                newest.put(node, ask(node, Long.MAX_VALUE, node));
            }
        }
        newest.values().removeIf(Digest.EMPTY::equals);
        newest.forEach((node, own) -> {
            Map.Entry<String, Digest> furthest = Collections.max(
                    newest.entrySet(), Map.Entry.comparingByValue(Comparator.comparingLong(Digest::epoch)));
            Digest theirs = furthest.getValue().epoch() == own.epoch()
                    ? furthest.getValue()
                    : ask(furthest.getKey(), own.epoch(), node);
            if (theirs.epoch() != own.epoch()) {
                throw notCompared(node, furthest.getKey() + " has just gone back");
            }
            newest.forEach((other, its) -> {
                if (own.hasOtherDatesThan(its)
                        || (other.equals(furthest.getKey()) && theirs.checksum() != own.checksum())) {
                    throw new TercetException(
                            ErrorCode.CONFLICT, name() + " on " + node + " still differs from that on " + other);
                }
            });
        });
    }

    /** @param compared the node whose replica this is needed for */
    private Digest ask(String node, long epoch, String compared) {
        long timeoutMillis = platform.tuning().deadlines().refusalMillis;
        try {
            return platform.scheduler()
                    .await(membership.crossSite().call(node, rpc, new Digest.Ask(part, epoch), timeoutMillis));
        } catch (TercetException cannotTell) {
            throw notCompared(compared, "asking " + node + " gave: " + cannotTell.getMessage());
        }
    }

    private TercetException notCompared(String node, String why) {
        return new TercetException(
                ErrorCode.CONFLICT,
                node + " has yet to compare " + name() + " with the others (" + why
                        + "). Try again in a minute; if this stays, empty that replica");
    }

    private String name() {
        return "the " + kind + " of part " + membership.state().record().nameOf(part);
    }
}
