package dev.tercet.workload;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects what the checks find. Thread-safe. */
final class Findings {
    private static final int MAX_LISTED = 20;

    private final Set<String> methods = new LinkedHashSet<>();
    private final List<String> problems = new ArrayList<>();
    private long problemCount;
    private long checked;
    private long unchecked;
    private Verdict.@Nullable Turnover turnover;

    synchronized void used(String method) {
        methods.add(method);
    }

    synchronized void problem(String text) {
        if (problemCount++ < MAX_LISTED) {
            problems.add(text);
        }
    }

    /** Something that could not be checked. */
    void gap(String text) {
        problem(Verdict.GAP + text);
    }

    synchronized void compare(long number, long watermark, Workload.Totals truth, long triangles, long edges) {
        checked++;
        if (truth.triangles() != triangles || truth.edges() != edges) {
            problem("exact: at %d, %s has %d triangles and %d edges, but the answer was %d and %d"
                    .formatted(
                            watermark,
                            number == Recount.GRAPH ? "the graph" : number,
                            truth.triangles(),
                            truth.edges(),
                            triangles,
                            edges));
        }
    }

    synchronized void check(boolean holds, Supplier<String> problem) {
        checked++;
        if (!holds) {
            problem(problem.get());
        }
    }

    synchronized void found(Verdict.Turnover ofEdges) {
        turnover = ofEdges;
    }

    synchronized void skip() {
        unchecked++;
    }

    synchronized Verdict verdict(@Nullable GraphShape shape, @Nullable RingScore rings) {
        if (checked == 0) {
            gap("there was no answer to check");
        }
        return new Verdict(
                problemCount == 0,
                List.copyOf(methods),
                checked,
                unchecked,
                problemCount,
                List.copyOf(problems),
                shape,
                rings,
                turnover);
    }
}
