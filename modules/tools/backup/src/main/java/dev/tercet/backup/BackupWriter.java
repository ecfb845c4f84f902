package dev.tercet.backup;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
import dev.tercet.api.SavedBatches;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the parts of a backup, from any threads, and then its manifest. Of each part it stores only the difference from
 * the cluster's newest earlier backup, which it verifies as it compares.
 *
 * <p>Several writers may be at one watermark at once, and a place offers no lock. So each has file names of its own, and
 * any of their manifests may be the one that stays. See also {@link Manifest#publish}.
 */
public final class BackupWriter {
    /** A restore holds one file of each backup of a chain in memory, for each part that it is reading. */
    static final int FILE_BYTES = 8 << 20;

    private static final int PIECES_A_FILE = 50;

    private static final String LACKS_BATCHES_TEXT =
            "T was held back, so this backup may lack batches or erasures that were acknowledged before it began.\n";

    private static final String ON_TIMETABLE_TEXT =
            "Every edge of this backup was due to leave by the timetable that its manifest names.\n";

    /** @param previous the backup that its files build on, if they do */
    record Stored(Manifest.Share share, @Nullable Long previous) {
        String digest() {
            return Manifest.sha256(Json.write(this));
        }
    }

    private final Location location;
    private final Catalogue catalogue;
    private final long chainMillis;
    private final boolean full;
    private final Consumer<String> warnings;
    private final List<byte[]> alerts = new ArrayList<>();
    private final List<SavedBatches.Piece> batches = new ArrayList<>();
    private final List<Privacy.OrderPage> erasures = new ArrayList<>();
    private final Map<Long, Optional<Backup>> baseByWatermark = new ConcurrentHashMap<>();

    /** Ends the name of each file, unless this writer has made the folder, so that no file of another backup is ever overwritten. */
    private final Map<Long, String> suffixByWatermark = new ConcurrentHashMap<>();

    /** False if the alerts were left out, which is not the same as there being none. */
    private boolean hasAlerts;

    private boolean listsAllBatches = true;
    private int format = Manifest.PREVIOUS_FORMAT;

    /**
     * Fails with CONFLICT if the location is another cluster's.
     *
     * @param chainMillis everything is stored if the last full backup is this old, and so always if this is 0
     * @param warnings is told if an earlier backup is damaged
     */
    BackupWriter(Location location, Operations.Identity cluster, long chainMillis, Consumer<String> warnings) {
        this.location = location;
        this.catalogue = new Catalogue(location, cluster);
        catalogue.requireNoStranger();
        this.chainMillis = chainMillis;
        this.full = chainMillis == 0;
        this.warnings = warnings;
    }

    /** Takes all the pieces that the source gives, which may be none. They are held in memory, at about 2 kB an alert. */
    public void addAlerts(Consumer<Consumer<AlertArchive>> source) {
        hasAlerts = true;
        alerts.clear();
        source.accept(piece -> alerts.add(Json.write(piece)));
    }

    /** The edges matter more, so a lane that cannot list its batches does not fail the backup. */
    void addBatches(IntFunction<SavedBatches> pages) {
        format = Manifest.BATCHES_FORMAT;
        batches.clear();
        SavedBatches page;
        int number = 0;
        do {
            page = pages.apply(number++);
            batches.addAll(page.pieces());
            if (page.unlisted() != null) {
                listsAllBatches = false;
                batches.add(SavedBatches.Piece.UNLISTED);
                warnings.accept("Lane " + page.unlisted() + " cannot list its batches. Their edges are in this backup,"
                        + " but after a restore a look-up cannot tell them from batches that are not.");
            }
        } while (page.more());
    }

    /**
     * Takes the inherited pages too, and leaves lost orders out. Here also the edges matter more. It must follow {@link
     * #addBatches}, since only a lane that has listed its batches is known to have listed its erasures.
     */
    void addErasures(Function<String, Privacy.OrderPage> pages) {
        erasures.clear();
        try {
            for (String cursor = Privacy.inheritedCursor(0); cursor != null; ) {
                Privacy.OrderPage page = pages.apply(cursor);
                erasures.add(
                        new Privacy.OrderPage(page.salt(), page.complete() && listsAllBatches, page.erasures(), null));
                cursor = page.next();
            }
        } catch (TercetException e) {
            erasures.clear();
            warnings.accept("This backup may lack the list of erasures, since " + e.getMessage());
        }
    }

    /** Says that the parts may have days, which an earlier release must not take for counts. It must follow {@link #addBatches}. */
    void allowDays() {
        format = Manifest.FORMAT;
    }

    /** See {@link Backup#isOnTimetable}. That is a fact of the watermark, whichever backup of it stays. */
    void markOnTimetable(long watermark) {
        location.write(watermark + "/" + Backup.ON_TIMETABLE, ON_TIMETABLE_TEXT.getBytes(StandardCharsets.UTF_8));
    }

    Stored store(EdgeCode code, int part, int parts, PartRows rows) {
        try {
            return storeOn(
                    baseByWatermark.computeIfAbsent(
                            code.watermark(), _ -> full ? Optional.empty() : catalogue.base(code, parts, chainMillis)),
                    code,
                    part,
                    rows);
        } catch (TercetException e) {
            warnings.accept("Storing in full instead of building on an earlier backup, since " + damageIn(e));
            return storeOn(Optional.empty(), code, part, rows);
        }
    }

    /** Says why this backup cannot use what some worker has stored of a part, if it cannot. It reads those files. */
    Optional<String> faultOf(EdgeCode code, int part, int parts, Stored stored) {
        if (full && stored.previous != null) {
            return Optional.of("it is not stored in full; give every machine the same options");
        }
        try {
            Backup.of(
                            location,
                            manifest(
                                    code,
                                    Sums.ZERO,
                                    stored.previous,
                                    Collections.nCopies(parts, stored.share),
                                    List.of(),
                                    List.of(),
                                    List.of()))
                    .verifyPart(part);
            return Optional.empty();
        } catch (TercetException e) {
            return Optional.of(damageIn(e));
        }
    }

    /** Whether a backup that another has published is all that this one was asked to be. It reads all its files. */
    boolean isServedBy(Manifest published) {
        return (!full || published.previous() == null) && damageOf(published).isEmpty();
    }

    /**
     * If T has not moved since the last backup, this one takes its place, and keeps those of its files that still serve.
     * It fails with CORRUPT unless a restore would then find a whole backup.
     *
     * @param parts in which {@link #faultOf} has found nothing
     * @param lacksBatches see {@link Backup#lacksBatches}
     */
    Manifest publish(EdgeCode code, Sums sums, List<Stored> parts, boolean lacksBatches) {
        List<Long> bases = parts.stream()
                .map(Stored::previous)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        if (bases.size() > 1) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the machines have not built on the same backup; take it again, with the same options on each");
        }
        Manifest own = manifest(
                code,
                sums,
                bases.isEmpty() ? null : bases.getFirst(),
                parts.stream().map(Stored::share).toList(),
                storeAlerts(code.watermark()),
                storeArrays(code.watermark(), "batches", batches),
                storeArrays(code.watermark(), "erasures", erasures));
        String folder = Long.toString(code.watermark());
        if (lacksBatches) {
            location.write(folder + "/" + Backup.LACKS_BATCHES, LACKS_BATCHES_TEXT.getBytes(StandardCharsets.UTF_8));
        }
        Manifest published = replaceWith(own, sums);
        // Another backup at this watermark may have had the last word.
        Backup found = Backup.open(location, code.watermark());
        Set<String> named = Stream.concat(published.files(), found.manifest().files())
                .map(Manifest.File::name)
                .collect(Collectors.toSet());
        if (found.manifest().equals(published)) {
            found.readAlerts(_ -> {});
            found.readBatches();
            found.readErasures();
        } else {
            found.verify(new Progress());
        }
        if (!lacksBatches && found.lacksBatches()) {
            location.delete(folder, List.of(Backup.LACKS_BATCHES));
        }
        List<String> unused = own.files()
                .map(Manifest.File::name)
                .filter(Predicate.not(named::contains))
                .toList();
        if (!unused.isEmpty()) {
            location.delete(folder, unused);
        }
        return published;
    }

    private Manifest replaceWith(Manifest own, Sums sums) {
        while (true) {
            Optional<Manifest> replaced = catalogue.at(own);
            Manifest kept = replaced.map(found -> whoseEdgesStay(found, own)).orElse(own);
            // The backups before a full one may be deleted at any time.
            boolean mustBeFull = full
                    || replaced.filter(found -> found.previous() == null).isPresent()
                    || Manifest.hasFullCopy(location, own.watermark());
            boolean isJoined = mustBeFull && kept.previous() != null;
            // The alerts are new, since analysts go on working while T is frozen.
            Manifest manifest = manifest(
                    kept.edgeCode(),
                    sums,
                    isJoined ? null : kept.previous(),
                    isJoined ? joinChain(Backup.of(location, kept)) : kept.shares(),
                    hasAlerts ? reusing(kept.alertFiles(), own.alertFiles()) : kept.alertFiles(),
                    listsAllBatches
                            ? reusing(kept.batchFiles(), own.batchFiles())
                            : Stream.concat(kept.batchFiles().stream(), own.batchFiles().stream())
                                    .distinct()
                                    .toList(),
                    erasures.isEmpty() ? kept.erasureFiles() : reusing(kept.erasureFiles(), own.erasureFiles()));
            if (isJoined) {
                Backup.of(location, manifest).verify(new Progress());
            }
            // If another backup has appeared there meanwhile, a later one may be building on it already.
            if (catalogue.at(own).equals(replaced)) {
                manifest.publish(location);
                return manifest;
            }
        }
    }

    /** A schedule may repeat a backup at a frozen T many times, and its folder must not grow with each. */
    private static List<Manifest.File> reusing(List<Manifest.File> intact, List<Manifest.File> own) {
        return own.stream()
                .map(file -> intact.stream()
                        .filter(old -> old.sha256().equals(file.sha256()))
                        .findFirst()
                        .orElse(file))
                .toList();
    }

    /** The stored edges are kept if they are intact, since a later backup may build on them. */
    private Manifest whoseEdgesStay(Manifest replaced, Manifest own) {
        Optional<String> damage = damageOf(replaced);
        if (damage.isEmpty()) {
            return replaced;
        }
        warnings.accept("Replacing every file of the last backup at this watermark, since " + damage.get());
        if (!replaced.checksums(Manifest.Share::edgeTable).equals(own.checksums(Manifest.Share::edgeTable))
                && catalogue.isBuiltOn(own.watermark())) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "a later backup builds on the one at " + own.watermark() + ", so it cannot be replaced");
        }
        return own;
    }

    private Optional<String> damageOf(Manifest manifest) {
        try {
            Backup.of(location, manifest).verify(new Progress());
            return Optional.empty();
        } catch (TercetException e) {
            return Optional.of(damageIn(e));
        }
    }

    /** Any other failure than damage is thrown on. */
    private static String damageIn(TercetException e) {
        if (e.code() != ErrorCode.CORRUPT) {
            throw e;
        }
        return String.valueOf(e.getMessage());
    }

    private List<Manifest.Share> joinChain(Backup stored) {
        return IntStream.range(0, stored.manifest().shares().size())
                .mapToObj(part -> new Manifest.Share(
                        storeWhole(stored, name("edges", part), Manifest.edgesOf(part)),
                        storeWhole(stored, name("counts", part), Manifest.countsOf(part))))
                .toList();
    }

    private Manifest.Table storeWhole(Backup stored, String name, Function<Manifest, Manifest.Table> table) {
        Checksummed pairs = stored.pairs(table, new Progress());
        Manifest.Table whole = storeTable(
                stored.manifest().watermark(),
                name,
                pairs,
                table.apply(stored.manifest()).lowBits(),
                table,
                Optional.empty());
        stored.requireAll(table, pairs);
        return whole;
    }

    private Stored storeOn(Optional<Backup> base, EdgeCode code, int part, PartRows rows) {
        long watermark = code.watermark();
        return new Stored(
                new Manifest.Share(
                        storeTable(
                                watermark,
                                name("edges", part),
                                rows.edges(),
                                code.dateBits(),
                                Manifest.edgesOf(part),
                                base),
                        storeTable(watermark, name("counts", part), rows.counts(), 0, Manifest.countsOf(part), base)),
                base.map(earlier -> earlier.manifest().watermark()).orElse(null));
    }

    private Manifest manifest(
            EdgeCode code,
            Sums sums,
            @Nullable Long previous,
            List<Manifest.Share> shares,
            List<Manifest.File> alertFiles,
            List<Manifest.File> batchFiles,
            List<Manifest.File> erasureFiles) {
        shares =
                previous == null ? shares.stream().map(Manifest.Share::unmarked).toList() : shares;
        return new Manifest(
                code.timetable() == null && erasureFiles.isEmpty() ? format : Manifest.FORMAT,
                code.watermark(),
                sums.corners() / 3,
                sums.ends() / 2,
                previous,
                code.retentionS(),
                shares.getFirst().edgeTable(),
                shares.getFirst().countTable(),
                shares.subList(1, shares.size()),
                alertFiles,
                batchFiles,
                erasureFiles,
                catalogue.cluster().name(),
                System.currentTimeMillis(),
                catalogue.cluster().firstStamp(),
                code.timetable());
    }

    private Manifest.Table storeTable(
            long watermark,
            String name,
            Pairs pairs,
            int lowBits,
            Function<Manifest, Manifest.Table> table,
            Optional<Backup> base) {
        List<Manifest.File> files = new ArrayList<>();
        PairCodec.Writer writer =
                new PairCodec.Writer(FILE_BYTES, lowBits, bytes -> storeFile(watermark, name, bytes, files));
        Checksummed now = new Checksummed(pairs);
        if (base.isPresent()) {
            Checksummed then = base.get().pairs(table, new Progress());
            Difference.of(List.of(then, now)).forEach(writer);
            base.get().requireAll(table, then);
        } else {
            now.forEach(writer);
        }
        writer.flush();
        return new Manifest.Table(now.checksum(), files, lowBits, base.isEmpty());
    }

    private List<Manifest.File> storeAlerts(long watermark) {
        List<Manifest.File> files = new ArrayList<>();
        alerts.forEach(bytes -> storeFile(watermark, "alerts", bytes, files));
        return files;
    }

    private List<Manifest.File> storeArrays(long watermark, String kind, List<?> all) {
        List<Manifest.File> files = new ArrayList<>();
        all.stream()
                .gather(Gatherers.windowFixed(PIECES_A_FILE))
                .forEach(pieces -> storeFile(watermark, kind, Json.write(pieces), files));
        return files;
    }

    private void storeFile(long watermark, String kind, byte[] bytes, List<Manifest.File> files) {
        String suffix = suffixByWatermark.computeIfAbsent(
                watermark,
                _ -> location.claim(Long.toString(watermark))
                        ? ""
                        : "." + HexFormat.of().toHexDigits(new SecureRandom().nextLong()));
        files.add(new Manifest.File(kind + "-" + files.size() + suffix, bytes.length, Manifest.sha256(bytes)));
        location.write(watermark + "/" + files.getLast().name(), bytes);
    }

    private static String name(String kind, int part) {
        return part == 0 ? kind : kind + "-" + part;
    }
}
