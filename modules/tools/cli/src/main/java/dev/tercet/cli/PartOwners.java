package dev.tercet.cli;

import dev.tercet.api.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Says which machine backs up each part. Every machine finds the same from status, as long as they agree on who is up. */
final class PartOwners {
    private PartOwners() {}

    static int duties(Status status) {
        return status.sites().stream().mapToInt(site -> site.regions().size()).sum();
    }

    /**
     * A node for each part, in the order of an export's shares, or an empty name if none that holds it is up. Of those that
     * hold it, that is the one with the fewest parts so far.
     */
    static List<String> of(Status status, int parts) {
        int perDuty = parts / duties(status);
        List<String> owners = new ArrayList<>();
        Map<String, Integer> taken = new HashMap<>();
        for (int part = 0; part < parts; part++) {
            String role = "part " + status.sites().get(part / perDuty).name() + "/" + part % perDuty;
            owners.add(status.nodes().stream()
                    .filter(node -> node.roles().contains(role))
                    .map(Status.Node::name)
                    .min(Comparator.comparingInt(name -> taken.getOrDefault(name, 0)))
                    .orElse(""));
            taken.merge(owners.getLast(), 1, Integer::sum);
        }
        return owners;
    }
}
