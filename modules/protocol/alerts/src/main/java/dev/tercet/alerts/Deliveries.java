package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.cluster.Document;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Backoff;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts each event of an alert to the webhook, in order, until the receiver takes it. The position is saved after the post, so a
 * failover in between repeats one message, and never loses one.
 */
final class Deliveries {
    private static final Logger LOG = LoggerFactory.getLogger(Deliveries.class);

    /** @param deliveredId the position of the last event that was delivered */
    record Position(Alerts.@Nullable Webhook webhook, long deliveredId) {}

    /** Slack shows the text and ignores the rest. It names no subscriber, since an erasure could not reach it there. */
    record Message(
            String text,
            Alerts.Happening event,
            long position,
            String id,
            long formed,
            double score,
            int size,
            String reason) {}

    private final Platform platform;
    private final AlertStore store;
    private final Document<Position> position;

    Deliveries(Platform platform, AlertStore store) {
        this.platform = platform;
        this.store = store;
        this.position = new Document<>(platform, "alerts-webhook", Position.class, new Position(null, 0));
    }

    /**
     * Correcting the address keeps what is waiting. A first address starts with the next alert.
     *
     * @param check may refuse the change, each time that it is about to be written
     */
    void sendTo(Alerts.@Nullable Webhook webhook, Runnable check) {
        long last = store.index().lastPosition();
        position.change(old -> {
            check.run();
            return new Position(webhook, old.webhook == null ? last : old.deliveredId);
        });
    }

    Alerts.WebhookStatus status() {
        Position now = position.read().value();
        return now.webhook == null
                ? new Alerts.WebhookStatus(null, 0)
                : new Alerts.WebhookStatus(
                        now.webhook.url().replaceFirst("^\\w+://([^/?#]*@)?([^/?#]*).*", "$2"),
                        store.read(draft -> draft.base().countEvents(now.deliveredId)));
    }

    void run(Poster poster, BooleanSupplier isInCharge) {
        AlertTuning tuning = platform.tuning().alerts();
        Backoff backoff = new Backoff(platform.scheduler(), tuning.webhookPollMillis, tuning.webhookMaxPauseMillis);
        while (true) {
            platform.scheduler().sleep(backoff.millis());
            try {
                while (isInCharge.getAsBoolean() && deliverNext(poster)) {
                    backoff.reset();
                }
                backoff.reset();
            } catch (TercetException e) {
                backoff.fail();
            }
        }
    }

    private boolean deliverNext(Poster poster) {
        Position now = position.read().value();
        if (now.webhook == null) {
            return false;
        }
        List<Alerts.Event> next = store.read(draft -> draft.base().events(now.deliveredId, 1));
        if (next.isEmpty()) {
            return false;
        }
        Alerts.Event event = next.getFirst();
        try {
            platform.scheduler().await(poster.post(now.webhook.url(), Json.write(message(event, now.webhook))));
        } catch (TercetException e) {
            LOG.warn(
                    "Could not deliver alert {} to the webhook: {}",
                    event.alert().id(),
                    e.getMessage());
            platform.counters().increment(Counter.WEBHOOK_RETRIES);
            throw e;
        }
        position.change(old -> new Position(old.webhook, Math.max(old.deliveredId, event.position())));
        return true;
    }

    private static Message message(Alerts.Event event, Alerts.Webhook webhook) {
        Alerts.Alert alert = event.alert();
        String console = webhook.console();
        String link = console == null ? "" : " " + console.replaceFirst("/$", "") + "/#alert=" + alert.id();
        String news = switch (event.event()) {
            case RAISED -> ", score " + alert.score() + ". " + alert.reason();
            case GREW -> " has grown to " + alert.members().size() + " numbers.";
            case MERGED -> " has turned out to be a part of alert " + alert.partOf() + ".";
            case REOPENED -> " has been reopened, and has " + alert.members().size() + " numbers.";
            case FRAUD, BENIGN -> " has been closed as " + event.event().id() + ".";
        };
        return new Message(
                "Tercet alert " + alert.id() + news + link,
                event.event(),
                event.position(),
                alert.id(),
                alert.formed(),
                alert.score(),
                alert.members().size(),
                alert.reason());
    }
}
