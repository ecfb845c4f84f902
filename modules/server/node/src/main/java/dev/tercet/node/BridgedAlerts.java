package dev.tercet.node;

import dev.tercet.api.Alerts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@link Alerts} for HTTP threads. */
record BridgedAlerts(Bridge bridge) implements Alerts {
    @Override
    public Page list(Filter filter, int limit, @Nullable String cursor) {
        return bridge.call(backend -> backend.alerts().list(filter, limit, cursor));
    }

    @Override
    public Events events(long after, int limit) {
        return bridge.call(backend -> backend.alerts().events(after, limit));
    }

    @Override
    public Feed feed(long after, int limit) {
        return bridge.call(backend -> backend.alerts().feed(after, limit));
    }

    @Override
    public Details get(long id) {
        return bridge.call(backend -> backend.alerts().get(id));
    }

    @Override
    public Details edit(long id, Edit edit, String author) {
        return bridge.call(backend -> backend.alerts().edit(id, edit, author));
    }

    @Override
    public Details open(Case given, String author) {
        return bridge.call(backend -> backend.alerts().open(given, author));
    }

    @Override
    public Numbers numbers(ListName list) {
        return bridge.call(backend -> backend.alerts().numbers(list));
    }

    @Override
    public Numbers addAll(ListName list, List<Addition> additions, String author) {
        return bridge.call(backend -> backend.alerts().addAll(list, additions, author));
    }

    @Override
    public Numbers remove(ListName list, long number) {
        return bridge.call(backend -> backend.alerts().remove(list, number));
    }

    @Override
    public WebhookStatus webhook() {
        return bridge.call(backend -> backend.alerts().webhook());
    }

    @Override
    public WebhookStatus setWebhook(@Nullable Webhook webhook) {
        return bridge.call(backend -> backend.alerts().setWebhook(webhook));
    }

    @Override
    public void forget(List<Long> numbers, long stamp) {
        bridge.run(backend -> backend.alerts().forget(numbers, stamp));
    }
}
