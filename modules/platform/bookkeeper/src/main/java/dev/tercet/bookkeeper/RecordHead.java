package dev.tercet.bookkeeper;

import dev.tercet.model.Json;
import dev.tercet.model.Topology;
import dev.tercet.platform.Registry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What storage reads of the cluster's record. */
record RecordHead(List<Integer> retired, @Nullable Topology topology) {
    static RecordHead of(Registry.Document record) {
        return record.version() == Registry.ABSENT
                ? new RecordHead(List.of(), null)
                : Json.read(record.bytes(), RecordHead.class);
    }
}
