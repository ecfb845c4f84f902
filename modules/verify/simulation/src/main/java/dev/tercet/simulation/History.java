package dev.tercet.simulation;

import dev.tercet.api.Alerts;
import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Settings;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All that clients sent and got back, and the periods in which the faults were mild enough for further promises to apply. */
final class History {
    record Answer(
            String node,
            int site,
            Question question,
            Moment moment,
            long askedMillis,
            long receivedMillis,
            Question.Result result) {
        /** Whether it takes part in the promise that T never goes backward for anybody. */
        boolean isDefault() {
            return !moment.local() && moment.at() == null;
        }

        long watermark() {
            return result.watermark();
        }
    }

    /** An error that a running node gave in place of an answer. */
    record Failure(
            String node,
            Question question,
            Moment moment,
            long askedMillis,
            long receivedMillis,
            ErrorCode code,
            String detail) {}

    /** @param sites those that must go on serving, or those that were cut off, or the one that was retired */
    record Span(String fault, long fromMillis, long untilMillis, List<Integer> sites) {
        boolean covers(long startMillis, long endMillis) {
            return startMillis > fromMillis && endMillis < untilMillis;
        }
    }

    /** @param note that of the edit, or null if the alert was only read */
    record Review(
            long alert,
            @Nullable String note,
            String node,
            long askedMillis,
            long receivedMillis,
            Cluster.Reply<Alerts.Details> reply) {}

    /** A time in which the cluster was whole, and these were its nodes. */
    record Calm(long fromMillis, long untilMillis, List<String> nodes) {
        boolean covers(String node, long askedMillis, long receivedMillis) {
            return askedMillis >= fromMillis && receivedMillis < untilMillis && nodes.contains(node);
        }
    }

    Tuning tuning = Tuning.SHIPPED;

    /** False if the run ended early, so that nobody found out what became of the batches in doubt. */
    boolean isAudited;

    /** How far back subscribers' counts are kept, at the least. */
    long keptMillis = 1_000L * Settings.DEFAULT.historyS();

    /** Until a run that forgets says otherwise, edges stay for ever. */
    Lifetimes.Published published = new Lifetimes.Published(Settings.DEFAULT, 0, new TreeMap<>());

    final List<Batch> batches = new ArrayList<>();

    /** In the order received. */
    final List<Answer> answers = new ArrayList<>();

    final List<Failure> failures = new ArrayList<>();

    /** Every edit of an alert that was sent, by its note. */
    final Map<String, Alerts.Edit> edits = new HashMap<>();

    final List<Review> reviews = new ArrayList<>();

    final List<Calm> calms = new ArrayList<>();

    /** One node or one link was at fault, and nothing else. */
    final List<Span> mildFaults = new ArrayList<>();

    final List<Span> cuts = new ArrayList<>();

    /** The other side of each cut, where it had a quorum. */
    final List<Span> majorities = new ArrayList<>();

    /** From the moment when a site's retirement was confirmed until the site was restored. */
    final List<Span> retirements = new ArrayList<>();
}
