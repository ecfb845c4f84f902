package dev.tercet.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a check.
 *
 * @param checked how many counts were compared with the truth
 * @param unchecked counts that a sample cannot judge: the whole graph's, and those of surging strangers
 * @param problems the first few of them, each starting with the promise that it breaks
 * @param shape of the graph, if all of it was recounted
 * @param rings null if nobody asked for rings
 * @param turnover from the first answer to the last; only for {@code settled}
 */
public record Verdict(
        boolean ok,
        List<String> methods,
        long checked,
        long unchecked,
        long problemCount,
        List<String> problems,
        @Nullable GraphShape shape,
        @Nullable RingScore rings,
        @Nullable Turnover turnover) {
    static final String GAP = "history: ";

    /** Whether a promise was seen to be broken. Otherwise any problems only say what could not be checked. */
    public boolean breaksAPromise() {
        return problemCount
                > problems.stream().filter(text -> text.startsWith(GAP)).count();
    }

    /** Of edges. */
    public record Turnover(long arrived, long departed) {}
}
