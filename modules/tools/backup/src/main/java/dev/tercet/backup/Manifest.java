package dev.tercet.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.api.AlertArchive;
import dev.tercet.api.Privacy;
import dev.tercet.api.SavedBatches;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists one backup's files. It is written last, as {@code WATERMARK/manifest.json}, so a backup without it is partial.
 *
 * @param previous the backup from which these files hold the difference; null if they hold everything
 * @param retentionS the cluster's setting. Unless it is 0, the edges have ages.
 * @param edgeTable of the first part: pairs in the {@link EdgeCode}
 * @param countTable for each subscriber n, the pairs (2n, contacts) and (2n + 1, triangles); then any {@link DayPairs}
 * @param otherShares those two tables of every other part of the cluster, in order
 * @param alertFiles each an {@link AlertArchive} as JSON. They are whole in every backup.
 * @param batchFiles each an array of pieces of {@link SavedBatches} as JSON. They are whole too.
 * @param erasureFiles each an array of {@link Privacy.OrderPage} as JSON, and whole. There is none if the list is unknown.
 * @param cluster the name of the cluster that it was taken of; null before format 3
 * @param taken when it was stored, by the clock of the machine that took it; null before format 3
 * @param firstStamp that cluster's, which is later than that of any cluster it descends from; null before format 4
 * @param timetable null without retention, and before format 8
 */
public record Manifest(
        int format,
        long watermark,
        long triangles,
        long edges,
        @Nullable Long previous,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long retentionS,
        Table edgeTable,
        Table countTable,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Share> otherShares,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<File> alertFiles,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<File> batchFiles,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<File> erasureFiles,
        @Nullable String cluster,
        @Nullable Long taken,
        @Nullable Long firstStamp,
        @Nullable Timetable timetable) {
    /** Format 2 added ages and alerts, 3 the cluster's name, 4 the files' suffixes, 5 dates, 6 parts, 7 batches and live dates, and 8 the timetable, erasures and days. All are read. */
    static final int FORMAT = 8;

    /** Only backups of clusters from this format on have the newest format, since no earlier release reads it. */
    static final int NEWEST_CLUSTER_FORMAT = 11;

    static final int BATCHES_FORMAT = 7;

    /** A cluster of an earlier format may still go back to a release that reads only the {@link #PREVIOUS_FORMAT}. */
    static final int CLUSTER_FORMAT = 10;

    static final int PREVIOUS_FORMAT = 6;

    private static final String FULL_COPY = "/full.json";

    /** Clocks that are right differ by less than this. */
    private static final long CLOCK_ERROR_MILLIS = 300_000;

    /**
     * @param checksum of all the pairs at this watermark, not only of those in these files
     * @param lowBits those that the {@link PairCodec} sets apart, which are the edges' dates
     * @param whole its files need no earlier backup's, even if those of other tables do
     */
    public record Table(
            long checksum,
            List<File> files,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int lowBits,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean whole) {}

    /** What is stored of one part. Each edge and each subscriber is in exactly one. */
    public record Share(Table edgeTable, Table countTable) {
        /** In a full backup, no table need say that it is whole. */
        Share unmarked() {
            return new Share(
                    new Table(edgeTable.checksum, edgeTable.files, edgeTable.lowBits, false),
                    new Table(countTable.checksum, countTable.files, countTable.lowBits, false));
        }
    }

    public record File(String name, int bytes, String sha256) {
        static final String NAME = "(edges|counts|alerts|batches|erasures)(-\\d{1,9}){1,2}(\\.[0-9a-f]{16})?";
    }

    private record Sealed(String sha256, Manifest backup) {}

    public Manifest {
        otherShares = Objects.requireNonNullElse(otherShares, List.of());
        alertFiles = Objects.requireNonNullElse(alertFiles, List.of());
        batchFiles = Objects.requireNonNullElse(batchFiles, List.of());
        erasureFiles = Objects.requireNonNullElse(erasureFiles, List.of());
    }

    /** Of its own files, without those of earlier backups. */
    public long bytes() {
        return files().mapToLong(File::bytes).sum();
    }

    long tableBytes() {
        return tableFiles().mapToLong(File::bytes).sum();
    }

    /** Whether its command reported that the cluster's clocks were ahead of its own. Older formats did not report it. */
    public boolean wasReportedAsFromTheFuture() {
        return format >= 4 && isFromTheFuture(Long.MAX_VALUE - CLOCK_ERROR_MILLIS);
    }

    /** Either the cluster's clocks had leapt ahead, or the clock that took it or the one that asks is slow. */
    boolean isFromTheFuture(long nowMillis) {
        return watermark > Math.min(nowMillis, Objects.requireNonNullElse(taken, nowMillis)) + CLOCK_ERROR_MILLIS;
    }

    boolean seemsTakenAfter(long nowMillis) {
        return taken != null && taken > nowMillis + CLOCK_ERROR_MILLIS;
    }

    /** Whether its cluster is known to have been restored from a later backup than the other's was, if that was at all. */
    boolean isOfYoungerClusterThan(Manifest other) {
        return firstStamp != null && other.firstStamp != null && firstStamp > other.firstStamp;
    }

    List<Share> shares() {
        return Stream.concat(Stream.of(new Share(edgeTable, countTable)), otherShares.stream())
                .toList();
    }

    static Function<Manifest, Table> edgesOf(int part) {
        return manifest -> manifest.shares().get(part).edgeTable;
    }

    static Function<Manifest, Table> countsOf(int part) {
        return manifest -> manifest.shares().get(part).countTable;
    }

    /** Of one table of each part. */
    List<Long> checksums(Function<Share, Table> table) {
        return shares().stream().map(table).map(Table::checksum).toList();
    }

    private Stream<File> tableFiles() {
        return shares().stream()
                .flatMap(share -> Stream.concat(share.edgeTable.files.stream(), share.countTable.files.stream()));
    }

    Stream<File> files() {
        return Stream.concat(
                tableFiles(), Stream.of(alertFiles, batchFiles, erasureFiles).flatMap(List::stream));
    }

    EdgeCode edgeCode() {
        return new EdgeCode(watermark, retentionS, edgeTable.lowBits, timetable);
    }

    static String name(long watermark) {
        return watermark + "/manifest.json";
    }

    /**
     * Once a full backup is reported, earlier ones may be deleted. An incremental one that is taken at the same moment
     * may still overwrite its manifest. So it keeps a copy under a name that only full backups use, and that copy wins.
     */
    void publish(Location location) {
        location.write(name(watermark), encode());
        if (previous == null && Backup.watermarks(location).stream().anyMatch(other -> other < watermark)) {
            location.write(watermark + FULL_COPY, encode());
        }
    }

    /** Whether an incremental backup at this watermark would be hidden by a full one's copy, intact or not. */
    static boolean hasFullCopy(Location location, long watermark) {
        return location.read(watermark + FULL_COPY).isPresent();
    }

    static Manifest read(Location location, long watermark) {
        String name = name(watermark);
        byte[] bytes = location.read(name).orElseThrow(() -> refusal(location, name, "is missing"));
        Manifest last = decode(location, name, watermark, bytes);
        return last.previous == null
                ? last
                : location.read(watermark + FULL_COPY)
                        .map(copy -> decode(location, watermark + FULL_COPY, watermark, copy))
                        .orElse(last);
    }

    private static Manifest decode(Location location, String name, long watermark, byte[] bytes) {
        Manifest manifest = parse(bytes);
        if (manifest != null && (manifest.format < 1 || manifest.format > FORMAT)) {
            throw refusal(location, name, "is damaged, or has a format that this release cannot read");
        }
        if (manifest == null || manifest.watermark != watermark || !Arrays.equals(manifest.encode(), bytes)) {
            throw refusal(location, name, "is damaged");
        }
        if (manifest.previous != null && manifest.previous >= watermark) {
            throw refusal(location, name, "builds on a backup that is not an earlier one");
        }
        if (!manifest.files().allMatch(file -> file.name.matches(File.NAME))) {
            throw refusal(location, name, "names a file that is not a backup's");
        }
        return manifest;
    }

    /** Empty if the backup is partial, or its manifest damaged. */
    static Optional<Manifest> find(Location location, long watermark) {
        try {
            return Optional.of(read(location, watermark));
        } catch (TercetException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            return Optional.empty();
        }
    }

    byte[] encode() {
        return Json.write(new Sealed(sha256(Json.write(this)), this));
    }

    static TercetException refusal(Location location, String name, String problem) {
        return new TercetException(
                ErrorCode.CORRUPT, "the backup cannot be used: " + location.describe(name) + " " + problem);
    }

    static String sha256(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    private static @Nullable Manifest parse(byte[] bytes) {
        try {
            Sealed sealed = Json.read(bytes, Sealed.class);
            return sealed == null ? null : sealed.backup;
        } catch (UncheckedIOException malformed) {
            return null;
        }
    }
}
