package dev.tercet.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Aligned columns. One whose heading starts with {@code >} is aligned to the right. */
final class Table {
    private final String[] headings;
    private final List<List<String>> rows = new ArrayList<>();

    Table(String... headings) {
        this.headings = headings;
        row(Stream.of(headings).map(heading -> heading.replace(">", "")).toArray());
    }

    void row(@Nullable Object... cells) {
        rows.add(Stream.of(cells)
                .map(cell -> Words.printable(Objects.toString(cell, "-")))
                .toList());
    }

    @Override
    public String toString() {
        StringBuilder format = new StringBuilder();
        for (int column = 0; column < headings.length; column++) {
            format.append(headings[column].startsWith(">") ? "%" : "%-")
                    .append(width(column))
                    .append("s  ");
        }
        return rows.stream()
                .map(row -> format.toString().formatted(row.toArray()).stripTrailing() + "\n")
                .collect(Collectors.joining());
    }

    private int width(int column) {
        return rows.stream().mapToInt(row -> row.get(column).length()).reduce(1, Math::max);
    }
}
