package dev.tercet.backup;

import dev.tercet.graph.Grouping;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Homes;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A folder through which the machines of a restore share the reading of a backup. Each deals some of its parts into piles,
 * by class and by the new cluster's groups, so that the others fetch only what they keep. Nobody waits for it: a part that
 * has not been dealt is read from the backup.
 *
 * @param cipher makes the piles of a restore that is given up worthless once its seed is deleted
 */
record Exchange(Location place, String folder, PileCipher cipher) {
    /** Some edges of one class that have an end in one group, in the backup's own {@link EdgeCode}. */
    record Pile(int group, int edgeClass, String name, String tag) {}

    /** It is written after the piles. */
    private record Index(List<Pile> piles, String sha256) {
        static Index of(List<Pile> piles) {
            return new Index(piles, Manifest.sha256(Json.write(piles)));
        }
    }

    /** The folder's name tells one restore from another, and does not give the seed away. */
    static Exchange of(Location place, long seed, long clusterSeed) {
        return new Exchange(
                place,
                "restore-"
                        + Manifest.sha256(Json.write(List.of("exchange", clusterSeed)))
                                .substring(0, 12),
                new PileCipher(seed));
    }

    void deal(Backup backup, int part, Grouping grouping, Homes homes, Path scratch, Progress progress) {
        EdgeCode code = backup.manifest().edgeCode();
        @Nullable Spool[] spools = new Spool[grouping.groups() * Long.SIZE];
        try {
            backup.readEdges(part, progress, (first, second) -> {
                long smaller = code.smaller(first);
                long larger = code.larger(first, second);
                int edgeClass = homes.edgeClass(smaller, larger);
                int one = grouping.groupOf(smaller);
                int other = grouping.groupOf(larger);
                spool(spools, one * Long.SIZE + edgeClass, scratch).add(first, second);
                if (other != one) {
                    spool(spools, other * Long.SIZE + edgeClass, scratch).add(first, second);
                }
            });
            List<Pile> piles = new ArrayList<>();
            for (int at = 0; at < spools.length; at++) {
                Spool spool = spools[at];
                if (spool != null) {
                    store(spool, part, at / Long.SIZE, at % Long.SIZE, piles);
                }
            }
            place.write(indexOf(part), Json.write(Index.of(piles)));
        } finally {
            Arrays.stream(spools).filter(Objects::nonNull).forEach(Spool::close);
        }
    }

    /** Empty unless the whole part has been dealt. */
    Optional<List<Pile>> pilesOf(int part) {
        Optional<byte[]> json = place.read(indexOf(part));
        try {
            return json.map(bytes -> Json.read(bytes, Index.class))
                    .filter(index -> index.equals(Index.of(index.piles)))
                    .map(Index::piles);
        } catch (UncheckedIOException damaged) {
            return Optional.empty();
        }
    }

    void read(Pile pile, PairSink sink) {
        byte[] bytes = place.read(folder + "/" + pile.name)
                .map(found -> cipher.apply(found, pile.tag))
                .filter(plain -> cipher.tagOf(plain).equals(pile.tag))
                .orElseThrow(() -> new TercetException(
                        ErrorCode.CORRUPT,
                        place.describe(folder + "/" + pile.name)
                                + " is missing or damaged; delete its folder, and restore this node again"));
        PairCodec.read(List.of(bytes).iterator(), EdgeCode.DATE_BITS).forEach(sink);
    }

    /** The last to leave deletes the folder, which names subscribers. */
    void leave(List<Integer> ownNodes, int nodes) {
        ownNodes.forEach(node -> place.write(folder + "/done-" + node, new byte[1]));
        List<String> files = place.files(folder);
        if (IntStream.range(0, nodes).allMatch(node -> files.contains("done-" + node))) {
            place.delete(folder, files);
        }
    }

    private void store(Spool spool, int part, int group, int edgeClass, List<Pile> piles) {
        PairCodec.Writer writer = new PairCodec.Writer(BackupWriter.FILE_BYTES, EdgeCode.DATE_BITS, bytes -> {
            piles.add(new Pile(group, edgeClass, "pile-" + part + "-" + piles.size(), cipher.tagOf(bytes)));
            place.write(folder + "/" + piles.getLast().name, cipher.apply(bytes, piles.getLast().tag));
        });
        spool.endRun();
        spool.runs().getFirst().forEach(writer);
        writer.flush();
    }

    private String indexOf(int part) {
        return folder + "/part-" + part + ".json";
    }

    private static Spool spool(@Nullable Spool[] spools, int at, Path scratch) {
        Spool spool = spools[at];
        if (spool == null) {
            spool = new Spool(scratch);
            spools[at] = spool;
        }
        return spool;
    }
}
