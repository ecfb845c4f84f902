package dev.tercet.backup;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Operations;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes a cluster's edges and counts at one watermark, in any order, and stores them as a backup. It stores only their
 * difference from the cluster's newest earlier backup, which it verifies as it compares.
 */
public final class BackupWriter implements AutoCloseable {
    /** A restore holds one file of each backup of a chain in memory. */
    private static final int FILE_BYTES = 8 << 20;

    private final Location location;
    private final Catalogue catalogue;
    private final Progress progress;
    private final Sorter edges;
    private final Sorter counts;
    private final Sorter ages;
    private final List<byte[]> alerts = new ArrayList<>();
    private AgeCode ageCode = new AgeCode(0, 0);
    private long subscribers;
    private long corners;
    private long ends;
    /** The hashes of all edges' ends, according to the subscribers' contacts. */
    private long endHashes;

    /** Files are numbered from here, so that none of a backup which is being replaced is overwritten. */
    private int firstFileNumber;

    /**
     * Fails with CONFLICT if the location is another cluster's.
     *
     * @param scratch a folder with room for about two full backups
     */
    public BackupWriter(Location location, Operations.Identity cluster, Path scratch, Progress progress) {
        this.location = location;
        this.catalogue = new Catalogue(location, cluster);
        catalogue.requireNoStranger();
        this.progress = progress;
        this.edges = new Sorter(scratch);
        this.counts = new Sorter(scratch);
        this.ages = new Sorter(scratch);
    }

    /** Adds the edge, or removes it if it has been added. */
    void toggleEdge(long smaller, long larger) {
        edges.add(smaller, larger);
    }

    /** Must come before {@link #addAge}. */
    void keepAges(long watermark, long retentionS) {
        ageCode = new AgeCode(watermark, retentionS);
    }

    void addAge(long smaller, long larger, long lastSeen) {
        ages.add(smaller, ageCode.pack(larger, lastSeen));
    }

    void addSubscriber(long number, long triangles, long contacts) {
        counts.add(2 * number, contacts);
        counts.add(2 * number + 1, triangles);
        subscribers++;
        corners += triangles;
        ends += contacts;
        endHashes += contacts * hash(number);
    }

    /** They are held in memory, and take about 2 kB each. */
    public void addAlerts(AlertArchive piece) {
        alerts.add(Json.write(piece));
    }

    void requireTotals(long triangles, long edgeCount) {
        require(corners == 3 * triangles && ends == 2 * edgeCount, "the subscribers do not add up to the whole graph");
    }

    /**
     * If T has not moved since the last backup, this one takes its place, and keeps those of its files that still serve.
     *
     * @param full whether to store everything, even if there is an earlier backup
     * @param warnings is told if an earlier backup is damaged, so that this one has to be full
     */
    public Manifest finish(long watermark, boolean full, Consumer<String> warnings) {
        requireEdgesToMatchContacts();
        Optional<Manifest> replaced = catalogue.at(watermark, countChecksum());
        firstFileNumber = replaced.map(Manifest::nextFileNumber).orElse(0);
        try {
            if (replaced.isPresent() && (!full || replaced.get().previous() == null)) {
                return storeAlertsBeside(replaced.get());
            }
            return store(
                    watermark, full ? Optional.empty() : catalogue.base(watermark, ageCode.retentionS()), replaced);
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            warnings.accept("Taking a full backup instead of building on an earlier one, since " + e.getMessage());
            return store(watermark, Optional.empty(), replaced);
        }
    }

    @Override
    public void close() {
        edges.close();
        counts.close();
        ages.close();
    }

    /** The graph and the tallies are kept apart, so each subscriber's edges are a check of the whole reading. */
    private void requireEdgesToMatchContacts() {
        progress.begin("checking the edges", ends / 2);
        long sum = 0;
        for (Pairs sorted = counting(edges.sorted()); sorted.next(); ) {
            sum += hash(sorted.first) + hash(sorted.second);
        }
        require(sum == endHashes, "the edges do not match the subscribers' contacts");
    }

    private static long hash(long number) {
        return Numbers.hash(number, 1);
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new TercetException(ErrorCode.INTERNAL, problem + ", so no backup was stored");
        }
    }

    private long countChecksum() {
        Checksummed own = new Checksummed(counts.sorted());
        own.forEach((_, _) -> {});
        return own.checksum();
    }

    /** Analysts go on working while T is frozen, so the alerts may have changed although the graph has not. */
    private Manifest storeAlertsBeside(Manifest replaced) {
        Backup.open(location, replaced.watermark()).verify(progress);
        return publish(
                replaced.watermark(),
                replaced.previous(),
                replaced.retentionS(),
                replaced.edgeTable(),
                replaced.countTable(),
                alerts.isEmpty() ? replaced.alertFiles() : storeAlerts(replaced.watermark()));
    }

    private Manifest store(long watermark, Optional<Backup> base, Optional<Manifest> replaced) {
        progress.begin("storing the backup", ends / 2 + 2 * subscribers);
        Manifest.Table edgeTable =
                store(watermark, "edges", ageCode.join(edges.sorted(), ages.sorted()), Manifest::edgeTable, base);
        // A second reading can give the edges other ages.
        if (replaced.isPresent()
                && replaced.get().edgeTable().checksum() != edgeTable.checksum()
                && catalogue.isBuiltOn(watermark)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "a later backup builds on the one at " + watermark + ", so it cannot be replaced");
        }
        return publish(
                watermark,
                base.map(earlier -> earlier.manifest().watermark()).orElse(null),
                ageCode.retentionS(),
                edgeTable,
                store(watermark, "counts", counts.sorted(), Manifest::countTable, base),
                storeAlerts(watermark));
    }

    private Manifest publish(
            long watermark,
            @Nullable Long previous,
            long retentionS,
            Manifest.Table edgeTable,
            Manifest.Table countTable,
            List<Manifest.File> alertFiles) {
        Manifest manifest = new Manifest(
                Manifest.FORMAT,
                watermark,
                corners / 3,
                ends / 2,
                previous,
                retentionS,
                edgeTable,
                countTable,
                alertFiles,
                catalogue.cluster().name(),
                System.currentTimeMillis());
        location.write(Manifest.name(watermark), manifest.encode());
        return manifest;
    }

    private Manifest.Table store(
            long watermark, String name, Pairs pairs, Function<Manifest, Manifest.Table> table, Optional<Backup> base) {
        List<Manifest.File> files = new ArrayList<>();
        PairCodec.Writer writer = new PairCodec.Writer(FILE_BYTES, bytes -> storeFile(watermark, name, bytes, files));
        Checksummed now = new Checksummed(counting(pairs));
        if (base.isPresent()) {
            Checksummed then = base.get().pairs(table, new Progress());
            Difference.of(List.of(then, now)).forEach(writer);
            base.get().requireAll(table, then);
        } else {
            now.forEach(writer);
        }
        writer.flush();
        return new Manifest.Table(now.checksum(), files);
    }

    private List<Manifest.File> storeAlerts(long watermark) {
        List<Manifest.File> files = new ArrayList<>();
        alerts.forEach(bytes -> storeFile(watermark, "alerts", bytes, files));
        return files;
    }

    private void storeFile(long watermark, String kind, byte[] bytes, List<Manifest.File> files) {
        files.add(
                new Manifest.File(kind + "-" + (firstFileNumber + files.size()), bytes.length, Manifest.sha256(bytes)));
        location.write(watermark + "/" + files.getLast().name(), bytes);
    }

    private Pairs counting(Pairs source) {
        return new Pairs() {
            @Override
            boolean next() {
                boolean hasMore = source.next();
                first = source.first;
                second = source.second;
                progress.advance(1);
                return hasMore;
            }
        };
    }
}
