package dev.tercet.engine;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.api.Privacy;
import dev.tercet.closing.AgeSurvey;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Progress;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import java.time.Instant;
import java.util.Locale;
import java.util.function.UnaryOperator;

/** Shows and changes how long edges stay. */
record RetentionChanges(
        ClusterState state, RecordEditor editor, Answers answers, AgeSurvey survey, Pacer pacer, long patienceMillis) {
    /** Older releases would leave the ages as they are. */
    private static final int CLEARING_FORMAT = 10;

    Privacy.Retention present() {
        return describe(editor.change(UnaryOperator.identity()));
    }

    Privacy.Estimate estimate(long seconds) {
        requireValid(seconds);
        long edges = answers.count(Moment.LATEST).edges();
        if (seconds == 0 || state.record().newestRules().retention().seconds() == 0) {
            // No edge has an age while retention is off, so all of them fall due together.
            return new Privacy.Estimate(edges, seconds == 0 ? 0 : edges);
        }
        long before = state.progress().watermark() - state.record().epochs(1_000 * seconds);
        return new Privacy.Estimate(edges, Math.round(edges * survey.shareSeenBefore(before)));
    }

    Privacy.Retention set(long seconds, boolean confirmed, int seenVersion) {
        requireValid(seconds);
        ClusterRecord changed = editor.order(seenVersion, record -> {
            long present = record.newestRules().retention().seconds();
            if (seconds == present) {
                return record;
            }
            if (!confirmed && seconds > 0 && (present == 0 || seconds < present)) {
                throw new TercetException(ErrorCode.CONFLICT, warning(present, seconds));
            }
            awaitEpochOf(record);
            Progress progress = state.progress();
            RetentionPolicy policy = record.newestRulesIn(progress.schedule()).retention();
            RetentionPolicy next = changed(policy, seconds, confirmed, record, progress.watermark());
            return next.equals(policy)
                    ? record
                    : record.withRules(rules -> rules.withRetention(next), progress.schedule());
        });
        Privacy.Retention result = describeSaved(changed);
        RetentionPolicy policy = new RetentionPolicy(result.eras());
        if (seconds > 0 && policy.clearsAges()) {
            Settings settings = changed.settings();
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "retention is still off, since the ages from " + RetentionPolicy.SLOTS + " earlier settings must be"
                            + " cleared first. That has begun; give this command again once T has passed "
                            + Instant.ofEpochMilli(settings.stampOf(policy.clearedAfter(settings))));
        }
        return result;
    }

    private RetentionPolicy changed(
            RetentionPolicy policy, long seconds, boolean confirmed, ClusterRecord record, long watermark) {
        if (policy.freeSlots(watermark, record.settings()) == 0) {
            if (seconds == 0) {
                return turnOffWithoutASlot(policy, confirmed);
            } else if (policy.seconds() == 0 && record.format() >= CLEARING_FORMAT) {
                return policy.clearsAges() ? policy : policy.clearing(pacer.paceOfClearing());
            }
        }
        return policy.changedTo(seconds, pacer.paceFor(seconds, policy), watermark, record.settings());
    }

    private Privacy.Retention describeSaved(ClusterRecord changed) {
        try {
            return describe(changed);
        } catch (TercetException e) {
            throw new TercetException(
                    ErrorCode.IN_DOUBT, "the setting is saved, but may not be in force yet: " + e.getMessage());
        }
    }

    /** An operator must always be able to stop edges from leaving. */
    private static RetentionPolicy turnOffWithoutASlot(RetentionPolicy policy, boolean confirmed) {
        if (!confirmed) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "edges may be left from " + RetentionPolicy.SLOTS + " settings of retention, so once it is off, it"
                            + " can be on again only after every edge's age has been cleared; this needs confirmation");
        }
        return policy.turnedOffWithoutASlot();
    }

    private String warning(long present, long seconds) {
        Privacy.Estimate estimate = estimate(seconds);
        return present == 0
                ? String.format(
                        Locale.ROOT,
                        "all %,d edges will leave after %,d s, unless they are seen again; this needs confirmation",
                        estimate.edges(),
                        seconds)
                : String.format(
                        Locale.ROOT,
                        "about %,d of %,d edges are older than %,d s, and will leave for good, as will the others unless they are seen again; this needs confirmation",
                        estimate.leaving(),
                        estimate.edges(),
                        seconds);
    }

    private Privacy.Retention describe(ClusterRecord record) {
        awaitEpochOf(record);
        RetentionPolicy policy =
                record.newestRulesIn(state.progress().schedule()).retention();
        Settings settings = record.settings();
        long since = policy.eras().isEmpty()
                ? 0
                : settings.stampOf(policy.eras().getLast().from());
        return new Privacy.Retention(
                policy.seconds(),
                since,
                policy.eras(),
                settings.epochMs(),
                settings.parts(),
                Long.toString(record.seed()));
    }

    private void awaitEpochOf(ClusterRecord record) {
        state.changed()
                .await(
                        () -> state.progress().schedule().newest()
                                >= record.newestRules().number(),
                        patienceMillis);
    }

    private static void requireValid(long seconds) {
        if (seconds < 0 || seconds > RetentionPolicy.MAX_SECONDS) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "retention_s must be 0 to " + RetentionPolicy.MAX_SECONDS);
        }
    }
}
