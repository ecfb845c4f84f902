package dev.tercet.backup;

import dev.tercet.api.AlertArchive;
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

/**
 * Takes a cluster's edges and counts at one watermark, in any order, and stores them as a backup. It stores only their
 * difference from the newest earlier backup, which it verifies as it compares.
 */
public final class BackupWriter implements AutoCloseable {
    /** A restore holds one file of each backup of a chain in memory. */
    private static final int FILE_BYTES = 8 << 20;

    /** A longer chain has too many files that must all survive. */
    private static final int MAX_CHAIN = 31;

    private final Location location;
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

    /** @param scratch a folder with room for about two full backups */
    public BackupWriter(Location location, Path scratch, Progress progress) {
        this.location = location;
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
     * @param full whether to store everything, even if there is an earlier backup
     * @param warnings is told if an earlier backup is damaged, so that this one has to be full
     */
    public Manifest finish(long watermark, boolean full, Consumer<String> warnings) {
        requireEdgesToMatchContacts();
        if (location.read(Manifest.name(watermark)).isPresent()) {
            return existing(watermark);
        }
        try {
            return store(watermark, full ? Optional.empty() : base(watermark));
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            warnings.accept("Taking a full backup instead of building on an earlier one, since " + e.getMessage());
            return store(watermark, Optional.empty());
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

    /** T has not moved since the last backup. That one is never overwritten, but it must be whole and the same. */
    private Manifest existing(long watermark) {
        Backup backup = Backup.open(location, watermark);
        backup.verify(progress);
        Checksummed own = new Checksummed(counts.sorted());
        own.forEach((_, _) -> {});
        if (own.checksum() != backup.manifest().countTable().checksum()) {
            throw new TercetException(
                    ErrorCode.CONFLICT, location.describe(Manifest.name(watermark)) + " is another cluster's backup");
        }
        return backup.manifest();
    }

    /** The newest backup that was finished, unless its differences have outgrown the full backup below them. */
    private Optional<Backup> base(long watermark) {
        return Backup.watermarks(location).reversed().stream()
                .filter(earlier -> earlier < watermark
                        && location.read(Manifest.name(earlier)).isPresent())
                .findFirst()
                .map(earlier -> Backup.open(location, earlier))
                .filter(base -> base.manifest().retentionS() == ageCode.retentionS()
                        && base.chain().size() < MAX_CHAIN
                        && base.tableBytes() <= 2 * base.chain().getFirst().tableBytes());
    }

    private Manifest store(long watermark, Optional<Backup> base) {
        progress.begin("storing the backup", ends / 2 + 2 * subscribers);
        Manifest manifest = new Manifest(
                ageCode.retentionS() == 0 && alerts.isEmpty() ? Manifest.FORMAT : Manifest.RICH_FORMAT,
                watermark,
                corners / 3,
                ends / 2,
                base.map(earlier -> earlier.manifest().watermark()).orElse(null),
                ageCode.retentionS(),
                store(watermark, "edges", ageCode.join(edges.sorted(), ages.sorted()), Manifest::edgeTable, base),
                store(watermark, "counts", counts.sorted(), Manifest::countTable, base),
                storeAlerts(watermark));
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
        files.add(new Manifest.File(kind + "-" + files.size(), bytes.length, Manifest.sha256(bytes)));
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
