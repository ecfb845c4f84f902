package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.model.Assignment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.Regions;
import dev.tercet.model.TercetException;
import dev.tercet.planner.Room;
import dev.tercet.reads.GraphCalls;
import dev.tercet.reads.GraphClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Estimates the size of each class from the first edges of each duty. Keys are hashes, so those are a fair sample. */
record ClassSizes(ClusterState state, GraphClient graphs, Disks disks) {
    private static final int SAMPLE_EDGES = 20_000;
    private static final double KEYS = 1L << 50;

    /** @param weight how many edges it stands for */
    private record Sampled(long a, long b, double weight) {}

    /** Asks every duty, and fails if one does not answer. */
    double[] edgesByClass() {
        ClusterRecord record = state.record();
        double[] edges = new double[Regions.classes(record.layout().duties())];
        sample(record).forEach(edge -> edges[state.homes().edgeClass(edge.a, edge.b)] += edge.weight);
        return edges;
    }

    Room room(ClusterRecord record, double[] edges) {
        Assignment present = record.newestRules().assignment();
        double bytesPerEdge = bytesPerEdge(record, present, edges);
        List<Long> classBytes = Arrays.stream(edges)
                .mapToObj(count -> (long) (count * bytesPerEdge))
                .toList();
        Map<String, Long> freeBytes = new HashMap<>();
        record.topology().nodeNames().stream()
                .filter(disks.peers()::isAlive)
                .forEach(node -> freeBytes.put(node, disks.freeBytes(node)));
        return new Room(record.layout(), present, classBytes, freeBytes);
    }

    private List<Sampled> sample(ClusterRecord record) {
        List<Sampled> sample = new ArrayList<>();
        long epoch = state.progress().watermark();
        for (int duty = 0; duty < record.layout().duties(); duty++) {
            try {
                sample(record, duty, epoch, sample);
            } catch (TercetException e) {
                if (e.code() != ErrorCode.HISTORY_GONE) {
                    throw e;
                }
                // The scans before this one took longer than history is kept. An estimate may mix epochs.
                epoch = state.progress().watermark();
                sample(record, duty, epoch, sample);
            }
        }
        return sample;
    }

    private void sample(ClusterRecord record, int duty, long epoch, List<Sampled> into) {
        GraphCalls.ScannedEdges found =
                graphs.scan(new GraphCalls.ScanEdges(new Part(duty, 0), epoch, 0, 0, 0, SAMPLE_EDGES));
        double shards = record.layout().parts() * record.settings().shardsPerPart();
        long[] next = found.next();
        double covered = next == null
                ? 1.0 / record.layout().parts()
                : Math.clamp(next[1] / KEYS, next[0] / shards, (next[0] + 1) / shards);
        for (int i = 0; i < found.ends().length; i += 2) {
            into.add(new Sampled(found.ends()[i], found.ends()[i + 1], 1 / covered));
        }
    }

    private double bytesPerEdge(ClusterRecord record, Assignment present, double[] edges) {
        double stored = 1;
        for (long classes : present.held()) {
            for (int edgeClass = 0; edgeClass < edges.length; edgeClass++) {
                stored += (classes >>> edgeClass & 1) * edges[edgeClass];
            }
        }
        return record.layout().allParts().stream().mapToLong(disks::graphBytes).sum() / stored;
    }
}
