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

/** Checks that a calm cluster keeps one hot replica of each part at each site, unless both compute at its home, and that the others are real copies. */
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
        Map<Part, List<Machine>> storing = withRole(status(), "only stores ");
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
            Status status = status();
            Map<Part, List<Machine>> racing = withRole(status, "races ");
            List<Part> odd = withRole(status, "only stores ").entrySet().stream()
                    .filter(entry -> !hasOneHotAtEachSite(
                            entry.getKey(), entry.getValue(), racing.getOrDefault(entry.getKey(), List.of())))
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

    private boolean hasOneHotAtEachSite(Part part, List<Machine> storing, List<Machine> racing) {
        int home = cluster.record().layout().plan().home(part.duty());
        List<Machine> replicas = cluster.record().replicas(part).stream()
                .map(cluster.world::machine)
                .toList();
        return replicas.stream()
                .allMatch(one -> replicas.stream()
                                .filter(other -> other.site() == one.site() && !storing.contains(other))
                                .count()
                        == (one.site() == home && racing.contains(one) ? 2 : 1));
    }

    private Status status() {
        return cluster.askUntilAnswered(
                ONE_IS_HOT, Cluster.RETRY_MILLIS, engine -> engine.operations().status());
    }

    private Map<Part, List<Machine>> withRole(Status status, String role) {
        ClusterRecord record = cluster.record();
        Map<Part, List<Machine>> holders = new LinkedHashMap<>();
        for (Part part : record.layout().allParts()) {
            holders.put(
                    part,
                    status.nodes().stream()
                            .filter(node -> node.roles().contains(role + record.nameOf(part)))
                            .map(node -> cluster.world.machine(node.name()))
                            .toList());
        }
        return holders;
    }
}
