package dev.tercet.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The pages of one listing, read until they end, repeat a row or lead in a circle. */
record Pages(List<Page> all) {
    record Page(
            long watermark, List<List<Long>> rows, @Nullable String next) {}

    /** @param afterPage hears whether each was full of new rows, so no more are full than the true rows fill */
    static Question.Result read(Function<@Nullable String, Page> pageAt, int limit, Consumer<Boolean> afterPage) {
        List<Page> all = new ArrayList<>();
        Set<String> cursors = new HashSet<>();
        Set<List<Long>> rows = new HashSet<>();
        String cursor = null;
        boolean isNew;
        do {
            Page page = pageAt.apply(cursor);
            all.add(page);
            isNew = page.rows.stream().allMatch(rows::add);
            afterPage.accept(isNew && page.rows.size() == limit);
            cursor = page.next;
        } while (cursor != null && isNew && cursors.add(cursor));
        return new Question.Result(all.getFirst().watermark, new Pages(all));
    }

    List<List<Long>> rows() {
        return all.stream().flatMap(page -> page.rows.stream()).toList();
    }

    /** The rows may come in any order. */
    Optional<String> fault(List<List<Long>> expected, int limit) {
        if (all.stream().anyMatch(page -> page.watermark != all.getFirst().watermark || page.rows.size() > limit)) {
            return Optional.of("the pages differ in watermark, or are too long");
        }
        if (all.getLast().next != null) {
            return Optional.of("the pages repeat themselves");
        }
        List<List<Long>> rows = rows();
        List<List<Long>> missing = without(expected, rows);
        List<List<Long>> extra = without(rows, expected);
        return missing.isEmpty() && extra.isEmpty() && rows.size() == expected.size()
                ? Optional.empty()
                : Optional.of(
                        "the recount has %d rows, with %s and without %s".formatted(expected.size(), missing, extra));
    }

    private static List<List<Long>> without(List<List<Long>> rows, List<List<Long>> others) {
        Set<List<Long>> left = new HashSet<>(others);
        return rows.stream().filter(row -> !left.contains(row)).toList();
    }

    @Override
    public String toString() {
        return rows().size() + " rows in " + all.size() + " pages";
    }
}
