package dev.tercet.http;

import dev.tercet.api.Alerts;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.jfr.Event;

/** Holds one alert, and records what it is asked. */
final class FakeAlerts implements Alerts {
    private static final Alert ALERT =
            new Alert("7", List.of(71L, 72L, 73L), 1_000, 2_000, 12.5, 1, "Sudden.", State.NEW, null, List.of(71L));
    private static final Note NOTE = new Note("nils", 3_000, "Called them.");
    private static final Details DETAILS =
            new Details(4_000, ALERT, List.of(new Edge(List.of(71L, 72L), 1_000, null)), List.of(NOTE), List.of(NOTE));

    final List<Object> asked = new CopyOnWriteArrayList<>();
    final List<Addition> added = new CopyOnWriteArrayList<>();
    final AtomicInteger listings = new AtomicInteger();

    volatile boolean quorum = true;
    volatile Numbers numbers = new Numbers(List.of(new Listed(71, "nils", 3_000, "")));
    volatile Runnable whileEditing = () -> {};
    volatile Runnable whileListing = () -> {};

    @Override
    public Page list(Filter filter, int limit, String cursor) {
        asked.add(filter);
        return new Page(4_000, List.of(ALERT), null, Map.of("new", 1L), Map.of());
    }

    @Override
    public Events events(long after, int limit) {
        return new Events(List.of(new Event(Happening.GREW, after + 1, ALERT)));
    }

    @Override
    public Feed feed(long after, int limit) {
        return new Feed(List.of(ALERT), ALERT.id());
    }

    @Override
    public Details get(long id) {
        return DETAILS;
    }

    @Override
    public Details edit(long id, Edit edit, String author) {
        asked.add(edit);
        whileEditing.run();
        return DETAILS;
    }

    @Override
    public Numbers numbers(ListName list) {
        listings.incrementAndGet();
        whileListing.run();
        return numbers;
    }

    @Override
    public Details open(Case given, String author) {
        asked.add(given);
        return DETAILS;
    }

    @Override
    public Numbers addAll(ListName list, List<Addition> additions, String author) {
        added.addAll(additions);
        additions.stream().map(Addition::threshold).filter(Objects::nonNull).forEach(asked::add);
        return numbers(list);
    }

    @Override
    public Numbers remove(ListName list, long number) {
        return numbers(list);
    }

    @Override
    public WebhookStatus webhook() {
        return new WebhookStatus("hooks.example", 0);
    }

    @Override
    public WebhookStatus setWebhook(Webhook webhook) {
        return webhook();
    }

    @Override
    public void forget(List<Long> numbers, long stamp) {
        asked.addAll(numbers);
    }
}
