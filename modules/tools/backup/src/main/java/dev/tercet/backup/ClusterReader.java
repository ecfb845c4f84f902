package dev.tercet.backup;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.api.Privacy;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.TercetException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads a running cluster at one watermark, in several shares at once.
 *
 * <p>A large graph takes too long to read at one T, since each page must undo all changes since. So the edges are read in rounds, and each
 * round moves the export to the newest T: the cluster then first sends those of the edges so far that have changed.
 * The subscribers are far fewer, and are read after that.
 *
 * <p>With retention on, all edges are read at the first T. Most records change an age, so
 * a round would have about as much to send again as the cluster has counted.
 */
public final class ClusterReader {
    private static final int PAGES_A_ROUND = 100;

    private final List<Answers> clients;
    private final Executor executor;
    private final int pageRows;
    private final Runnable giveWay;
    private final Progress progress;
    private volatile boolean hasFailed;

    /**
     * @param clients one for each share
     * @param giveWay runs before each page of edges, and may pause while the cluster is busy
     */
    public ClusterReader(List<Answers> clients, Executor executor, int pageRows, Runnable giveWay, Progress progress) {
        this.giveWay = giveWay;
        this.clients = clients;
        this.executor = executor;
        this.pageRows = pageRows;
        this.progress = progress;
    }

    /**
     * Returns the watermark at which the writer now has everything. It is not before {@code start}, nor after its {@code at}.
     *
     * @param retention the cluster's, as it was at about the start
     */
    public long into(BackupWriter writer, Moment start, Privacy.Retention retention) {
        Answers.Count whole = clients.getFirst().count(start);
        long retentionS = windowAt(whole.watermark(), retention);
        writer.begin(whole.watermark(), retentionS);
        Consumer<long[]> toggle = row -> writer.toggleEdge(row[0], row[1], row[2], row[3]);
        if (retentionS == 0) {
            whole = readEdges(ExportTable.AGES, whole, start.at() != null, toggle);
        }
        progress.begin("reading subscribers", 2 * whole.edges());
        readAt(whole.watermark(), ExportTable.SUBSCRIBERS, row -> {
            writer.addSubscriber(row[0], row[1], row[2]);
            progress.advance(row[2]);
        });
        writer.requireTotals(whole.triangles(), whole.edges());
        if (retentionS > 0) {
            readEdges(ExportTable.AGES, whole, true, toggle);
        }
        return whole.watermark();
    }

    /**
     * The seconds that were in force at a watermark, which a frozen T may have kept far behind the present setting. The
     * first era also holds before its start, since a restored cluster has ages before its first epoch.
     */
    private static long windowAt(long watermark, Privacy.Retention retention) {
        return retention.eras().stream()
                .reduce((earlier, era) ->
                        era.from() >= 0 && era.from() * retention.epochMs() <= watermark ? era : earlier)
                .map(RetentionPolicy.Era::seconds)
                .orElse(0L);
    }

    /**
     * Gives the sink every edge at one watermark, in order, and returns the count there. It is not before {@code start}.
     *
     * @param scratch a folder with room for about a full backup
     */
    public Answers.Count edgesInto(PairSink sink, Answers.Count start, Path scratch) {
        try (Sorter sorter = new Sorter(scratch)) {
            Answers.Count whole = readEdges(ExportTable.EDGES, start, false, row -> sorter.add(row[0], row[1]));
            progress.begin("writing edges", whole.edges());
            long edges = 0;
            for (Pairs sorted = sorter.sorted(); sorted.next(); edges++) {
                sink.add(sorted.first, sorted.second);
                progress.advance(1);
            }
            if (edges != whole.edges()) {
                throw new TercetException(ErrorCode.INTERNAL, "the rows do not add up to " + whole.edges() + " edges");
            }
            return whole;
        }
    }

    /** @param toggle is given an edge again whenever it has arrived or left since it was last given */
    private Answers.Count readEdges(
            ExportTable table, Answers.Count start, boolean staysThere, Consumer<long[]> toggle) {
        Answers.Count whole = start;
        progress.begin("reading edges", whole.edges());
        List<Share> edges = shares(table, row -> {
            toggle.accept(row);
            progress.advance(1);
        });
        while (!round(edges, whole.watermark(), staysThere ? Integer.MAX_VALUE : PAGES_A_ROUND)) {
            whole = clients.getFirst().count(Moment.atLeast(whole.watermark()));
        }
        edges.forEach(Share::finish);
        return whole;
    }

    private void readAt(long watermark, ExportTable table, Consumer<long[]> sink) {
        List<Share> shares = shares(table, sink);
        round(shares, watermark, Integer.MAX_VALUE);
        shares.forEach(Share::finish);
    }

    private List<Share> shares(ExportTable table, Consumer<long[]> sink) {
        return IntStream.range(0, clients.size())
                .mapToObj(index -> new Share(table, index, sink))
                .toList();
    }

    /** Returns whether every share has reached its end. */
    private boolean round(List<Share> shares, long watermark, int pages) {
        List<CompletableFuture<Boolean>> ended = new ArrayList<>();
        shares.forEach(share -> ended.add(CompletableFuture.supplyAsync(() -> share.read(watermark, pages), executor)));
        try {
            CompletableFuture.allOf(ended.toArray(CompletableFuture[]::new)).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        return ended.stream().allMatch(CompletableFuture::join);
    }

    private final class Share {
        private final ExportTable table;
        private final Answers client;
        private final Consumer<long[]> sink;
        private String cursor;
        private long fewestFields = Long.MAX_VALUE;
        /** Held back, since it has no cursor with which to move it to a later T. Such a round reads it again. */
        private long[][] lastPage = {};

        Share(ExportTable table, int index, Consumer<long[]> sink) {
            this.table = table;
            this.client = clients.get(index);
            this.sink = sink;
            this.cursor = index + "/" + clients.size();
        }

        boolean read(long watermark, int pages) {
            for (int read = 0; read < pages && !hasFailed; read += isMoving() ? 0 : 1) {
                if (table != ExportTable.SUBSCRIBERS) {
                    giveWay.run();
                }
                Answers.ExportPage page = fetch(watermark);
                String next = page.next();
                if (next == null) {
                    lastPage = page.rows();
                    return true;
                }
                deliver(page.rows());
                cursor = next;
                fewestFields = Math.min(fewestFields, fields());
            }
            return false;
        }

        /**
         * A cursor has more fields while a move is under way. A move takes a page for each part so far, so rounds that
         * counted those pages could consist of nothing else.
         */
        private boolean isMoving() {
            return fields() > fewestFields;
        }

        private long fields() {
            return cursor.chars().filter(separator -> separator == '_').count();
        }

        void finish() {
            deliver(lastPage);
        }

        private Answers.ExportPage fetch(long watermark) {
            try {
                return client.export(table, pageRows, cursor, Moment.asOf(watermark));
            } catch (RuntimeException e) {
                hasFailed = true;
                throw e;
            }
        }

        private void deliver(long[][] rows) {
            synchronized (ClusterReader.this) {
                for (long[] row : rows) {
                    sink.accept(row);
                }
            }
        }
    }
}
