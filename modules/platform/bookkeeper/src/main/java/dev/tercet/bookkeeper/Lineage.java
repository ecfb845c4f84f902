package dev.tercet.bookkeeper;

import dev.tercet.model.Json;
import dev.tercet.platform.Registry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.DataTree;

/**
 * The registry's document that tells one past from another. The leader adds a beat to it every second, under a random
 * token of its own. ZooKeeper's epochs cannot do that, since a copy that is started draws the same ones again.
 *
 * @param terms the last ones, oldest first
 */
record Lineage(List<Term> terms) {
    static final String KEY = "lineage";
    static final Lineage NONE = new Lineage(List.of());

    private static final int TERMS_KEPT = 32;

    /** Beats are numbered from 1, through all terms. */
    record Term(long token, long firstBeat, long lastBeat) {
        boolean has(long beat) {
            return firstBeat <= beat && beat <= lastBeat;
        }
    }

    static Lineage in(DataTree tree) {
        return of(ZooRegistry.in(tree, KEY));
    }

    static Lineage of(Registry.Document document) {
        return document.version() == Registry.ABSENT ? NONE : Json.read(document.bytes(), Lineage.class);
    }

    long lastBeat() {
        return terms.isEmpty() ? 0 : terms.getLast().lastBeat;
    }

    /** Only for a lineage that has been committed. */
    Lineage next(long token) {
        List<Term> next = new ArrayList<>(terms);
        long beat = lastBeat() + 1;
        long first = isLedBy(token) ? next.removeLast().firstBeat : beat;
        next.add(new Term(token, first, beat));
        return new Lineage(List.copyOf(next.subList(Math.max(0, next.size() - TERMS_KEPT), next.size())));
    }

    /** Whether a beat under this token is known to have been committed. */
    boolean proves(long token) {
        return tokenOf(lastBeat() - 1).equals(Optional.of(token));
    }

    /** Whether it lacks a beat that the other has seen committed. The other's last beat may never have been. */
    boolean hasForgotten(Lineage other) {
        long committed = other.lastBeat() - 1;
        boolean isTooOldToTell = !terms.isEmpty() && committed < terms.getFirst().firstBeat;
        return committed > 0 && !isTooOldToTell && !tokenOf(committed).equals(other.tokenOf(committed));
    }

    private boolean isLedBy(long token) {
        return tokenOf(lastBeat()).equals(Optional.of(token));
    }

    private Optional<Long> tokenOf(long beat) {
        return terms.stream().filter(term -> term.has(beat)).map(Term::token).findFirst();
    }
}
