package dev.tercet.backup;

import dev.tercet.model.ErrorCode;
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
    private final long watermark;
    private final Progress progress;
    private final Sorter edges;
    private final Sorter counts;
    private long edgeCount;
    private long subscriberCount;
    private long corners;

    /** @param scratch a folder with room for about one full backup */
    public BackupWriter(Location location, long watermark, Path scratch, Progress progress) {
        this.location = location;
        this.watermark = watermark;
        this.progress = progress;
        this.edges = new Sorter(scratch);
        this.counts = new Sorter(scratch);
    }

    public void addEdge(long smaller, long larger) {
        edges.add(smaller, larger);
        edgeCount++;
    }

    public void addSubscriber(long number, long triangles, long contacts) {
        counts.add(2 * number, contacts);
        counts.add(2 * number + 1, triangles);
        subscriberCount++;
        corners += triangles;
    }

    /**
     * @param full whether to store everything, even if there is an earlier backup
     * @param warnings is told if an earlier backup is damaged, so that this one has to be full
     */
    public Manifest finish(boolean full, Consumer<String> warnings) {
        if (location.read(Manifest.name(watermark)).isPresent()) {
            return existing();
        }
        try {
            return store(full ? Optional.empty() : base());
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            warnings.accept("Taking a full backup instead of building on an earlier one, since " + e.getMessage());
            return store(Optional.empty());
        }
    }

    @Override
    public void close() {
        edges.close();
        counts.close();
    }

    /** T has not moved since the last backup. That one is never overwritten, but it must be whole and the same. */
    private Manifest existing() {
        Backup backup = Backup.open(location, watermark);
        backup.verify(progress);
        Checksummed own = new Checksummed(edges.sorted());
        own.forEach((_, _) -> {});
        if (own.checksum() != backup.manifest().edgeTable().checksum()) {
            throw new TercetException(
                    ErrorCode.CONFLICT, location.describe(Manifest.name(watermark)) + " is another cluster's backup");
        }
        return backup.manifest();
    }

    /** The newest backup that was finished, unless its differences have outgrown the full backup below them. */
    private Optional<Backup> base() {
        return Backup.watermarks(location).reversed().stream()
                .filter(earlier -> earlier < watermark
                        && location.read(Manifest.name(earlier)).isPresent())
                .findFirst()
                .map(earlier -> Backup.open(location, earlier))
                .filter(base -> base.chain().size() < MAX_CHAIN
                        && base.bytes() <= 2 * base.chain().getFirst().bytes());
    }

    private Manifest store(Optional<Backup> base) {
        progress.begin("storing the backup", edgeCount + 2 * subscriberCount);
        Manifest manifest = new Manifest(
                Manifest.FORMAT,
                watermark,
                corners / 3,
                edgeCount,
                base.map(earlier -> earlier.manifest().watermark()).orElse(null),
                store("edges", edges, Manifest::edgeTable, base),
                store("counts", counts, Manifest::countTable, base));
        location.write(Manifest.name(watermark), manifest.encode());
        return manifest;
    }

    private Manifest.Table store(
            String name, Sorter pairs, Function<Manifest, Manifest.Table> table, Optional<Backup> base) {
        List<Manifest.File> files = new ArrayList<>();
        PairCodec.Writer writer = new PairCodec.Writer(FILE_BYTES, bytes -> {
            files.add(new Manifest.File(name + "-" + files.size(), bytes.length, Manifest.sha256(bytes)));
            location.write(watermark + "/" + files.getLast().name(), bytes);
        });
        Checksummed now = new Checksummed(counting(pairs.sorted()));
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
