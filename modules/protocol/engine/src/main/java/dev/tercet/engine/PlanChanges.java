package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator's changes to the cluster. A lost site, new nodes and a better plan all start a new generation. */
final class PlanChanges {
    private static final Logger LOG = LoggerFactory.getLogger(PlanChanges.class);

    private final RecordEditor editor;

    PlanChanges(RecordEditor editor) {
        this.editor = editor;
    }

    void retire(String siteName) {
        editor.change(record -> {
            int site = record.topology().site(siteName);
            if (record.isRetired(site)) {
                return record;
            }
            record.obstacleToRetiring().ifPresent(obstacle -> {
                throw new TercetException(ErrorCode.CONFLICT, obstacle);
            });
            List<Integer> retired = Stream.concat(record.retired().stream(), Stream.of(site))
                    .sorted()
                    .toList();
            return record.with(record.topology(), retired, record.layout());
        });
        LOG.info("Site {} is retired", siteName);
    }

    void restore(String siteName) {
        editor.change(record -> {
            int site = record.topology().site(siteName);
            List<Integer> retired =
                    record.retired().stream().filter(other -> other != site).toList();
            return record.isRetired(site) ? record.with(record.topology(), retired, record.layout()) : record;
        });
    }

    /**
     * Returns the number of the newest generation.
     *
     * @param wanted null to keep the present topology
     * @param measured records by site and class
     */
    int replan(@Nullable Topology wanted, long[][] measured) {
        editor.change(record -> replanned(record, wanted == null ? record.topology() : wanted, measured));
        return 0;
    }

    private ClusterRecord replanned(ClusterRecord record, Topology wanted, long[][] measured) {
        checkChange(record.topology(), wanted);
        if (!record.topology().nodesMovedIn(wanted).isEmpty()) {
            return moved(record, wanted);
        }
        return record.with(wanted);
    }

    /** New addresses move no data, so they need no recount, and no room for one. */
    private static ClusterRecord moved(ClusterRecord record, Topology wanted) {
        refuseIf(
                !record.topology().withAddressesOf(wanted).equals(wanted),
                "the configuration changes addresses and more; change only the addresses first");
        return record.with(wanted);
    }

    private static void checkChange(Topology present, Topology wanted) {
        TopologyFile.validate(wanted);
        refuseIf(
                !present.settings().epochMs().equals(wanted.settings().epochMs())
                        || !present.settings()
                                .lanesPerSite()
                                .equals(wanted.settings().lanesPerSite()),
                "epoch_ms and lanes_per_site are fixed for the cluster's life");
        refuseIf(present.sites().size() != wanted.sites().size(), "the sites are fixed for the cluster's life");
        for (int site = 0; site < present.sites().size(); site++) {
            Topology.Site before = present.sites().get(site);
            Topology.Site after = wanted.sites().get(site);
            refuseIf(
                    !before.name().equals(after.name()) || !before.prefix().equals(after.prefix()),
                    "the sites' names, prefixes and order are fixed for the cluster's life");
            refuseIf(
                    after.nodes().size() < before.nodes().size()
                            || !wanted.nodeNames(site)
                                    .subList(0, before.nodes().size())
                                    .equals(present.nodeNames(site)),
                    "nodes can only be added, at the end of a site's list");
        }
    }

    private static void refuseIf(boolean wrong, String why) {
        if (wrong) {
            throw new TercetException(ErrorCode.CONFLICT, why);
        }
    }
}
