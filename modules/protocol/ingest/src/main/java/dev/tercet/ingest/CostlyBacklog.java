package dev.tercet.ingest;

import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * <b>The steps of all costly batches above T must be fewer than T passes in a few seconds</b>, at the speed that it has
 * shown for them. Batches get their tickets in order, and the last may overdraw the limit, so that size keeps none out.
 * Large batches have a backlog of their own, in which a record is one step.
 */
final class CostlyBacklog {
    static final long NO_TICKET = 0;

    /**
     * @param backlog all steps above T when it was issued, its own included
     * @param stamp the batch's, or the latest that it can get
     */
    private record Ticket(long steps, long backlog, long issuedMillis, long stamp) {}

    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final long leastLimit;
    private final long idleMillis;
    private final Map<Long, Ticket> tickets = new LinkedHashMap<>();
    private final Deque<Signal> queue = new ArrayDeque<>();
    private long lastNumber;
    private long backlog;
    private long limit;
    private long busyMillis;
    private boolean isLifted;

    /**
     * @param leastLimit the limit before anything has been measured
     * @param idleMillis a measured limit is forgotten after this long without a ticket
     */
    CostlyBacklog(Platform platform, long leastLimit, long idleMillis) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.leastLimit = leastLimit;
        this.idleMillis = idleMillis;
    }

    /** Returns a ticket's number, or {@link #NO_TICKET}. */
    long awaitTicket(long steps, long latestStamp, long waitMillis) {
        if (queue.size() >= tuning.maxQueuedBatches) {
            return NO_TICKET;
        }
        Signal turn = new Signal(scheduler);
        queue.add(turn);
        try {
            if (!turn.await(() -> queue.getFirst() == turn && hasRoom(), waitMillis)) {
                return NO_TICKET;
            }
            backlog += steps;
            tickets.put(++lastNumber, new Ticket(steps, backlog, scheduler.monotonicMillis(), latestStamp));
            return lastNumber;
        } finally {
            queue.remove(turn);
            wakeFirst();
        }
    }

    /** @param stamp 0 if the batch was refused after all */
    void settle(long number, long stamp) {
        Ticket ticket = tickets.get(number);
        if (ticket != null && stamp == 0) {
            tickets.remove(number);
            backlog -= ticket.steps;
        } else if (ticket != null) {
            tickets.put(number, new Ticket(ticket.steps, ticket.backlog, ticket.issuedMillis, stamp));
        }
    }

    /**
     * To be called several times a second, with T as a stamp.
     *
     * @param isStalledByAFault then tickets lapse at the speed that T has last shown, so that ingest goes on
     */
    void observe(long watermark, boolean isStalledByAFault) {
        long nowMillis = scheduler.monotonicMillis();
        busyMillis = tickets.isEmpty() ? busyMillis : nowMillis;
        limit = nowMillis - busyMillis < idleMillis ? limit : 0;
        for (Iterator<Ticket> all = tickets.values().iterator(); all.hasNext(); ) {
            Ticket ticket = all.next();
            long tookMillis = Math.max(tuning.minMeasureMillis, nowMillis - ticket.issuedMillis);
            if (ticket.stamp <= watermark) {
                limit = ticket.backlog * tuning.costlyBacklogMillis / tookMillis;
            } else if (!isStalledByAFault || tookMillis < tuning.costlyBacklogMillis) {
                continue;
            }
            backlog -= ticket.steps;
            all.remove();
        }
        wakeFirst();
    }

    /** While the limit is lifted, every batch gets a ticket. That takes effect at the next {@link #observe}. */
    void setLifted(boolean value) {
        isLifted = value;
    }

    private boolean hasRoom() {
        return isLifted || backlog < Math.max(limit, leastLimit);
    }

    private void wakeFirst() {
        if (!queue.isEmpty()) {
            queue.getFirst().fire();
        }
    }
}
