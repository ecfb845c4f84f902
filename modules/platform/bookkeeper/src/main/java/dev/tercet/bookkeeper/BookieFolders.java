package dev.tercet.bookkeeper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * A bookie's files are in the highest of some numbered folders, and the lower ones are set aside. Damaged files are
 * left behind rather than moved, because after a failed opening RocksDB may hold on to their path until the process
 * ends.
 */
record BookieFolders(Path root) {
    Path current() throws IOException {
        return Files.createDirectories(folder(highest()));
    }

    Path entryLogs() throws IOException {
        return folder(highest()).resolve("ledgers/current");
    }

    void startAfresh(Label label) throws IOException {
        label.write(folder(highest() + 1));
    }

    List<Path> setAside() throws IOException {
        int highest = highest();
        return numbers().stream()
                .filter(number -> number < highest)
                .map(this::folder)
                .toList();
    }

    /**
     * Those that are set aside, once no live ledger is old enough to be in them.
     *
     * @param firstLedger a number that was drawn after they were set aside
     */
    List<Path> unneeded(Set<Long> live, long firstLedger) throws IOException {
        return live.stream().allMatch(ledger -> ledger > firstLedger) ? setAside() : List.of();
    }

    private Path folder(int number) {
        return root.resolve(String.valueOf(number));
    }

    private int highest() throws IOException {
        return numbers().stream().max(Integer::compare).orElse(1);
    }

    private List<Integer> numbers() throws IOException {
        return Folders.names(root).stream()
                .filter(name -> name.matches("\\d{1,9}"))
                .map(Integer::valueOf)
                .toList();
    }
}
