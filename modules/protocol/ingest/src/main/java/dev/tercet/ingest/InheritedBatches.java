package dev.tercet.ingest;

import dev.tercet.api.SavedBatches.Origin;
import dev.tercet.api.SavedBatches.Piece;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.model.Json;
import dev.tercet.model.Numbers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The named batches in the backup from which this cluster was restored. They are in the registry before the cluster's
 * record is, and never change, so each document is read once.
 */
public final class InheritedBatches {
    /** @param origins of each piece, in order */
    record Index(List<Origin> origins) {}

    private final Platform platform;
    private final String key;
    private final Map<Integer, Piece> consulted = new HashMap<>();
    private @Nullable List<Origin> origins;

    public InheritedBatches(Platform platform, ClusterRecord record) {
        this.platform = platform;
        // Nodes that were restored from different backups may try to found the cluster at the same moment.
        key = "inherited-batches-" + Long.toHexString(Numbers.hash(1, record.identity()) >>> 16);
        origins = record.firstEpoch() == 0 ? List.of() : null;
    }

    /** Every node that tries to found the cluster writes the same, so it does not matter whose writes succeed. */
    public void publish(int count, IntFunction<Piece> pieces) {
        List<Origin> all = new ArrayList<>();
        for (int number = 0; number < count; number++) {
            Piece piece = pieces.apply(number);
            create(key + "-" + number, piece);
            all.add(piece.origin());
        }
        if (count > 0) {
            create(key, new Index(all));
        }
    }

    /** @param byName whether only this producer's own batches count, and not those that it cannot be told from */
    boolean mayInclude(String site, BatchId batch, long sequence, boolean byName) {
        for (int number = 0; number < pieces(); number++) {
            Origin origin = origins().get(number);
            if (origin.site().equals(site) && origin.lane() == batch.laneOf(sequence, origin.lanes())) {
                Piece piece = piece(number);
                consulted.put(number, piece);
                if (BatchRuns.include(piece.runs(), batch.producer(), sequence, byName)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether the backup may have had batches that these lists lack. */
    boolean areIncomplete() {
        return origins().stream().anyMatch(Origin::standsForUnlisted);
    }

    int pieces() {
        return origins().size();
    }

    Piece piece(int number) {
        Piece known = consulted.get(number);
        return known != null ? known : Json.read(read(key + "-" + number).bytes(), Piece.class);
    }

    private List<Origin> origins() {
        if (origins == null) {
            Registry.Document index = read(key);
            origins = index.version() == Registry.ABSENT ? List.of() : Json.read(index.bytes(), Index.class).origins;
        }
        return origins;
    }

    private Registry.Document read(String name) {
        return platform.scheduler().await(platform.registry().read(name));
    }

    private void create(String name, Object content) {
        platform.scheduler().await(platform.registry().write(name, Json.write(content), Registry.ABSENT));
    }
}
