package dev.tercet.backup;

import dev.tercet.api.ExportTable;
import dev.tercet.model.Json;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The pages that have been read of one part, each in a file, in the order of time. Once they have all its edges, the draft
 * follows the part's changes, so that it can be closed at any later watermark.
 */
final class Draft {
    /**
     * @param began the watermark of its first page
     * @param cursor null once it has every edge
     */
    record State(
            int parts, long began, long watermark, @Nullable String cursor, int pages, Sums sums) {}

    /** @param sums of its edges and its subscribers */
    record Closed(long watermark, int edgePages, int countPages, Sums sums) {}

    private final DraftFolder folder;
    private final DraftCipher cipher;
    private final int part;
    private final int parts;

    /** Its states with every edge since it was opened, by their watermarks. */
    private final TreeMap<Long, State> whole = new TreeMap<>();

    private State state;
    private @Nullable Closed closed;
    private int pages;
    private Sums sums = Sums.ZERO;

    /** Goes on from what an earlier backup has left, unless that is beyond the watermark, or its key is forgotten. */
    Draft(DraftFolder folder, DraftCipher cipher, int part, int parts, long watermark) {
        this.folder = folder;
        this.cipher = cipher;
        this.part = part;
        this.parts = parts;
        State left = leftBehind();
        state = left != null && left.parts == parts && left.watermark <= watermark ? left : emptied();
    }

    void restart() {
        state = emptied();
        whole.clear();
        closed = null;
    }

    State state() {
        return state;
    }

    /** The first watermark at which it can be closed, or null while it lacks edges. */
    @Nullable
    Long wholeAt() {
        return whole.isEmpty() ? null : whole.firstKey();
    }

    @Nullable
    Closed closed() {
        return closed;
    }

    /**
     * Moves on to the watermark, and reads one more round of edges if it lacks any.
     *
     * @param afterPage is given the number of rows
     */
    void read(ShareReader reader, long watermark, Windows windows, IntConsumer afterPage) {
        if (state.cursor != null || state.watermark < watermark) {
            pages = state.pages;
            sums = state.sums;
            String from = Objects.requireNonNullElse(state.cursor, share() + "/" + state.watermark);
            int most = state.cursor == null ? Integer.MAX_VALUE : ShareReader.PAGES_A_ROUND;
            EdgeCode code = windows.codeAt(watermark, windows.keepsTimetableAt(watermark));
            // For so long an edge may be seen again without a change of its age. A timetable says just how long.
            long slackMillis = code.timetable() == null ? windows.slackMillisAt(watermark) : 0;
            String next = reader.read(ExportTable.AGES, from, watermark, most, page -> {
                for (long[] row : page.rows()) {
                    sums = sums.plusEdge(row[0], row[1], DraftPage.signOf(row));
                    row[2] += row[2] == page.watermark() ? slackMillis : 0;
                }
                if (page.rows().length > 0) {
                    folder.files().write(name("edges-" + pages++), DraftPage.ofEdges(page.rows(), code, cipher));
                }
                afterPage.accept(page.rows().length);
            });
            save(new State(parts, Math.min(state.began, watermark), watermark, next, pages, sums));
        }
        if (state.cursor == null) {
            whole.put(state.watermark, state);
        }
    }

    /** Reads the last changes, the subscribers and any days. The watermark must not be before {@link #wholeAt}. */
    void close(ShareReader reader, long watermark, Windows windows, boolean withDays) {
        whole.tailMap(watermark, false).clear();
        save(whole.lastEntry().getValue());
        read(reader, watermark, windows, _ -> {});
        pages = 0;
        sums = state.sums;
        reader.read(ExportTable.SUBSCRIBERS, share(), watermark, Integer.MAX_VALUE, page -> {
            Arrays.stream(page.rows()).forEach(row -> sums = sums.plusSubscriber(row[0], row[1], row[2]));
            if (page.rows().length > 0) {
                folder.files().write(name("counts-" + pages++), DraftPage.ofSubscribers(page.rows(), cipher));
            }
        });
        if (withDays) {
            reader.read(ExportTable.DAYS, share(), watermark, Integer.MAX_VALUE, page -> {
                if (page.rows().length > 0) {
                    folder.files().write(name("counts-" + pages++), DraftPage.ofDays(page.rows(), cipher));
                }
            });
        }
        closed = new Closed(watermark, state.pages, pages, sums);
    }

    /** It must be closed. */
    PartRows rows(EdgeCode code) {
        Closed at = Objects.requireNonNull(closed);
        PartRows rows = new PartRows(code, files("edges-", at.edgePages), files("counts-", at.countPages), cipher);
        Sums.require(rows.sums().equals(at.sums), "the sorted rows of a part differ from those that were read");
        return rows;
    }

    /** What it takes on the disk. */
    long bytes() {
        return folder.bytesIn(name(""));
    }

    private String share() {
        return part + "/" + parts;
    }

    private State emptied() {
        folder.discard("part-" + part);
        return new State(parts, Long.MAX_VALUE, 0, share(), 0, Sums.ZERO);
    }

    private @Nullable State leftBehind() {
        try {
            return folder.files()
                    .read(name("state.json"))
                    .flatMap(cipher::open)
                    .map(json -> Json.read(json, State.class))
                    .orElse(null);
        } catch (UncheckedIOException damaged) {
            return null;
        }
    }

    private void save(State next) {
        folder.files().write(name("state.json"), cipher.seal(Json.write(next)));
        state = next;
    }

    private List<Path> files(String kind, int count) {
        return IntStream.range(0, count)
                .mapToObj(page -> folder.files().root().resolve(name(kind + page)))
                .toList();
    }

    private String name(String file) {
        return "part-" + part + "/" + file;
    }
}
