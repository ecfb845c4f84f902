package dev.tercet.ingest;

import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;

/**
 * <b>The steps of all costly batches above T must be fewer than T passes in a few seconds</b>, at the speed that it has
 * shown for them. Sites take turns, and each site's batches get their tickets in order. One of any size
 * fits into an empty backlog, so size keeps none out.
 * Large batches have a backlog of their own, in which a record is one step.
 */
final class CostlyBacklog {
    static final long NO_TICKET = 0;

    /** Bounds the memory while T is frozen. Beyond it, the oldest tickets lapse. */
    private static final int MAX_TICKETS = 20_000;

    /**
     * @param leastSteps the limit before anything has been measured
     * @param backlogMillis how much counting time the backlog may hold
     * @param idleMillis a measured limit is forgotten after this long without a ticket
     * @param mostWayMillis up to this much of T's age before the first ticket is not taken for counting time
     * @param mayOverdraw whether a batch needs only some room, and not room for all of it
     */
    record Rule(long leastSteps, long backlogMillis, long idleMillis, long mostWayMillis, boolean mayOverdraw) {}

    /**
     * @param backlog all steps above T when it was issued, its own included
     * @param stamp the batch's, or the latest that it can get
     * @param issuedStamp the agreed time of its issue. A batch with a clearly earlier stamp was a resend, and times nothing
     */
    private record Ticket(long steps, long backlog, long issuedMillis, long stamp, long issuedStamp) {}

    /**
     * How ingest goes on while something else than counting holds T.
     *
     * @param lapses whether tickets lapse after a few seconds
     * @param freeSteps a batch of up to so many steps gets its ticket at once
     * @param hasAllowance whether tickets are issued at a rate, beyond the limit
     */
    record Relief(boolean lapses, long freeSteps, boolean hasAllowance) {}

    private record Waiting(Signal turn, int site) {}

    private final Scheduler scheduler;
    private final AdmissionTuning tuning;
    private final long replyMillis;
    private final Rule rule;
    private final TokenBucket allowance;
    private final LongToDoubleFunction allowancePerS;
    private final LongPredicate mustNotBeFirst;
    private final SequencedMap<Long, Ticket> tickets = new LinkedHashMap<>();
    private final Deque<Waiting> queue = new ArrayDeque<>();
    private final Map<Integer, Long> lastNumberBySite = new HashMap<>();
    private long lastNumber;
    private long backlog;
    private long limit;
    private long busyMillis;
    private long lastWatermark;
    private long wayMillis;
    private Relief relief = new Relief(false, 0, false);

    /**
     * @param allowancePerS for a batch of so many steps, the rate at which tickets are issued beyond the limit in an outage
     * @param mustNotBeFirst whether an empty backlog is no reason to let such a batch in, since another node may have
     *     issued a ticket that this one does not know
     */
    CostlyBacklog(Platform platform, Rule rule, LongToDoubleFunction allowancePerS, LongPredicate mustNotBeFirst) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().admission();
        this.replyMillis = platform.tuning().ingest().replyMillis;
        this.rule = rule;
        this.allowancePerS = allowancePerS;
        this.mustNotBeFirst = mustNotBeFirst;
        allowance = new TokenBucket(platform.tuning().deadlines().lateMillis, tuning.catchUpMillis);
    }

    /** Returns a ticket's number, or {@link #NO_TICKET}. */
    long awaitTicket(int site, long steps, long nowStamp, long waitMillis) {
        if (queue.size() >= tuning.maxQueuedBatches) {
            return NO_TICKET;
        }
        if (tickets.isEmpty()) {
            wayMillis = Math.clamp(nowStamp - lastWatermark, 0, rule.mostWayMillis);
        }
        Waiting batch = new Waiting(new Signal(scheduler), site);
        queue.add(batch);
        long askedMillis = scheduler.monotonicMillis();
        try {
            if (!batch.turn.await(() -> next().equals(batch) && hasRoom(steps), waitMillis)) {
                return NO_TICKET;
            }
            if (tickets.size() >= MAX_TICKETS) {
                backlog -= tickets.pollFirstEntry().getValue().steps;
            }
            backlog += steps;
            long nowMillis = scheduler.monotonicMillis();
            allowance.take(nowMillis, steps, allowancePerS.applyAsDouble(steps));
            long stamp = nowStamp + nowMillis - askedMillis;
            tickets.put(++lastNumber, new Ticket(steps, backlog, nowMillis, stamp + replyMillis, stamp));
            // A site whose lane refuses every batch must not keep the turn.
            lastNumberBySite.put(site, lastNumber);
            return lastNumber;
        } finally {
            queue.remove(batch);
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
            tickets.put(
                    number, new Ticket(ticket.steps, ticket.backlog, ticket.issuedMillis, stamp, ticket.issuedStamp));
        }
    }

    /** To be called several times a second, with T as a stamp. */
    void observe(long watermark, Relief newRelief) {
        lastWatermark = watermark;
        relief = newRelief;
        long nowMillis = scheduler.monotonicMillis();
        busyMillis = tickets.isEmpty() ? busyMillis : nowMillis;
        limit = nowMillis - busyMillis < rule.idleMillis ? limit : 0;
        for (Iterator<Ticket> all = tickets.values().iterator(); all.hasNext(); ) {
            Ticket ticket = all.next();
            long tookMillis = Math.max(tuning.minMeasureMillis, nowMillis - ticket.issuedMillis);
            // A leader logs an epoch after it has offered the credits, so that work shows only in T's next step.
            if (ticket.stamp < watermark) {
                measure(ticket, tookMillis);
            } else if (!relief.lapses || tookMillis < tuning.costlyBacklogMillis) {
                continue;
            }
            backlog -= ticket.steps;
            all.remove();
        }
        wakeFirst();
    }

    private void measure(Ticket ticket, long tookMillis) {
        if (ticket.stamp >= ticket.issuedStamp - tuning.usualStillMillis) {
            long measured =
                    ticket.backlog * rule.backlogMillis / Math.max(tuning.minMeasureMillis, tookMillis - wayMillis);
            // A batch that has mostly timed the way does not show that more would have been too much.
            limit = tookMillis < wayMillis + rule.mostWayMillis ? Math.max(limit, measured) : measured;
        }
    }

    private boolean hasRoom(long steps) {
        return (backlog == 0 && !mustNotBeFirst.test(steps))
                || backlog + (rule.mayOverdraw ? 1 : steps) <= Math.max(limit, rule.leastSteps)
                || steps <= relief.freeSteps
                || (relief.hasAllowance && allowance.hasTokens(scheduler.monotonicMillis()));
    }

    private Waiting next() {
        return Collections.min(queue, Comparator.comparingLong(batch -> lastNumberBySite.getOrDefault(batch.site, 0L)));
    }

    private void wakeFirst() {
        if (!queue.isEmpty()) {
            next().turn.fire();
        }
    }
}
