package dev.tercet.backup;

import dev.tercet.api.Operations;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The backups in one location, as one cluster that is about to add to them sees them. */
record Catalogue(Location location, Operations.Identity cluster) {
    /** A longer chain has too many files that must all survive. */
    private static final int MAX_CHAIN = 31;

    /** A restore rounds its backup's watermark down to an epoch, which is at most this long. */
    static final long ROUNDING_MILLIS = 1_000;

    /** Fails with CONFLICT if the backups there are a stranger's, whose newest this cluster's would pass for. */
    void requireNoStranger() {
        if (finished().noneMatch(found -> isOwn(found) || isOrigin(found))) {
            finished().filter(found -> found.cluster() != null).findFirst().ifPresent(found -> {
                throw foreign(found);
            });
        }
        finished()
                .filter(found -> isOrigin(found) && found.cluster() != null && !isOwn(found))
                .findFirst()
                .ifPresent(this::requireGone);
        requireEldersGone();
    }

    /** This holds also once the backup from which this cluster was restored has been deleted. */
    private void requireEldersGone() {
        long nowMillis = System.currentTimeMillis();
        long firstOwn = finished()
                .filter(this::isOwn)
                .mapToLong(Manifest::watermark)
                .min()
                .orElse(Long.MAX_VALUE);
        finished()
                .takeWhile(found -> found.watermark() > firstOwn)
                .filter(found -> found.firstStamp() != null && found.firstStamp() < cluster.firstStamp())
                .filter(found -> !found.isFromTheFuture(nowMillis))
                .findFirst()
                .ifPresent(found -> {
                    throw foreign(found);
                });
    }

    /**
     * A restored cluster may take over the place of a lost one. It may not if that one, or another that took the place
     * over first, has stored a later backup, which this cluster's would hide.
     */
    private void requireGone(Manifest origin) {
        long nowMillis = System.currentTimeMillis();
        OptionalLong firstOwn =
                finished().filter(this::isOwn).mapToLong(Manifest::watermark).min();
        long tookOver = firstOwn.orElse(origin.watermark());
        Set<String> predecessors = finished()
                .filter(found -> found.cluster() != null && found.watermark() > origin.watermark())
                .filter(found -> found.watermark() < firstOwn.orElse(Long.MAX_VALUE))
                .map(Manifest::cluster)
                .collect(Collectors.toCollection(HashSet::new));
        predecessors.add(origin.cluster());
        finished()
                .filter(found -> found.watermark() > tookOver && !found.isFromTheFuture(nowMillis))
                .filter(found -> predecessors.contains(found.cluster()))
                .findFirst()
                .ifPresent(found -> {
                    throw foreign(found);
                });
    }

    /** The backup with the same watermark, if T has not moved since that was taken. */
    Optional<Manifest> at(Manifest own) {
        Optional<Manifest> found = Manifest.find(location, own.watermark());
        if (found.isPresent()
                && (countChecksum(found.get()) != countChecksum(own)
                        || (found.get().cluster() != null && !isOwn(found.get())))) {
            throw foreign(found.get());
        }
        return found;
    }

    Optional<Manifest> newest() {
        long nowMillis = System.currentTimeMillis();
        return finished()
                .filter(found -> isOwn(found) && !found.isFromTheFuture(nowMillis) && !found.seemsTakenAfter(nowMillis))
                .findFirst();
    }

    /**
     * This cluster's newest backup before the code's watermark, unless it has another code or other parts, or the full
     * backup below it is too old, or has been outgrown by the differences.
     */
    Optional<Backup> base(EdgeCode code, int parts, long chainMillis) {
        return finished()
                .filter(earlier -> earlier.watermark() < code.watermark() && isOwn(earlier))
                .findFirst()
                .map(earlier -> Backup.open(location, earlier.watermark()))
                .filter(base -> base.manifest().edgeCode().at(code.watermark()).equals(code)
                        && base.manifest().shares().size() == parts
                        && code.watermark() - base.chain().getFirst().watermark() < chainMillis
                        && base.chain().size() < MAX_CHAIN
                        && base.tableBytes() <= 2 * base.chain().getFirst().tableBytes());
    }

    boolean isBuiltOn(long watermark) {
        return finished()
                .takeWhile(later -> later.watermark() > watermark)
                .anyMatch(later -> Long.valueOf(watermark).equals(later.previous()));
    }

    private static long countChecksum(Manifest backup) {
        return backup.checksums(Manifest.Share::countTable).stream().reduce(0L, Long::sum);
    }

    /** Newest first. */
    private Stream<Manifest> finished() {
        return Backup.watermarks(location).reversed().stream()
                .flatMap(watermark -> Manifest.find(location, watermark).stream());
    }

    private boolean isOwn(Manifest backup) {
        return cluster.name().equals(backup.cluster());
    }

    private boolean isOrigin(Manifest backup) {
        long rounding = backup.watermark() - cluster.firstStamp();
        return cluster.firstStamp() > 0 && rounding >= 0 && rounding < ROUNDING_MILLIS;
    }

    private TercetException foreign(Manifest backup) {
        return new TercetException(
                ErrorCode.CONFLICT,
                location.describe(Manifest.name(backup.watermark()))
                        + " is another cluster's backup; give this cluster a place of its own");
    }
}
