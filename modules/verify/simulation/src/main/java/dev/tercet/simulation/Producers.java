package dev.tercet.simulation;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.platform.Scope;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Every site's producers. They retry, give up, repeat themselves, reuse sequences, and ask what became of batches. */
final class Producers {
    private static final int MAX_GAP_MILLIS = 1_200;
    private static final int MAX_ATTEMPTS = 6;
    private static final int ERASURE_ONE_IN = 20;
    private static final int DELAYED_ONE_IN = 12;
    private static final int MAX_DELAY_MILLIS = 3_000;

    private final Cluster cluster;
    private final Traffic traffic;
    private final History history;
    private final Scope scope;
    private boolean stopped;
    private int inFlight;

    Producers(Cluster cluster, Traffic traffic, History history) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.history = history;
        this.scope = cluster.world.scope();
    }

    void start() {
        for (int site = 0; site < cluster.sites(); site++) {
            int at = site;
            scope.spawn("producer", () -> produce(at));
        }
    }

    /** Makes the graph large enough that a copy of it takes far longer than catching up with the live traffic. */
    void sendBallast() {
        sendUntilSaved("ballast", traffic.ballast());
    }

    void sendRing() {
        sendUntilSaved(Batch.RING, traffic.ring());
    }

    private void sendUntilSaved(String producer, long[] ends) {
        Batch batch = new Batch(0, producer, 0, ends, false, cluster.now());
        history.batches.add(batch);
        cluster.retryUntilAnswered(Recovery.PROMISE, "the " + producer, () -> {
            send(batch);
            return batch.acknowledgement().isPresent() ? Optional.empty() : Optional.of(batch.toString());
        });
    }

    /** Returns once every attempt has had its outcome. */
    void stop() {
        stopped = true;
        while (inFlight > 0) {
            cluster.sleep(100);
        }
    }

    private void produce(int site) {
        for (long sequence = 0; !stopped; sequence += 1 + cluster.random.nextInt(2)) {
            // Only history can show when a batch without a producer was saved.
            boolean anonymous =
                    cluster.oneIn(10) && !Shapes.hasShortHistory(cluster.topology()) && !cluster.scenario.forgets();
            String producer = anonymous ? null : "p" + cluster.random.nextInt(3);
            Batch batch = new Batch(site, producer, sequence, traffic.nextBatch(), false, cluster.now());
            if (cluster.scenario.forgets() && cluster.oneIn(ERASURE_ONE_IN)) {
                batch.erasures = traffic.nextErasures();
            }
            if (!anonymous && batch.erasures.isEmpty() && cluster.oneIn(DELAYED_ONE_IN)) {
                batch.notAfter = cluster.now() + cluster.random.nextLong(MAX_DELAY_MILLIS);
            }
            history.batches.add(batch);
            launch(() -> deliver(batch));
            if (cluster.oneIn(2)) {
                launch(() -> revisit(cluster.pick(history.batches)));
            }
            cluster.sleep(cluster.random.nextLong(MAX_GAP_MILLIS));
        }
    }

    private void launch(Runnable work) {
        inFlight++;
        scope.spawn("producer", () -> {
            work.run();
            inFlight--;
        });
    }

    private void deliver(Batch batch) {
        boolean named = batch.producer != null;
        if (batch.notAfter != Ingest.ANY_TIME) {
            deliverLate(batch);
            return;
        }
        if (named && cluster.oneIn(10)) {
            launch(() -> send(batch));
        }
        send(batch);
        int attempts = named && !cluster.oneIn(3) ? MAX_ATTEMPTS : 1;
        for (int attempt = 1; attempt < attempts && batch.acknowledgement().isEmpty() && !stopped; attempt++) {
            cluster.sleep(cluster.random.nextLong(attempt * 1_000L));
            send(batch);
        }
        if (named && batch.acknowledgement().isEmpty()) {
            lookUp(batch);
        }
    }

    /** A proxy holds the request until after its producer has looked it up, and perhaps beyond its {@code not_after}. */
    private void deliverLate(Batch batch) {
        cluster.sleep(cluster.random.nextLong(MAX_DELAY_MILLIS));
        lookUp(batch);
        send(batch);
    }

    private void revisit(Batch old) {
        if (old.producer == null || old.reusesSequence) {
            return;
        }
        switch (cluster.random.nextInt(3)) {
            case 0 -> send(old);
            case 1 -> lookUp(old);
            default -> {
                if (old.acknowledgement().isPresent()) {
                    Batch conflicting =
                            new Batch(old.site, old.producer, old.sequence, traffic.nextBatch(), true, cluster.now());
                    history.batches.add(conflicting);
                    send(conflicting);
                }
            }
        }
    }

    private void send(Batch batch) {
        long sentMillis = cluster.now();
        batch.awaited.add(sentMillis);
        Ingest.Batch request = new Ingest.Batch(batch.producer, batch.sequence, Edges.wrap(batch.ends.clone()))
                .withCalledAt(batch.calledAt())
                .withNotAfter(batch.notAfter);
        Machine machine = cluster.pick(cluster.machines(batch.site));
        BooleanSupplier keptRunning = machine.watchRunning();
        Cluster.Reply<Ingest.Receipt> reply = cluster.ask(
                machine,
                engine -> batch.erasures.isEmpty()
                        ? engine.ingest().save(request)
                        : engine.ingest()
                                .erase(Objects.requireNonNull(batch.producer), batch.sequence, batch.erasures));
        if (keptRunning.getAsBoolean()) {
            batch.longestWaitMillis = Math.max(batch.longestWaitMillis, cluster.now() - sentMillis);
        }
        batch.awaited.remove(Long.valueOf(sentMillis));
        boolean refused = reply.error() != null && reply.error() != ErrorCode.IN_DOUBT;
        batch.attempts.add(new Batch.Attempt(
                sentMillis, cluster.now(), reply.isOk() ? reply.get().stamp() : null, refused));
    }

    /** Returns whether the node knew what became of the batch. */
    boolean lookUp(Batch batch) {
        return lookUp(batch, cluster.pick(cluster.world.machines()));
    }

    boolean lookUp(Batch batch, Machine machine) {
        long askedMillis = cluster.now();
        String site = cluster.topology().siteName(batch.site);
        String producer = Objects.requireNonNull(batch.producer);
        Cluster.Reply<Ingest.Fate> reply =
                cluster.ask(machine, engine -> engine.ingest().lookUp(site, producer, batch.sequence, 0));
        return reply.isOk()
                && batch.lookups.add(
                        switch (reply.get()) {
                            case Ingest.Saved(long stamp) -> new Batch.Lookup(askedMillis, cluster.now(), stamp);
                            case Ingest.Unsaved(long through) ->
                                new Batch.Lookup(askedMillis, cluster.now(), null, through);
                        });
    }
}
