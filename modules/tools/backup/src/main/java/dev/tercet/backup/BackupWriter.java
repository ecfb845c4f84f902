package dev.tercet.backup;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Operations;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes a cluster's edges and counts at one watermark, in any order, and stores them as a backup. It stores only their
 * difference from the cluster's newest earlier backup, which it verifies as it compares.
 *
 * <p>Several writers may be at one watermark at once, and a place offers no lock. So each has file names of its own, and
 * any of their manifests may be the one that stays. See also {@link Manifest#publish}.
 */
public final class BackupWriter implements AutoCloseable {
    /** A restore holds one file of each backup of a chain in memory. */
    private static final int FILE_BYTES = 8 << 20;

    private final Location location;
    private final Catalogue catalogue;
    private final Progress progress;
    private final Sorter edges;
    private final Sorter counts;
    private final List<byte[]> alerts = new ArrayList<>();
    /** False if the alerts were left out, which is not the same as there being none. */
    private boolean hasAlerts;

    private EdgeCode edgeCode = new EdgeCode(0, 0, EdgeCode.DATE_BITS);
    private long subscribers;
    private long corners;
    private long ends;
    /** The hashes of all edges' ends, according to the subscribers' contacts. */
    private long endHashes;

    /** Ends the name of each file, unless this writer has made the folder, so that no file of another backup is ever overwritten. */
    private String fileSuffix = "";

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
    }

    /** Must come before any edge. With retention off, the backup may end at a later watermark. */
    void begin(long watermark, long retentionS) {
        edgeCode = new EdgeCode(watermark, retentionS, EdgeCode.DATE_BITS);
    }

    /** Adds the edge, or removes it if it has been added. The stamps are those of {@link ExportTable#AGES}. */
    void toggleEdge(long smaller, long larger, long lastSeen, long firstSeen) {
        edgeCode.add(smaller, larger, lastSeen, Dates.of(firstSeen), edges);
    }

    void addSubscriber(long number, long triangles, long contacts) {
        counts.add(2 * number, contacts);
        counts.add(2 * number + 1, triangles);
        subscribers++;
        corners += triangles;
        ends += contacts;
        endHashes += contacts * hash(number);
    }

    /** Takes all the pieces that the source gives, which may be none. They are held in memory, at about 2 kB an alert. */
    public void addAlerts(Consumer<Consumer<AlertArchive>> source) {
        hasAlerts = true;
        source.accept(piece -> alerts.add(Json.write(piece)));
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
        require(
                watermark - edgeCode.watermark() <= EdgeCode.LASTS_MILLIS,
                "T has moved on by over three days meanwhile");
        edgeCode = edgeCode.at(watermark);
        requireEdgesToMatchContacts();
        long countChecksum = countChecksum();
        while (true) {
            Optional<Manifest> replaced = catalogue.at(watermark, countChecksum);
            Manifest manifest = storeFiles(watermark, full, replaced, warnings);
            // If another backup has appeared there meanwhile, a later one may be building on it already.
            if (catalogue.at(watermark, countChecksum).equals(replaced)) {
                manifest.publish(location);
                return manifest;
            }
        }
    }

    @Override
    public void close() {
        edges.close();
        counts.close();
    }

    /** The graph and the tallies are kept apart, so each subscriber's edges are a check of the whole reading. */
    private void requireEdgesToMatchContacts() {
        progress.begin("checking the edges", ends / 2);
        long sum = 0;
        for (Pairs sorted = counting(edgeCode.settled(edges.sorted())); sorted.next(); ) {
            sum += hash(edgeCode.smaller(sorted.first)) + hash(edgeCode.larger(sorted.first, sorted.second));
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

    private Manifest storeFiles(long watermark, boolean full, Optional<Manifest> replaced, Consumer<String> warnings) {
        fileSuffix = location.claim(Long.toString(watermark))
                ? ""
                : "." + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
        try {
            return replaced.isPresent()
                    ? storeAgain(Backup.open(location, watermark), full)
                    : store(watermark, full ? Optional.empty() : catalogue.base(edgeCode));
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            warnings.accept("Taking a full backup instead of building on an earlier one, since " + e.getMessage());
        }
        Manifest whole = store(watermark, Optional.empty());
        if (replaced.isPresent()
                && replaced.get().edgeTable().checksum() != whole.edgeTable().checksum()
                && catalogue.isBuiltOn(watermark)) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "a later backup builds on the one at " + watermark + ", so it cannot be replaced");
        }
        return whole;
    }

    /**
     * The stored edges are kept, since a later backup may build on them.
     * The alerts are new, since analysts go on working while T is frozen.
     */
    private Manifest storeAgain(Backup stored, boolean full) {
        stored.verify(progress);
        Manifest replaced = stored.manifest();
        long watermark = replaced.watermark();
        boolean joinsChain = full && replaced.previous() != null;
        progress.begin("storing the backup", ends / 2 + 2 * subscribers);
        return manifest(
                watermark,
                full ? null : replaced.previous(),
                replaced.retentionS(),
                joinsChain ? storeWhole(stored, "edges", Manifest::edgeTable) : replaced.edgeTable(),
                joinsChain ? storeWhole(stored, "counts", Manifest::countTable) : replaced.countTable(),
                hasAlerts ? storeAlerts(watermark) : replaced.alertFiles());
    }

    private Manifest.Table storeWhole(Backup stored, String name, Function<Manifest, Manifest.Table> table) {
        Checksummed pairs = stored.pairs(table, new Progress());
        Manifest.Table whole = store(
                stored.manifest().watermark(),
                name,
                pairs,
                table.apply(stored.manifest()).lowBits(),
                table,
                Optional.empty());
        stored.requireAll(table, pairs);
        return whole;
    }

    private Manifest store(long watermark, Optional<Backup> base) {
        progress.begin("storing the backup", ends / 2 + 2 * subscribers);
        return manifest(
                watermark,
                base.map(earlier -> earlier.manifest().watermark()).orElse(null),
                edgeCode.retentionS(),
                store(
                        watermark,
                        "edges",
                        edgeCode.settled(edges.sorted()),
                        edgeCode.dateBits(),
                        Manifest::edgeTable,
                        base),
                store(watermark, "counts", counts.sorted(), 0, Manifest::countTable, base),
                storeAlerts(watermark));
    }

    private Manifest manifest(
            long watermark,
            @Nullable Long previous,
            long retentionS,
            Manifest.Table edgeTable,
            Manifest.Table countTable,
            List<Manifest.File> alertFiles) {
        return new Manifest(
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
                System.currentTimeMillis(),
                catalogue.cluster().firstStamp());
    }

    private Manifest.Table store(
            long watermark,
            String name,
            Pairs pairs,
            int lowBits,
            Function<Manifest, Manifest.Table> table,
            Optional<Backup> base) {
        List<Manifest.File> files = new ArrayList<>();
        PairCodec.Writer writer =
                new PairCodec.Writer(FILE_BYTES, lowBits, bytes -> storeFile(watermark, name, bytes, files));
        Checksummed now = new Checksummed(counting(pairs));
        if (base.isPresent()) {
            Checksummed then = base.get().pairs(table, new Progress());
            Difference.of(List.of(then, now)).forEach(writer);
            base.get().requireAll(table, then);
        } else {
            now.forEach(writer);
        }
        writer.flush();
        return new Manifest.Table(now.checksum(), files, lowBits);
    }

    private List<Manifest.File> storeAlerts(long watermark) {
        List<Manifest.File> files = new ArrayList<>();
        alerts.forEach(bytes -> storeFile(watermark, "alerts", bytes, files));
        return files;
    }

    private void storeFile(long watermark, String kind, byte[] bytes, List<Manifest.File> files) {
        files.add(new Manifest.File(kind + "-" + files.size() + fileSuffix, bytes.length, Manifest.sha256(bytes)));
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
