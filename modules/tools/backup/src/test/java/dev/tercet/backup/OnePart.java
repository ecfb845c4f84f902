package dev.tercet.backup;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Answers;
import dev.tercet.api.Operations;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/** Stores the rows that it is given as a backup of one part. */
final class OnePart {
    final List<AlertArchive> alerts = new ArrayList<>();
    long chainMillis = Long.MAX_VALUE;
    private final EdgeCode code;
    private final DraftFolder folder;
    private final Pages edges;
    private final Pages counts = new Pages("counts-", rows -> DraftPage.ofSubscribers(rows, DraftCipher.WELL_KNOWN));

    private final class Pages {
        private final String kind;
        private final Function<long[][], byte[]> pack;
        private final List<long[]> rows = new ArrayList<>();
        private final List<Path> files = new ArrayList<>();

        Pages(String kind, Function<long[][], byte[]> pack) {
            this.kind = kind;
            this.pack = pack;
        }

        void add(long[] row) {
            rows.add(row);
            if (rows.size() == Answers.MAX_EXPORT_ROWS) {
                flushed();
            }
        }

        List<Path> flushed() {
            if (!rows.isEmpty()) {
                folder.files().write(kind + files.size(), pack.apply(rows.toArray(long[][]::new)));
                files.add(folder.files().root().resolve(kind + files.size()));
                rows.clear();
            }
            return files;
        }
    }

    OnePart(long watermark, long retentionS, Path scratch) {
        code = new EdgeCode(watermark, retentionS, EdgeCode.DATE_BITS);
        folder = DraftFolder.open(scratch, UUID.randomUUID().toString(), DiskRoom::of);
        edges = new Pages("edges-", rows -> DraftPage.ofEdges(rows, code, DraftCipher.WELL_KNOWN));
    }

    void addEdge(long... row) {
        edges.add(row);
    }

    void addSubscriber(long... row) {
        counts.add(row);
    }

    Manifest finish(Location location, Operations.Identity cluster, boolean full, Consumer<String> warnings) {
        try (folder) {
            PartRows rows = new PartRows(code, edges.flushed(), counts.flushed(), DraftCipher.WELL_KNOWN);
            BackupWriter writer = new BackupWriter(location, cluster, full ? 0 : chainMillis, warnings);
            writer.addAlerts(alerts::forEach);
            Sums sums = rows.sums();
            sums.requireToMatch(sums.corners() / 3, sums.ends() / 2);
            return writer.publish(code, sums, List.of(writer.store(code, 0, 1, rows)), false);
        } finally {
            folder.discard("");
        }
    }
}
