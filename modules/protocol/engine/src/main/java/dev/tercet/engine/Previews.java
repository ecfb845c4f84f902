package dev.tercet.engine;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Replan;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.ingest.Lanes;
import dev.tercet.model.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what a change of plan would do.
 *
 * @param reports a new one each time, since a report remembers the moves that it has listed
 */
record Previews(ClusterState state, PlanChanges changes, Lanes lanes, Supplier<MoveReport> reports) {
    Replan.Preview of(Replan change) {
        ClusterRecord next = recordAfter(change);
        List<String> differences = new ArrayList<>();
        compare(
                "",
                Json.MAPPER.valueToTree(state.record().topology()),
                Json.MAPPER.valueToTree(next.topology()),
                differences);
        return new Replan.Preview(differences, reports.get().list(next));
    }

    private ClusterRecord recordAfter(Replan change) {
        PlanChanges dry = changes.asDryRuns();
        Map<String, String> owners = Objects.requireNonNullElse(change.owners(), Map.of());
        if (change.topology() != null) {
            return dry.adopt(change.topology());
        } else if (change.keepsTriples()) {
            return dry.replan(lanes.measuredTraffic());
        } else if (change.cancels()) {
            return dry.keepOwners();
        }
        return owners.isEmpty() ? dry.reassign(lanes.measuredTraffic()) : dry.assign(owners);
    }

    private static void compare(String path, @Nullable JsonNode before, @Nullable JsonNode after, List<String> into) {
        if (before == null || after == null) {
            into.add(path + (after == null ? " is dropped" : " is added: " + after));
        } else if (before.isContainerNode()) {
            Map<String, JsonNode> had = childrenOf(before);
            Map<String, JsonNode> has = childrenOf(after);
            Stream.concat(had.keySet().stream(), has.keySet().stream())
                    .distinct()
                    .forEach(name ->
                            compare(path.isEmpty() ? name : path + "." + name, had.get(name), has.get(name), into));
        } else if (!before.equals(after)) {
            into.add(path + " goes from " + before + " to " + after);
        }
    }

    /** Sites and nodes go by their names, and links by their ends. */
    private static Map<String, JsonNode> childrenOf(JsonNode parent) {
        Map<String, JsonNode> children = new LinkedHashMap<>();
        if (parent.isArray()) {
            for (JsonNode item : parent) {
                children.put(
                        item.has("between")
                                ? item.get("between").toString()
                                : item.path("name").asText(item.toString()),
                        item);
            }
        }
        parent.properties().forEach(field -> children.put(field.getKey(), field.getValue()));
        return children;
    }
}
