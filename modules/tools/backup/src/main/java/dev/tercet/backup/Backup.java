package dev.tercet.backup;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
import dev.tercet.api.SavedBatches;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One stored backup, with the earlier ones that it builds on. Whatever reads it checks every file, and fails with CORRUPT
 * and the name of the first that is damaged or missing.
 */
public final class Backup {
    /** Earlier releases wrote this file if they could not date every edge. Only its presence matters. */
    private static final String LACKS_AGES = "/lacks-ages";

    /** Marks a backup that {@link #lacksBatches}. Only its presence matters. */
    static final String LACKS_BATCHES = "lacks-batches";

    /** Marks a backup that {@link #isOnTimetable}. */
    static final String ON_TIMETABLE = "on-timetable";

    private final Location location;
    /** Oldest first. The first is a full backup. */
    private final List<Manifest> chain;

    private Backup(Location location, List<Manifest> chain) {
        this.location = location;
        this.chain = chain;
    }

    /** @param watermark null for the {@link #newest} */
    public static Backup open(Location location, @Nullable Long watermark) {
        List<Long> all = watermarks(location);
        if (all.isEmpty() || watermark != null && !all.contains(watermark)) {
            throw new TercetException(
                    ErrorCode.NOT_FOUND,
                    "there is no backup in " + location.describe(watermark == null ? "" : watermark.toString()));
        }
        return of(location, Manifest.read(location, watermark == null ? newest(location, all) : watermark));
    }

    /** The backup that a manifest describes, whether or not that has been published. */
    static Backup of(Location location, Manifest manifest) {
        List<Manifest> chain = new ArrayList<>(List.of(manifest));
        for (Long next = manifest.previous(); next != null; ) {
            chain.addFirst(Manifest.read(location, next));
            if (chain.getFirst().otherShares().size()
                    != chain.getLast().otherShares().size()) {
                throw Manifest.refusal(
                        location,
                        Manifest.name(chain.getLast().watermark()),
                        "does not match the backups that it builds on");
            }
            next = chain.getFirst().previous();
        }
        return new Backup(location, chain);
    }

    /** As {@link #open}, but it chooses the newest only if that cannot be a drill's, and has all its ages. */
    public static Backup toRestore(Location location, @Nullable Long watermark) {
        Backup backup = open(location, watermark);
        if (watermark == null) {
            backup.requireNoRival();
            if (backup.lacksAges()) {
                throw new TercetException(
                        ErrorCode.CONFLICT,
                        "the newest backup has every edge, but not the ages of all. With retention on, those without one"
                                + " would stay for a whole window after its watermark. To accept that, give --watermark "
                                + backup.manifest().watermark() + ". Otherwise name an earlier backup");
            }
        }
        return backup;
    }

    /** Whether some edges count as seen at the watermark only because their ages could not be found. */
    public boolean lacksAges() {
        return location.read(manifest().watermark() + LACKS_AGES).isPresent();
    }

    /** Whether every edge is known to have been due to leave by the manifest's {@link Timetable}. */
    boolean isOnTimetable() {
        return location.read(manifest().watermark() + "/" + ON_TIMETABLE).isPresent();
    }

    /** Whether T was held back, so that it may lack batches or erasures that were acknowledged before it began. */
    public boolean lacksBatches() {
        return lacksBatches(location, manifest().watermark());
    }

    public static boolean lacksBatches(Location location, long watermark) {
        return location.read(watermark + "/" + LACKS_BATCHES).isPresent();
    }

    /**
     * Only backups whose command failed because they were from the future are passed over, since they would hide every
     * later one. A partial or damaged backup is chosen and then refused, so that an older one is never taken in its place.
     */
    private static long newest(Location location, List<Long> all) {
        long newest = all.reversed().stream()
                .filter(watermark -> Manifest.find(location, watermark)
                        .filter(Manifest::wasReportedAsFromTheFuture)
                        .isEmpty())
                .findFirst()
                .orElse(all.getLast());
        if (all.size() > 1
                && Manifest.find(location, newest)
                        .filter(found -> !found.wasReportedAsFromTheFuture()
                                && found.isFromTheFuture(System.currentTimeMillis()))
                        .isPresent()) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the watermark of " + location.describe(Long.toString(newest))
                            + " is ahead of this machine's clock,"
                            + " or was ahead of the clock that took it. Either that clock is slow, or the cluster's had"
                            + " leapt, so choose a backup with --watermark");
        }
        return newest;
    }

    /**
     * Fails with CONFLICT if a cluster that is older, or came to the place earlier, has backups there. Nothing in the
     * place can tell whether this one's cluster has replaced that one, or is only a drill beside it.
     */
    private void requireNoRival() {
        List<Manifest> named = watermarks(location).stream()
                .filter(watermark -> watermark <= manifest().watermark())
                .flatMap(watermark -> Manifest.find(location, watermark).stream())
                .filter(found -> found.cluster() != null)
                .toList();
        Manifest own = manifest();
        boolean hasElder = named.stream().anyMatch(own::isOfYoungerClusterThan);
        boolean cameFirst = named.stream()
                .takeWhile(found -> !Objects.equals(found.cluster(), own.cluster()))
                .allMatch(found -> found.isOfYoungerClusterThan(own));
        if (own.cluster() == null || cameFirst && !hasElder) {
            return;
        }
        Map<String, Long> newestOfEach = new LinkedHashMap<>();
        named.reversed().forEach(found -> newestOfEach.putIfAbsent(found.cluster(), found.watermark()));
        throw new TercetException(
                ErrorCode.CONFLICT,
                "this place has backups of several clusters, and the newest may be only a drill's. Choose one: "
                        + newestOfEach.entrySet().stream()
                                .map(newest -> "--watermark " + newest.getValue() + " for cluster " + newest.getKey())
                                .collect(Collectors.joining(", or ")));
    }

    /** The newest earlier backup in the place that is of another cluster, such as the one that this was restored from. */
    public Optional<Manifest> lastOfAnotherCluster() {
        return watermarks(location).reversed().stream()
                .filter(watermark -> watermark < manifest().watermark())
                .flatMap(watermark -> Manifest.find(location, watermark).stream())
                .filter(other -> other.cluster() != null
                        && !other.cluster().equals(manifest().cluster()))
                .findFirst();
    }

    /** The cluster's newest one there, passing over those that are partial or from the future. */
    public static Optional<Manifest> newestOf(Location location, Operations.Identity cluster) {
        return new Catalogue(location, cluster).newest();
    }

    /** Of all backups there, whole or not, ascending. */
    public static List<Long> watermarks(Location location) {
        return location.folders().stream()
                .filter(name -> name.matches("\\d{1,18}"))
                .map(Long::valueOf)
                .sorted()
                .toList();
    }

    public Manifest manifest() {
        return chain.getLast();
    }

    /** The backups that are needed to restore this one, itself included, oldest first. */
    public List<Manifest> chain() {
        return List.copyOf(chain);
    }

    /** Reads everything that a restore would. */
    public void verify(Progress progress) {
        progress.begin("reading the backup", tableBytes());
        readCounts(progress, _ -> (_, _) -> {});
        IntStream.range(0, parts()).parallel().forEach(part -> readEdges(part, progress, (_, _) -> {}));
        readAlerts(_ -> {});
        readBatches();
        readErasures();
    }

    void verifyPart(int part) {
        read(Manifest.countsOf(part), new Progress(), (_, _) -> {});
        readEdges(part, new Progress(), (_, _) -> {});
    }

    int parts() {
        return manifest().otherShares().size() + 1;
    }

    /** The parts are read side by side, each into its own sink. */
    void readCounts(Progress progress, IntFunction<PairSink> sinkOfPart) {
        LongAdder contacts = new LongAdder();
        LongAdder corners = new LongAdder();
        IntStream.range(0, parts()).parallel().forEach(part -> {
            PairSink sink = sinkOfPart.apply(part);
            long[] sums = new long[2];
            read(Manifest.countsOf(part), progress, (key, count) -> {
                sums[(int) (key & 1)] += DayPairs.isOne(key) ? 0 : count;
                sink.add(key, count);
            });
            contacts.add(sums[0]);
            corners.add(sums[1]);
        });
        if (contacts.sum() != 2 * manifest().edges()
                || corners.sum() != 3 * manifest().triangles()) {
            throw Manifest.refusal(
                    location, Manifest.name(manifest().watermark()), "has other totals than its subscribers add up to");
        }
    }

    void readEdges(int part, Progress progress, PairSink sink) {
        read(Manifest.edgesOf(part), progress, sink);
    }

    void readAlerts(Consumer<AlertArchive> pieces) {
        for (Manifest.File file : manifest().alertFiles()) {
            byte[] json = fetch(manifest().watermark() + "/" + file.name(), file, new Progress());
            pieces.accept(Json.read(json, AlertArchive.class));
        }
    }

    List<SavedBatches.Piece> readBatches() {
        return readArrays(manifest().batchFiles(), SavedBatches.Piece[].class);
    }

    /** Oldest first. A backup without the list has one page, which is empty and incomplete. */
    List<Privacy.OrderPage> readErasures() {
        return manifest().erasureFiles().isEmpty()
                ? List.of(new Privacy.OrderPage("", false, List.of(), null))
                : readArrays(manifest().erasureFiles(), Privacy.OrderPage[].class);
    }

    private <T> List<T> readArrays(List<Manifest.File> files, Class<T[]> type) {
        return files.stream()
                .map(file -> fetch(manifest().watermark() + "/" + file.name(), file, new Progress()))
                .flatMap(json -> Arrays.stream(Json.read(json, type)))
                .toList();
    }

    long tableBytes() {
        return chain.stream().mapToLong(Manifest::tableBytes).sum();
    }

    /** The table's pairs, ascending. The caller must pass them to {@link #requireAll} at their end. */
    Checksummed pairs(Function<Manifest, Manifest.Table> table, Progress progress) {
        List<Pairs> layers = new ArrayList<>();
        for (Manifest manifest : chain.reversed()) {
            layers.add(PairCodec.read(
                    table.apply(manifest).files().stream()
                            .map(file -> fetch(manifest.watermark() + "/" + file.name(), file, progress))
                            .iterator(),
                    table.apply(manifest).lowBits()));
            if (table.apply(manifest).whole()) {
                break;
            }
        }
        return new Checksummed(Difference.of(layers));
    }

    /** Intact files can still be the wrong ones, if an earlier backup was replaced by another with its watermark. */
    void requireAll(Function<Manifest, Manifest.Table> table, Checksummed pairs) {
        if (pairs.checksum() != table.apply(manifest()).checksum()) {
            throw Manifest.refusal(
                    location, Manifest.name(manifest().watermark()), "does not match the backups that it builds on");
        }
    }

    private void read(Function<Manifest, Manifest.Table> table, Progress progress, PairSink sink) {
        Checksummed pairs = pairs(table, progress);
        pairs.forEach(sink);
        requireAll(table, pairs);
    }

    private byte[] fetch(String name, Manifest.File file, Progress progress) {
        byte[] bytes = location.read(name).orElseThrow(() -> Manifest.refusal(location, name, "is missing"));
        if (!Manifest.sha256(bytes).equals(file.sha256())) {
            throw Manifest.refusal(location, name, bytes.length < file.bytes() ? "is cut short" : "is damaged");
        }
        progress.advance(bytes.length);
        return bytes;
    }
}
