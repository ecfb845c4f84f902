package dev.tercet.fakes;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the voters' disks mean to the {@link Ensemble}. By default they are perfect, and so mean nothing. */
interface Voting {
    Voting PERFECT = new Voting() {};

    /** Lets voters that have started join, if they may. The leader is null if there is none. */
    default void admit(@Nullable Machine leader) {}

    default boolean mayVote(Machine voter) {
        return true;
    }

    /** Whether the voter would support the candidate in an election. */
    default boolean supports(Machine voter, Machine candidate) {
        return true;
    }

    default void elected(Machine leader, List<Machine> followers) {}

    default void committed(List<Machine> followers) {}

    /** Whether a write that its client gave up on can still be committed while there is no leader. */
    default boolean commitsWithoutALeader() {
        return true;
    }
}
