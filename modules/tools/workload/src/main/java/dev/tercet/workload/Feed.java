package dev.tercet.workload;

import dev.tercet.client.Attempt;
import dev.tercet.client.NodeClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends one site's records, open loop: each batch has a time when it is due, and its delays count from then however
 * late it leaves. The feed stops early if a batch exhausts its patience or the site is retired.
 */
final class Feed {
    private static final int BATCHES_PER_S = 20;
    private static final int MAX_BATCH_RECORDS = 50_000;
    /** Bounds memory. Batches beyond it wait their turn, which shows as delay. */
    private static final int MAX_IN_FLIGHT = 128;

    /** Without a rate, the bound moves between these. The most is 12.8 million records, or 200 MB. */
    private static final int LEAST_UNPACED = 24;

    private static final int MOST_UNPACED = 256;
    private static final long RETRY_MS = 200;

    private final Load load;
    private final Workload workload;
    private final int site;
    private final String siteName;
    private final List<NodeClient> nodes;
    private final List<NodeClient> others;
    private final Balancer balancer;
    private final Recorder recorder;
    private final String runId =
            HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    private final AtomicLong firstUnsaved = new AtomicLong(Long.MAX_VALUE);
    private final long offeredPerS;
    private final AtomicLong lastTurnNanos = new AtomicLong(System.nanoTime());
    private volatile boolean retired;
    private volatile boolean ranOutOfPatience;

    Feed(Load load, Workload workload, int site, List<NodeClient> cluster, Recorder recorder) {
        this.load = load;
        this.workload = workload;
        this.site = site;
        this.recorder = recorder;
        offeredPerS = load.spec().partOf(site, load.pressure().offeredPerS());
        siteName = load.spec().sites().get(site).name();
        nodes = cluster.stream().filter(node -> siteName.equals(node.site())).toList();
        others = cluster.stream().filter(node -> !siteName.equals(node.site())).toList();
        balancer = new Balancer(nodes);
        if (nodes.isEmpty()) {
            throw new TercetException(ErrorCode.NOT_FOUND, "no node is known at " + siteName);
        }
    }

    static NodeClient any(List<NodeClient> nodes) {
        return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    }

    List<NodeClient> nodes() {
        return nodes;
    }

    void hearRetired(String name) {
        if (name.equals(siteName)) {
            retired = true;
        }
    }

    /** Returns the position in the stream of all sites up to which this site's records were saved. */
    long run() throws InterruptedException {
        long first = load.spec().partOf(site, load.fromRecord());
        long until = load.spec().partOf(site, load.untilRecord());
        long perS = load.recordsPerS() == 0 ? 0 : Math.max(1, load.spec().partOf(site, load.recordsPerS()));
        int size = perS == 0 ? MAX_BATCH_RECORDS : Math.clamp(perS / BATCHES_PER_S, 1, MAX_BATCH_RECORDS);
        InFlight room = perS == 0 && offeredPerS == 0
                ? new InFlight(LEAST_UNPACED, MOST_UNPACED)
                : new InFlight(MAX_IN_FLIGHT, MAX_IN_FLIGHT);
        Deque<Future<?>> sending = new ArrayDeque<>();
        long next = first;
        try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long sequence = 0; next < until; sequence++, next += size) {
                room.begin();
                long dueMs = perS == 0 ? System.currentTimeMillis() : load.startMs() + (next - first) * 1000 / perS;
                Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
                while (!sending.isEmpty() && sending.peek().isDone()) {
                    Driver.resultOf(sending.remove());
                }
                awaitTurn(size);
                if (isOver() || retired || firstUnsaved.get() < until) {
                    break;
                }
                Delivery delivery = new Delivery(sequence, next, (int) Math.min(size, until - next), dueMs);
                sending.add(senders.submit(() -> delivery.run(room)));
            }
            for (Future<?> delivery : sending) {
                Driver.resultOf(delivery);
            }
        }
        long saved = Math.min(next, firstUnsaved.get());
        if (ranOutOfPatience && !retired) {
            recorder.problem("liveness: %s did not acknowledge a batch in %d s"
                    .formatted(siteName, load.patience().toSeconds()));
        }
        return saved >= until ? load.untilRecord() : (long) ((double) saved / until * load.untilRecord());
    }

    private boolean isOver() {
        return System.currentTimeMillis() - load.startMs() > load.pressure().forMs();
    }

    /** Keeps the attempts to the offered rate, if there is one. */
    private void awaitTurn(int records) throws InterruptedException {
        if (offeredPerS > 0) {
            long now = System.nanoTime();
            long turnNanos = TimeUnit.SECONDS.toNanos(records) / offeredPerS;
            long turn = lastTurnNanos.updateAndGet(last -> Math.max(now, last + turnNanos));
            TimeUnit.NANOSECONDS.sleep(turn - now);
        }
    }

    private final class Delivery {
        private final String producer;
        private final long sequence;
        private final long firstRecord;
        private final int records;
        private final long dueMs;
        private History.Outcome outcome = History.Outcome.NOT_SAVED;
        private long stamp;
        private int refusals;

        Delivery(long index, long firstRecord, int records, long dueMs) {
            this.producer = "load-" + runId + "-" + index % load.producers();
            this.sequence = index / load.producers();
            this.firstRecord = firstRecord;
            this.records = records;
            this.dueMs = dueMs;
        }

        Void run(InFlight room) throws InterruptedException {
            try {
                byte[] body = Export.bytesOf(workload.batch(site, firstRecord, records));
                long deadlineMs = System.currentTimeMillis() + load.patience().toMillis();
                while (!(retired ? lookUp() : send(body)) && !(isOver() && outcome == History.Outcome.NOT_SAVED)) {
                    if (System.currentTimeMillis() >= deadlineMs) {
                        ranOutOfPatience = true;
                        break;
                    }
                    Thread.sleep(RETRY_MS);
                    awaitTurn(records);
                }
                recorder.add(new History.Batch(
                        site, firstRecord, records, dueMs, outcome, stamp, System.currentTimeMillis(), refusals));
                return null;
            } finally {
                if (outcome != History.Outcome.SAVED) {
                    firstUnsaved.accumulateAndGet(firstRecord, Math::min);
                }
                room.end(refusals > 0);
            }
        }

        /** Returns whether the outcome is settled. */
        private boolean send(byte[] body) {
            NodeClient node = balancer.next();
            switch (node.among(nodes).send(producer, sequence, body)) {
                case Attempt.Acknowledged saved -> {
                    stamp = saved.stamp();
                    outcome = History.Outcome.SAVED;
                }
                case Attempt.Unknown _ -> {
                    outcome = History.Outcome.IN_DOUBT;
                    balancer.leaveOut(node);
                }
                case Attempt.Refused refused
                when !refused.isTemporary() -> throw new TercetException(refused.code(), refused.detail());
                case Attempt.Refused refused -> {
                    // A node that cannot be reached has refused nothing.
                    if (refused.status() == 0) {
                        balancer.leaveOut(node);
                    } else {
                        refusals++;
                        recorder.refused();
                    }
                }
            }
            return outcome == History.Outcome.SAVED;
        }

        /** Asks the surviving sites what became of a batch that a retired one left in doubt. */
        private boolean lookUp() {
            if (outcome != History.Outcome.IN_DOUBT || others.isEmpty()) {
                return true;
            }
            try {
                OptionalLong saved = any(others).stampOf(siteName, producer, sequence);
                stamp = saved.orElse(0);
                outcome = saved.isPresent() ? History.Outcome.SAVED : History.Outcome.NOT_SAVED;
                return true;
            } catch (TercetException _) {
                return false;
            }
        }
    }
}
