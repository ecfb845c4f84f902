package dev.tercet.runner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Says when each job may start. Jobs that go by the wall clock have cores set aside for them, and start longest first.
 * Those in the background get what the others leave unused, so they have a budget of cores to themselves.
 */
final class Schedule {
    /** A smaller machine has no cores to spare, so there the background waits its turn like any other job. */
    private static final int LEAST_CORES_FOR_A_BACKGROUND = 8;

    /** A cluster's JVMs take several times their usual share as they start, so clusters start this far apart. */
    private static final long STAGGER_MILLIS = 12_000;

    /** The rest is for the page cache. */
    private static final double MEMORY_SHARE = 0.85;

    private final Machine machine;
    private final int cores;
    private final List<Job> waiting;
    private final List<Job> running = new ArrayList<>();
    private long nextClusterMillis;

    Schedule(List<Job> jobs, Machine machine) {
        this.machine = machine;
        cores = machine.cores();
        // Isolated jobs come last, when the background has little or nothing left to do.
        waiting = new ArrayList<>(jobs);
        waiting.sort(Comparator.comparing(Job::isolated)
                .thenComparingInt(job -> -job.cost().seconds())
                .thenComparing(Job::name));
    }

    /** Returns a job that may start now, and counts it as running. */
    Optional<Job> start(long nowMillis) {
        Optional<Job> next = firstWaiting(true, nowMillis).filter(this::fits);
        if (next.isEmpty()) {
            next = firstWaiting(false, nowMillis).filter(this::fits);
        }
        next.ifPresent(job -> {
            waiting.remove(job);
            running.add(job);
            if (job.stage() == Stage.CLUSTERS) {
                nextClusterMillis = nowMillis + STAGGER_MILLIS;
            }
        });
        return next;
    }

    void ended(Job job) {
        running.remove(job);
    }

    boolean isOver() {
        return waiting.isEmpty() && running.isEmpty();
    }

    /** No job passes a longer one that waits for room, or the longer one might wait until the end. */
    private Optional<Job> firstWaiting(boolean background, long nowMillis) {
        return waiting.stream()
                .filter(job -> inBackground(job) == background)
                .findFirst()
                .filter(job -> job.stage() != Stage.CLUSTERS || nowMillis >= nextClusterMillis);
    }

    private boolean fits(Job job) {
        if (running.isEmpty()) {
            return true;
        }
        double memory = running.stream()
                .mapToInt(other -> machine.gigabytesFor(other.stage()))
                .sum();
        double taken = running.stream()
                .filter(other -> inBackground(other) == inBackground(job))
                .mapToDouble(this::coresOf)
                .sum();
        return memory + machine.gigabytesFor(job.stage()) <= machine.gigabytes() * MEMORY_SHARE
                && taken + coresOf(job) <= cores;
    }

    private double coresOf(Job job) {
        boolean takesAll = job.isolated() || job.stage() == Stage.SEEDS && !inBackground(job);
        return takesAll ? cores : Math.min(job.cost().cores(), cores);
    }

    private boolean inBackground(Job job) {
        return job.stage().background && cores >= LEAST_CORES_FOR_A_BACKGROUND;
    }
}
