package dev.tercet.checker;

import dev.tercet.checker.Event.Kind;
import dev.tercet.checker.Event.Question;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Loads a cluster that starts out empty, asks it questions, and writes down all that it sends and gets back. */
public final class Recorder implements AutoCloseable {
    private static final int MAX_BATCH_RECORDS = 1_000_000;

    /** Small enough that no single batch of a flood is too costly, so only their rate is. */
    private static final int COSTLY_BATCH_RECORDS = 20_000;
    /** Once T is fresh, an erasure that was saved is in the list within this time. */
    private static final long LISTING_MS = 15_000;

    /**
     * @param sites where this recorder's clients are; empty for everywhere. Others need the same seed.
     * @param analysts over all the cluster's sites
     * @param historyS the cluster's setting, within which they ask about past stamps
     */
    public record Options(long seed, List<String> sites, int analysts, long historyS) {
        /** For a cluster that keeps the default history. */
        public Options(long seed, List<String> sites, int analysts) {
            this(seed, sites, analysts, 960);
        }
    }

    /** @param recordsPerS over all the cluster's sites */
    public record Load(long recordsPerS, boolean onlyRepeats) {}

    interface Task {
        void run() throws InterruptedException, IOException;
    }

    private final Recording recording;
    private final long historyS;
    private final List<String> sites;
    private final List<Producer> producers;
    private final long began = System.currentTimeMillis();
    private final ExecutorService pacing = Executors.newSingleThreadExecutor();
    private final ExecutorService sending = Executors.newVirtualThreadPerTaskExecutor();
    private final ExecutorService asking = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicReference<Throwable> failure = new AtomicReference<>();
    private final List<Event.Erasure> erasures = new CopyOnWriteArrayList<>();
    private volatile Load load;
    private volatile boolean expectsDepartures;

    public Recorder(Path clusterFile, Path history, Options options, Load load) throws IOException {
        this.load = load;
        historyS = options.historyS();
        recording = new Recording(new Endpoints(clusterFile), new Traffic(options.seed()), history);
        List<String> all = recording.endpoints.sites();
        sites = options.sites().isEmpty() ? all : options.sites();
        if (!all.containsAll(sites)) {
            throw new IllegalArgumentException("the cluster's sites are " + all);
        }
        producers = sites.stream().map(site -> new Producer(recording, site)).toList();
        for (String site : sites) {
            Analyst analyst = new Analyst(recording, site, historyS);
            run(asking, analyst::keepCounting);
            for (int i = 1; i < Math.ceilDiv(options.analysts(), all.size()); i++) {
                run(asking, analyst::keepAsking);
            }
            run(asking, new Reviewer(recording, analyst)::keepReviewing);
            run(asking, new Watcher(recording, site)::keepWatching);
        }
        run(
                pacing,
                () -> pace(IntStream.range(0, all.size()).map(Traffic::weightOf).sum()));
    }

    List<String> sites() {
        return sites;
    }

    public void offer(Load other) {
        load = other;
    }

    /**
     * Sends more than the cluster can count, on top of the load, until the flood is closed. Each record of
     * {@link Traffic#COSTLY_STREAM} costs more to count than the one before, though no more to send or to save.
     */
    public Flood flood() {
        return flood(producer -> () -> producer.sendCostly(COSTLY_BATCH_RECORDS), () -> true);
    }

    /** The same with the largest batches. They have only repeats, since the checker could not recount so many edges. */
    public Flood floodWithLargestBatches() {
        // Each sender holds a copy of its batch, so none is added while others are failing.
        return flood(producer -> producer.repeats(MAX_BATCH_RECORDS), recording::absorbsRepeats);
    }

    private Flood flood(Function<Producer, Task> send, BooleanSupplier mayRise) {
        Flood flood = new Flood(recording, producers.stream().map(send).toList(), mayRise, task -> run(sending, task));
        run(sending, flood::keepRising);
        return flood;
    }

    /** Must be called for a cluster that has retention, or before an erasure. A flood cannot be judged then. */
    public void expectDepartures() throws InterruptedException {
        Reply reply;
        while (!(reply = recording.endpoints.get(recording.endpoints.pickAnywhere(), "/v1/retention")).succeeded()) {
            Thread.sleep(100);
        }
        recording.write(new Event.Retention(reply));
        expectsDepartures = true;
    }

    /** The cluster may have changed the pace of expiry meanwhile. If it does not say, the first reply must do. */
    private void readRetentionAgain(long deadline) throws InterruptedException {
        for (; System.currentTimeMillis() < deadline; Thread.sleep(100)) {
            Reply reply = recording.endpoints.get(recording.endpoints.pickAnywhere(), "/v1/retention");
            if (reply.succeeded()) {
                recording.write(new Event.Retention(reply));
                return;
            }
        }
    }

    /** Erases one of the busiest subscribers, of whom 0 has the most contacts, and returns whether that was acknowledged. */
    public boolean erase(int hub, String site) throws InterruptedException {
        long number = recording.traffic.numberOf(hub);
        Reply reply = recording.endpoints.delete(recording.endpoints.pick(site), "/v1/subscribers/" + number);
        Event.Erasure erasure = new Event.Erasure(number, reply);
        erasures.add(erasure);
        recording.write(erasure);
        return reply.succeeded();
    }

    /** The codes that ingest has been refused with so far. */
    public Set<String> refusalCodes() {
        return Set.copyOf(recording.refusalCodes);
    }

    private void pace(int totalWeight) throws InterruptedException, IOException {
        for (long tick = 0; ; tick++) {
            Load now = load;
            for (Producer producer : producers) {
                long size = now.recordsPerS() * producer.weight() / totalWeight / Producer.BATCHES_PER_S;
                producer.next(Math.clamp(size, 1, MAX_BATCH_RECORDS), now.onlyRepeats())
                        .ifPresent(task -> run(sending, task));
            }
            if (tick % Producer.BATCHES_PER_S == 0) {
                recording.endpoints.refresh();
            }
            Thread.sleep(Math.max(0, began + tick * 1000 / Producer.BATCHES_PER_S - System.currentTimeMillis()));
        }
    }

    private void run(ExecutorService executor, Task task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (InterruptedException _) {
                // This is how every task is told to end.
            } catch (IOException | RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            }
        });
    }

    /** Stops the load, settles the batches in doubt, and asks about the whole graph once everything is counted. */
    public void finish(Duration patience) throws InterruptedException {
        long until = System.currentTimeMillis();
        stop(pacing);
        producers.forEach(Producer::finish);
        sending.shutdown();
        sending.awaitTermination(patience.toMillis(), TimeUnit.MILLISECONDS);
        stop(sending);
        long deadline = System.currentTimeMillis() + patience.toMillis();
        askUntil(deadline, Question.of(Kind.COUNT, List.of()));
        for (int i = 0; i < 5; i++) {
            askUntil(deadline, Question.of(Kind.SUBSCRIBERS, recording.someNumbers(200)));
        }
        stop(asking);
        readEditedAlerts(System.currentTimeMillis() + patience.toMillis());
        if (erasures.stream().anyMatch(Event.Erasure::unknown)) {
            Thread.sleep(LISTING_MS);
        }
        if (!erasures.isEmpty()) {
            readErasures(System.currentTimeMillis() + patience.toMillis());
        }
        if (expectsDepartures) {
            readRetentionAgain(System.currentTimeMillis() + patience.toMillis());
        }
        if (failure.get() != null) {
            throw new IllegalStateException("the recorder itself failed", failure.get());
        }
        recording.write(new Event.Run(Event.VERSION, recording.traffic.seed(), sites, began, until));
    }

    private void readEditedAlerts(long deadline) throws InterruptedException {
        for (String alert : recording.editedAlerts) {
            while (!new Reviewer(recording, anyAnalyst()).read(alert) && System.currentTimeMillis() < deadline) {
                Thread.sleep(100);
            }
        }
    }

    private Analyst anyAnalyst() {
        return new Analyst(recording, recording.endpoints.pickAnywhere().site(), historyS);
    }

    private void readErasures(long deadline) throws InterruptedException {
        for (String cursor = "0"; !cursor.isEmpty() && System.currentTimeMillis() < deadline; Thread.sleep(100)) {
            Reply reply = recording.endpoints.get(recording.endpoints.pickAnywhere(), "/v1/erasures?cursor=" + cursor);
            if (reply.succeeded()) {
                recording.write(new Event.ErasurePage(reply));
                cursor = reply.text("next");
            }
        }
    }

    private void askUntil(long deadline, Question question) throws InterruptedException {
        while (System.currentTimeMillis() < deadline) {
            if (anyAnalyst().ask(question.atLeast(recording.newestStamp.get())).current()) {
                return;
            }
            Thread.sleep(100);
        }
    }

    private static void stop(ExecutorService executor) {
        executor.shutdownNow();
        executor.close();
    }

    @Override
    public void close() throws IOException {
        Stream.of(pacing, sending, asking).forEach(Recorder::stop);
        recording.close();
    }
}
