package dev.tercet.backup;

import java.nio.file.Path;
import java.util.List;

/**
 * Merges the {@link DraftPage pages} of one part into its two tables at one watermark.
 *
 * @param edgePages in the order of time
 */
record PartRows(EdgeCode code, List<Path> edgePages, List<Path> countPages, DraftCipher cipher) {
    Pairs edges() {
        return new Edits(code)
                .edgesAfter(edgePages.stream()
                        .map(page -> DraftPage.edits(page, code, cipher))
                        .toList());
    }

    Pairs counts() {
        return countPages.isEmpty()
                ? Pairs.none()
                : Difference.of(countPages.stream()
                        .map(page -> DraftPage.counts(page, cipher))
                        .toList());
    }

    Sums sums() {
        Sums sums = Sums.ZERO;
        for (Pairs all = edges(); all.next(); ) {
            sums = sums.plusEdge(code.smaller(all.first), code.larger(all.first, all.second), 1);
        }
        for (Pairs all = counts(); all.next() && !DayPairs.isOne(all.first); ) {
            boolean isContacts = all.first % 2 == 0;
            sums = sums.plusSubscriber(all.first / 2, isContacts ? 0 : all.second, isContacts ? all.second : 0);
        }
        return sums;
    }
}
