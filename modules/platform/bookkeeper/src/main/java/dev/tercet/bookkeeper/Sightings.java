package dev.tercet.bookkeeper;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * With which {@link VoterMemory} this process has itself seen each other voter run.
 *
 * <p>A voter may start cold on a reply from here, and have writes committed that never arrive here, its new token among
 * them. So the token in this copy of the registry holds only if the voter has been seen to run with it after its last
 * question with another. A process that has just started does not know what it was asked before, and has seen nothing.
 * Thread-safe.
 */
final class Sightings {
    /** By voter, the last call for its token. A call that is dropped counts for nothing, however late its reply comes. */
    private final Map<Long, CompletableFuture<Long>> looks = new HashMap<>();

    /** Must come before any reply to that question. */
    synchronized void noteQuestion(long voter, long token) {
        if (!confirm(voter, token)) {
            looks.remove(voter);
        }
    }

    /** Whether the voter has been seen to run with this token. */
    synchronized boolean confirm(long voter, long token) {
        CompletableFuture<Long> look = looks.get(voter);
        return look != null && look.state() == Future.State.SUCCESS && look.resultNow() == token;
    }

    /**
     * Calls the voter if it has not been seen yet, or if the registry says that it has moved. It does not block.
     *
     * @param stored see {@link VoterServer#memoryOf}
     */
    synchronized void refresh(long voter, long stored, Supplier<CompletableFuture<Long>> call) {
        CompletableFuture<Long> look = looks.get(voter);
        if (look == null
                || look.isCompletedExceptionally()
                || (look.isDone() && stored != VoterMemory.NO_TOKEN && !confirm(voter, stored))) {
            looks.put(voter, call.get());
        }
    }
}
