package dev.tercet.backup;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Operations;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Stores the rows that it is given as a backup of one part. */
final class OnePart {
    final List<AlertArchive> alerts = new ArrayList<>();
    final PartRows rows;
    long chainMillis = Long.MAX_VALUE;
    private final EdgeCode code;

    OnePart(long watermark, long retentionS, Path scratch) {
        code = new EdgeCode(watermark, retentionS, EdgeCode.DATE_BITS);
        rows = new PartRows(code, scratch);
    }

    Manifest finish(Location location, Operations.Identity cluster, boolean full, Consumer<String> warnings) {
        try (rows) {
            BackupWriter writer = new BackupWriter(location, cluster, full ? 0 : chainMillis, warnings);
            writer.addAlerts(alerts::forEach);
            Sums sums = rows.sums();
            sums.requireToMatch(sums.corners() / 3, sums.ends() / 2);
            return writer.publish(code, sums, List.of(writer.store(code, 0, 1, rows)));
        }
    }
}
