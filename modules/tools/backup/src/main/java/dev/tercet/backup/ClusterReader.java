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
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads a running cluster at one watermark, in several shares at once.
 *
 * <p>A large graph takes too long to read at one T, since each page must undo all changes since. So the edges are read in rounds, and each
 * round moves the export to the newest T: the cluster then first sends those of the edges so far that have changed.
 * The subscribers are far fewer, and are read after that. The ages of edges need no history, and come last.
 */
public final class ClusterReader {
    private static final int PAGES_A_ROUND = 100;

    /** An edge that has moved during the first attempt to date it may expire before the second. */
    private static final int DATING_ATTEMPTS = 2;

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
     * @param retentionS the cluster's, or 0 if its edges have no ages
     */
    public long into(BackupWriter writer, Moment start, long retentionS) {
        Answers.Count whole = readEdges(clients.getFirst().count(start), start.at() != null, writer::toggleEdge);

        progress.begin("reading subscribers", 2 * whole.edges());
        List<Share> subscribers = shares(ExportTable.SUBSCRIBERS, row -> {
            writer.addSubscriber(row[0], row[1], row[2]);
            progress.advance(row[2]);
        });
        round(subscribers, whole.watermark(), Integer.MAX_VALUE);
        subscribers.forEach(Share::finish);
        writer.requireTotals(whole.triangles(), whole.edges());
        if (retentionS > 0) {
            writer.keepAges(whole.watermark(), retentionS);
            readAges(whole.watermark(), whole.edges(), row -> writer.addAge(row[0], row[1], row[2]));
        }
        return whole.watermark();
    }

    /**
     * Dates the edges whose ages {@link #into} has missed. One that is gone from a later reading of the edges has expired.
     * Any other has moved or come back, and is in another reading of the ages.
     *
     * @param now should not be before the moment at which it is asked, unless T is held back
     * @param warnings is told if a reading fails. The backup has every edge without it, and must not be lost for it.
     */
    public void findMissingAges(
            BackupWriter writer,
            Supplier<Moment> now,
            Supplier<Privacy.Retention> retention,
            Supplier<Privacy.OrderPage> erasures,
            Consumer<String> warnings) {
        AgeCode code = writer.ageCode();
        boolean mayFindMore = writer.lacksAges();
        for (int attempt = 0; attempt < DATING_ATTEMPTS && mayFindMore; attempt++) {
            hasFailed = false;
            try {
                Answers.Count later = clients.getFirst().count(now.get());
                boolean hasMoved = later.watermark() > code.watermark();
                try (Sorter left = writer.newSorter()) {
                    long goneBy = (hasMoved ? readEdges(later, false, left) : later).watermark();
                    Expiries expiries = new Expiries(code, goneBy, retention.get(), erasures.get());
                    mayFindMore = writer.dateMissing(expiries.lastSeen(left.sorted()));
                }
                mayFindMore = mayFindMore && lacksAgesAfterAnotherReading(writer, later.edges()) && hasMoved;
            } catch (TercetException e) {
                warnings.accept(
                        "An attempt to find the edges that expired during this backup failed: " + e.getMessage());
            }
        }
        if (code.retentionS() > 0 && !hasStayedOn(retention, code.watermark(), warnings)) {
            writer.doubtAges();
        }
    }

    /** Turning retention off makes every edge seem new, so no age seems to be missing. This must follow the last reading of ages. */
    private static boolean hasStayedOn(
            Supplier<Privacy.Retention> retention, long watermark, Consumer<String> warnings) {
        try {
            Privacy.Retention now = retention.get();
            for (RetentionPolicy.Era era : now.eras().reversed()) {
                if (era.seconds() == 0) {
                    return false;
                } else if (era.from() >= 0 && era.from() * now.epochMs() < watermark) {
                    break;
                }
            }
            return now.retentionS() > 0;
        } catch (TercetException e) {
            warnings.accept("The check that retention has stayed on failed: " + e.getMessage());
            return false;
        }
    }

    private boolean lacksAgesAfterAnotherReading(BackupWriter writer, long edges) {
        AgeCode code = writer.ageCode();
        try (Sorter ages = writer.newSorter()) {
            readAges(code.watermark(), edges, row -> ages.add(row[0], code.pack(row[1], row[2])));
            return writer.dateMissing(code.lookUp(ages.sorted()));
        }
    }

    /**
     * Gives the sink every edge at one watermark, in order, and returns the count there. It is not before {@code start}.
     *
     * @param scratch a folder with room for about a full backup
     */
    public Answers.Count edgesInto(PairSink sink, Answers.Count start, Path scratch) {
        try (Sorter sorter = new Sorter(scratch)) {
            Answers.Count whole = readEdges(start, false, sorter);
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
    private Answers.Count readEdges(Answers.Count start, boolean staysThere, PairSink toggle) {
        Answers.Count whole = start;
        progress.begin("reading edges", whole.edges());
        List<Share> edges = shares(ExportTable.EDGES, row -> {
            toggle.add(row[0], row[1]);
            progress.advance(1);
        });
        while (!round(edges, whole.watermark(), staysThere ? Integer.MAX_VALUE : PAGES_A_ROUND)) {
            whole = clients.getFirst().count(Moment.atLeast(whole.watermark()));
        }
        edges.forEach(Share::finish);
        return whole;
    }

    private void readAges(long watermark, long edges, Consumer<long[]> sink) {
        progress.begin("reading ages", edges);
        List<Share> ages = shares(ExportTable.AGES, row -> {
            sink.accept(row);
            progress.advance(1);
        });
        round(ages, watermark, Integer.MAX_VALUE);
        ages.forEach(Share::finish);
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
