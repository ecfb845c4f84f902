package dev.tercet.simulation;

import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.fakes.Machine;
import dev.tercet.model.Part;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks that a calm cluster keeps one hot replica of each part at each site, and that the others are real copies. */
final class StoringActs {
    static final String ONE_IS_HOT = "one hot replica at each site";

    private static final Logger LOG = LoggerFactory.getLogger(StoringActs.class);
    private static final long SETTLING_MILLIS = 100_000;

    /** Longer than a storing replica's patience with a twin whose files it cannot take. */
    private static final long STEADY_MILLIS = 20_000;

    private final Cluster cluster;

    StoringActs(Cluster cluster) {
        this.cluster = cluster;
    }

    void loseHotReplicas() {
        awaitSteady();
        Map<Part, List<Machine>> storing = storing();
        cluster.liveMachines().forEach(Machine::kill);
        storing.forEach((part, kept) -> {
            String folder = HostedParts.folder(HostedParts.GRAPHS, part) + "/";
            cluster.liveMachines().stream()
                    .filter(machine -> !kept.isEmpty() && !kept.contains(machine))
                    .forEach(machine -> machine.disk().files().stream()
                            .filter(path -> path.startsWith(folder))
                            .toList()
                            .forEach(machine.disk()::delete));
        });
        LOG.info("All nodes are killed, and every hot graph is deleted");
    }

    private void awaitSteady() {
        long beganMillis = cluster.now();
        for (long steadySinceMillis = beganMillis; cluster.now() - steadySinceMillis < STEADY_MILLIS; ) {
            cluster.sleep(1_000);
            List<Part> odd = storing().entrySet().stream()
                    .filter(entry -> !hasOneHotAtEachSite(entry.getKey(), entry.getValue()))
                    .map(Map.Entry::getKey)
                    .toList();
            if (!odd.isEmpty()) {
                steadySinceMillis = cluster.now();
                if (steadySinceMillis - beganMillis > SETTLING_MILLIS) {
                    throw new Violation(ONE_IS_HOT, odd + " do not settle");
                }
            }
        }
    }

    private boolean hasOneHotAtEachSite(Part part, List<Machine> storing) {
        List<Machine> replicas = cluster.record().replicas(part).stream()
                .map(cluster.world::machine)
                .toList();
        return replicas.stream()
                .allMatch(one -> replicas.stream()
                                .filter(other -> other.site() == one.site() && !storing.contains(other))
                                .count()
                        == 1);
    }

    /** By part, as status tells it. */
    private Map<Part, List<Machine>> storing() {
        Status status = cluster.askUntilAnswered(
                ONE_IS_HOT, Cluster.RETRY_MILLIS, engine -> engine.operations().status());
        ClusterRecord record = cluster.record();
        Map<Part, List<Machine>> storing = new LinkedHashMap<>();
        for (Part part : record.layout().allParts()) {
            storing.put(
                    part,
                    status.nodes().stream()
                            .filter(node -> node.roles().contains("only stores " + record.nameOf(part)))
                            .map(node -> cluster.world.machine(node.name()))
                            .toList());
        }
        return storing;
    }
}
