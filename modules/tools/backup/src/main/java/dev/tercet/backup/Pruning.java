package dev.tercet.backup;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Deletes a cluster's backups that no restore of the recent past would use. It keeps those after a cut-off, the last one
 * before it, and all that they need. So a backup goes only when the next one has been there for the whole span.
 *
 * @param newest the backup that has just been taken
 */
public record Pruning(Location location, Manifest newest, long keepMillis) {
    private static final Pattern OWN_FILE = Pattern.compile("(" + Manifest.File.NAME
            + "|manifest\\.json|full\\.json|lacks-ages|lacks-batches|on-timetable)(\\..{36}\\.partial)?");

    /**
     * Returns the watermarks of those that it has deleted. It fails with CORRUPT, and deletes none, if it cannot tell what
     * a backup that it keeps needs.
     */
    public List<Long> run() {
        long cutOff = newest.watermark() - keepMillis;
        Set<Long> needed = new HashSet<>();
        List<Long> deleted = new ArrayList<>();
        boolean isCovered = false;
        // Newest first, so that no backup is ever left without one that it needs.
        for (long watermark : Backup.watermarks(location).reversed()) {
            List<String> files = location.files(Long.toString(watermark));
            boolean isWhole = files.contains("manifest.json");
            if (!isCovered && isWhole) {
                Backup kept = open(watermark);
                kept.chain().forEach(link -> needed.add(link.watermark()));
                isCovered = watermark <= cutOff && isOwn(kept.manifest());
            } else if (isCovered && !needed.contains(watermark) && isOwn(watermark, isWhole, files)) {
                location.delete(Long.toString(watermark), files);
                deleted.addFirst(watermark);
            }
        }
        return deleted;
    }

    private Backup open(long watermark) {
        try {
            return Backup.open(location, watermark);
        } catch (TercetException e) {
            throw new TercetException(
                    ErrorCode.CORRUPT,
                    "the backup at " + newest.watermark() + " is stored, but no old one is deleted, since at "
                            + watermark + " " + e.getMessage());
        }
    }

    /** A folder with anything else in it is somebody's own. */
    private boolean isOwn(long watermark, boolean isWhole, List<String> files) {
        return !files.isEmpty()
                && files.stream().allMatch(OWN_FILE.asMatchPredicate())
                && (isWhole
                        ? Manifest.find(location, watermark).filter(this::isOwn).isPresent()
                        : watermark >= Objects.requireNonNull(newest.firstStamp()) + Catalogue.ROUNDING_MILLIS);
    }

    private boolean isOwn(Manifest backup) {
        return Objects.equals(backup.cluster(), newest.cluster());
    }
}
