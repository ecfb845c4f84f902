package dev.tercet.workload;

import dev.tercet.api.Privacy;
import dev.tercet.api.Status;
import dev.tercet.client.NodeClient;
import dev.tercet.client.TercetClient;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Load}: a feed for each site, the analysts, and a look at the cluster's status each second. */
final class Driver {
    private static final long STATUS_EVERY_MS = 1_000;

    private final Load load;
    private final List<NodeClient> nodes;
    private final Recorder recorder;
    private final Consumer<Load.Progress> progress;
    private final List<Feed> feeds;
    private final Analysts analysts;
    private final CountDownLatch finished = new CountDownLatch(1);
    private volatile NodeClient statusNode;

    Driver(Load load, List<NodeClient> nodes, Recorder recorder, Consumer<Load.Progress> progress) {
        this.load = load;
        this.nodes = nodes;
        this.recorder = recorder;
        this.progress = progress;
        Workload workload = load.spec().workload();
        feeds = load.sites().stream()
                .map(site -> new Feed(load, workload, site, nodes, recorder))
                .toList();
        List<NodeClient> nearby =
                feeds.stream().flatMap(feed -> feed.nodes().stream()).toList();
        analysts = new Analysts(load, workload.watch(), nearby, recorder);
        statusNode = nearby.getFirst();
    }

    void run() throws InterruptedException {
        Thread.sleep(Math.max(0, load.startMs() - System.currentTimeMillis()));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                List<Future<?>> background = new ArrayList<>(List.of(threads.submit(this::observe)));
                for (int i = 0; i < load.analysts(); i++) {
                    background.add(threads.submit(() -> analysts.work(finished)));
                }
                List<Callable<Long>> feeding =
                        feeds.stream().<Callable<Long>>map(feed -> feed::run).toList();
                long nextRecord = load.untilRecord();
                for (Future<Long> feed : threads.invokeAll(feeding)) {
                    nextRecord = Math.min(nextRecord, resultOf(feed));
                }
                analysts.awaitCounted(recorder.lastStamp());
                finished.countDown();
                for (Future<?> task : background) {
                    resultOf(task);
                }
                sampleStatus();
                recorder.end(new History.End(System.currentTimeMillis(), nextRecord, forgetting()));
            } finally {
                threads.shutdownNow();
            }
        }
    }

    static <T> T resultOf(Future<T> task) throws InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    private History.@Nullable Forgetting forgetting() {
        try {
            TercetClient cluster = new TercetClient(nodes).withPatience(load.patience());
            Privacy.Retention retention = cluster.retention();
            Privacy.OrderPage list = cluster.allErasures();
            return retention.eras().isEmpty() && list.erasures().isEmpty()
                    ? null
                    : new History.Forgetting(retention, list.salt(), list.erasures());
        } catch (TercetException unknown) {
            // The answers are then checked as if no edge had left, so a departure shows as a wrong answer.
            return null;
        }
    }

    private Void observe() throws IOException, InterruptedException {
        sampleStatus();
        while (!finished.await(
                STATUS_EVERY_MS - (System.currentTimeMillis() - load.startMs()) % STATUS_EVERY_MS,
                TimeUnit.MILLISECONDS)) {
            progress.accept(recorder.progress(System.currentTimeMillis() - load.startMs()));
            sampleStatus();
        }
        return null;
    }

    /** Stays with one node while it has a fresh view, because nodes hear of the link counters at different times. */
    private void sampleStatus() {
        try {
            Status status = statusNode.status();
            recorder.add(new History.Sample(
                    System.currentTimeMillis(),
                    status.links().stream().mapToLong(Status.Link::bytes).sum(),
                    status.nodes().stream().mapToLong(Status.Node::memoryBytes).sum()));
            status.sites().stream()
                    .filter(Status.Site::retired)
                    .forEach(site -> feeds.forEach(feed -> feed.hearRetired(site.name())));
            if (status.state() == Status.State.FROZEN) {
                statusNode = Feed.any(nodes);
            }
        } catch (TercetException _) {
            statusNode = Feed.any(nodes);
        }
    }
}
