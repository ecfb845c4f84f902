package dev.tercet.bookkeeper;

import dev.tercet.model.Json;
import dev.tercet.platform.Registry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.zookeeper.server.DataTree;

/**
 * The registry's document that tells one past from another. The leader adds a beat to it every second, under a random
 * token of its own. ZooKeeper's epochs cannot do that, since a copy that is started draws the same ones again.
 *
 * @param terms the last ones, oldest first
 * @param gaps those of the last changes of leader, oldest first. Formats before 8 have none.
 */
record Lineage(List<Term> terms, List<Gap> gaps) {
    static final String KEY = "lineage";
    static final Lineage NONE = new Lineage(List.of(), List.of());

    private static final int TERMS_KEPT = 32;

    /** Beats are numbered from 1, through all terms. */
    record Term(long token, long firstBeat, long lastBeat) {
        boolean has(long beat) {
            return firstBeat <= beat && beat <= lastBeat;
        }
    }

    /** This past has no write between the two zxids. */
    record Gap(long after, long before) {}

    Lineage {
        gaps = Objects.requireNonNullElse(gaps, List.of());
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
        return new Lineage(lastOf(next), gaps);
    }

    Lineage with(Gap gap) {
        return new Lineage(
                terms, lastOf(Stream.concat(gaps.stream(), Stream.of(gap)).toList()));
    }

    private static <T> List<T> lastOf(List<T> all) {
        return List.copyOf(all.subList(Math.max(0, all.size() - TERMS_KEPT), all.size()));
    }

    boolean skips(long zxid) {
        return gaps.stream().anyMatch(gap -> gap.after < zxid && zxid < gap.before);
    }

    /** Whether a beat under this token is known to have been committed. */
    boolean proves(long token) {
        return tokenOf(lastBeat() - 1).equals(Optional.of(token));
    }

    /** Whether it lacks a beat that the other has seen committed. The other's last beat may never have been. */
    boolean hasForgotten(Lineage other) {
        return lacks(other, other.lastBeat() - 1);
    }

    boolean lacksTheLastBeatOf(Lineage other) {
        return lacks(other, other.lastBeat());
    }

    /** Whether it has all of the other's beats, and a later one. */
    boolean continues(Lineage other) {
        return lastBeat() > other.lastBeat() && !lacksTheLastBeatOf(other);
    }

    private boolean lacks(Lineage other, long beat) {
        boolean isTooOldToTell = !terms.isEmpty() && beat < terms.getFirst().firstBeat;
        return beat > 0 && !isTooOldToTell && !tokenOf(beat).equals(other.tokenOf(beat));
    }

    private boolean isLedBy(long token) {
        return tokenOf(lastBeat()).equals(Optional.of(token));
    }

    private Optional<Long> tokenOf(long beat) {
        return terms.stream().filter(term -> term.has(beat)).map(Term::token).findFirst();
    }
}
