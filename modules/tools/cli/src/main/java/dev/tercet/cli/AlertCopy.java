package dev.tercet.cli;

import dev.tercet.api.AlertArchive;
import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Reads all of a cluster's alerts, with their notes, and its lists of numbers. */
record AlertCopy(TercetClient cluster) {
    /** Each read waits for a quorum of distant sites. */
    private static final int READS_AT_ONCE = 16;

    void into(Consumer<AlertArchive> pieces) {
        List<Alerts.Listed> allow = cluster.listed(Alerts.ListName.ALLOW).numbers();
        List<Alerts.Listed> watch = cluster.listed(Alerts.ListName.WATCH).numbers();
        if (!allow.isEmpty() || !watch.isEmpty()) {
            pieces.accept(new AlertArchive(List.of(), allow, watch));
        }
        for (Alerts.Feed feed = next("0"); !feed.alerts().isEmpty(); feed = next(feed.after())) {
            List<Alerts.Details> alerts = feed.alerts().stream()
                    .gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::unlessExpired))
                    .flatMap(Optional::stream)
                    .toList();
            pieces.accept(new AlertArchive(alerts, List.of(), List.of()));
        }
    }

    private Alerts.Feed next(String after) {
        return cluster.alertFeed(after, Answers.MAX_LIMIT);
    }

    private Optional<Alerts.Details> unlessExpired(Alerts.Alert alert) {
        try {
            return Optional.of(cluster.alert(alert.id()));
        } catch (TercetException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
