package dev.tercet.model;

import java.util.Arrays;
import java.util.List;

/**
 * Whether a field of the configuration file may change once the cluster is founded. Nodes learn of a change at different
 * moments, so each field must be in a class in which that cannot alter an answer.
 */
public enum Mutability {
    /** What is stored or sent depends on it, so a change is refused. */
    FIXED(
            "sites[].name",
            "sites[].prefix",
            "sites[].other_prefixes",
            "settings.epoch_ms",
            "settings.lanes_per_site",
            "settings.parts",
            "settings.shards_per_part",
            "settings.history_s",
            "settings.routing"),

    /** It is one of the {@link Rules}, which all replicas change at the same epoch. It has a command of its own. */
    AGREED("settings.retention_s"),

    /** It decides when and where work is done. No edge, change, credit or count depends on it. */
    FREE(
            "sites[].subscribers",
            "sites[].records_per_s",
            "sites[].max_share",
            "sites[].nodes[].name",
            "sites[].nodes[].host",
            "sites[].nodes[].port",
            "sites[].nodes[].http_port",
            "links[].between",
            "links[].round_trip_ms",
            "links[].mbit_s",
            "links[].price",
            "settings.backlog_mb",
            "settings.erasure_s",
            "settings.delay_weight",
            "settings.locality");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> fields;

    Mutability(String... fields) {
        this.fields = List.of(fields);
    }

    public static Mutability of(String field) {
        return Arrays.stream(values())
                .filter(mutability -> mutability.fields.contains(field))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("nothing says whether " + field + " may change"));
    }
}
