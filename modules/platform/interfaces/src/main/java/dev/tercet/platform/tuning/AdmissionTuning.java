package dev.tercet.platform.tuning;

/** Backpressure: when batches are held back or refused. */
public final class AdmissionTuning extends DerivedSection {
    /** The backlog that the busiest lane may hold, as counting time. T settles at this age under overload. */
    public final long busiestBacklogMillis = deadlines.freshMillis * 7 / 30;

    /** The quietest lane may hold more. All lanes wait for the same T, so it grows at the others' cost. */
    public final long quietestBacklogMillis = deadlines.freshMillis / 2;

    /** Just after a pause of T, a lane may hold this much, so that its queue comes in at once. More would let a slowing make T stale. */
    public final long recoveryBacklogMillis = 2 * deadlines.lateMillis;

    /** A large batch gets a turn only while all lanes together hold less than this. */
    public final long turnBacklogMillis = deadlines.freshMillis / 3;

    /** A paced lane takes this long to make up the difference between its backlog and its limit. */
    public final long paceMillis = 2_000;

    /** It may make up for this much unused time at once, since it is looked at only once in each poll. */
    public final long paceBurstMillis = 3 * deadlines.pollMillis;

    /** When lanes take turns with large batches, each waits this long for news of the one before. */
    public final long turnMillis = 750;

    /** A full lane still takes batches this many times smaller than its largest, up to the same share of its backlog. */
    public final int reserveOneIn = 16;

    /** Counting speed is measured over at least this long, since a few records can pass in an instant. */
    public final long minMeasureMillis = 600;

    /** A lane may hold this many records above T before it has seen any counted, or it could never measure a speed. */
    public final long firstBacklogRecords = 1_000;

    /** As backlogs are counted in time, that grows to this, which a lane then keeps through a pause or a quiet spell. */
    public final long minBacklogRecords = 10_000;

    /** How long a lane keeps room that it has from its last leader, or for a backlog that hardly delayed T. */
    public final long grantMillis = 4_000;

    /** The latter only helps a lane to start. A busy lane that took that much more would crowd the quiet ones out. */
    public final long maxGrantRecords = 10 * minBacklogRecords;

    /** Once records have been counted late, no lane gets an advance for this long. */
    public final long distrustMillis = 300_000;

    /** The speed of costly batches is forgotten after this long without one. It is longer than any batch is held. */
    public final long idleMillis = 6_000;

    /** That of large batches is kept for longer, since producers often send theirs together, once in a while. */
    public final long largeIdleMillis = 300_000;

    /** All large batches together may hold this much counting time, unless there is only one. */
    public final long largeBacklogMillis = 2 * deadlines.lateMillis;

    /** However slow counting seems, an outage lets in a large batch this often, so that ingest goes on. */
    public final long largeTrickleMillis = deadlines.freshMillis - deadlines.lateMillis;

    /** The controller's one period: how long it remembers a refusal or a rate, and how often it checks T's progress. */
    public final long periodMillis = deadlines.freshMillis / 3;

    /** A lane that has been full for this long was not just working off a pause, and its rate is what can be counted. */
    public final long overloadMillis = 2 * periodMillis;

    /** A leader that is busy for less of its time spends that on empty rounds, and has not shown how fast it counts. */
    public final int leastBusyPercent = 10;

    /** Nor has it if the average lane takes fewer records a second than this. It is then busy with something else. */
    public final int leastShownPerS = 200;

    /** T usually moves at least this often. */
    public final long usualStillMillis = 500;

    /** It counts as stalled only when it has missed a step. */
    public final long stalledMillis = 2 * usualStillMillis;

    /** T has caught up when it is younger than this. */
    public final long caughtUpMillis = 2_000;

    /** After an outage, T must move fast enough to catch up in this time, or less is admitted. */
    public final long catchUpMillis = 60_000;

    /** But a gain of this many seconds each second is always enough. It works off ten minutes in four. */
    public final double mostNeededGain = 2.5;

    /** How often a lane looks at how far the slower site of every part has got. One that is nearer to T has caught up. */
    public final long secondSiteLookMillis = 60_000;

    /** Lanes slow down for a site that has lost this much ground. One at three quarters of the load may lose it in a busy hour. */
    public final long secondSiteLossMillis = 15 * secondSiteLookMillis;

    /** They then admit this share of what the site stores, and leave it the rest for catching up. */
    public final double secondSiteShare = 2.0 / 3;

    /** A site that has stored nothing for this long has stopped, and is not just rewriting its files. */
    public final long secondSiteStillMillis = 5 * secondSiteLookMillis;

    /** A failover must end this soon for T to stay fresh. A longer stall is an overload, or else an outage. */
    public final long failoverMillis = deadlines.freshMillis * 2 / 3;

    /** A log may have as much in flight as it confirms in this time. A longer queue makes a narrow link look dead,
     * and a shorter one throttles a lossy link, where an append often takes three round trips. */
    public final long windowMillis = 1_000;

    /** While the oldest append has waited this long, no more are let in, since the log may be about to fail over. */
    public final long logStalledMillis = deadlines.nodeSilenceMillis;

    /** An append that takes this much longer than twice the quickest may be the first sign that its link has narrowed. */
    public final long logHiccupMillis = 100;

    /** The window of a new or very slow log: a quarter of a second at 0.5 Mbit/s. */
    public final long minWindowBytes = shrink(16 << 10, 300);

    /** Bounds the memory that unconfirmed batches take. */
    public final long maxWindowBytes = 64 << 20;

    /** Bounds the memory of the batches that queue for the window. */
    public final long maxQueuedBytes = 96 << 20;

    /** Bounds the tasks that queue for the window. */
    public final int maxQueuedBatches = 4_096;

    /** However large the heaps are, a lane stamps at most this many records into an epoch for each part, or one full batch. */
    public final long epochRecordsPerPart = 125_000;

    /** What a node needs beside an epoch's changes: for its libraries, requests, caches and passes. */
    public final long reservedHeapBytes = 256 << 20;

    /** What one new edge takes at a replica, until its epoch is logged and copied. See journal/bounded-heap.md. */
    public final long heapBytesPerRecord = 64;

    /** Heaps that fit this many records in an epoch, which is about 2 GB, have room for large passes too. */
    public final long largePassesFromRecords = 13_000_000;

    /** However small the heaps are, an epoch has room for one lane's largest batch, and a little for the other lanes. */
    public final long minEpochRecords = 1_250_000;

    /** Ingest is refused when a disk has less room than this. The rest is for the backlog. */
    public final long minFreeDiskBytes = 512 << 20;

    /** One batch may have each part compare this many contacts, which takes a few seconds. */
    public final long batchStepsPerPart = 500_000_000;

    /** A batch is costly if its records have more steps than this on average, and so take ten times as long as usual. */
    public final long costlyRecordSteps = 1_000;

    /** On small machines, a costly batch may have only this many steps for each thread and part. */
    public final long batchStepsPerThread = 50_000_000;

    /** All costly batches together may hold this much counting time. It is less than makes any lane refuse. */
    public final long costlyBacklogMillis = deadlines.lateMillis;

    /** Until their speed is known, they may hold one in this many of the steps that a single one may have. */
    public final int firstCostlyOneIn = 5;

    /** No edge counts for more. Longer rows belong to hubs, which are too few for a sample to judge. */
    public final long maxEdgeSteps = 1 << 16;

    /** How long a dense batch waits to hear how many contacts its subscribers have. */
    public final long contactsMillis = 1_000;

    /** They are asked for again after this long, since subscribers gain contacts. */
    public final long contactsMemoryMillis = deadlines.freshMillis;

    /** A node lets in this many edges between busy subscribers without asking. At worst they take half a second. */
    public final int unweighedEdges = 100;

    /** The ends of one sample. */
    public final int subscribersInAQuestion = 512;

    /** A subscriber is busy who has two partners while the samples show this many subscribers. */
    public final int seenSubscribers = 4_096;

    /** Bounds the memory for their contacts. */
    public final int knownSubscribers = 32_768;

    /** A batch of up to this many records is sampled sooner than another thread would take it. */
    public final int sampleInlineRecords = 8_192;

    AdmissionTuning(Draw draw, Deadlines deadlines) {
        super(draw, deadlines);
        requireOrder(
                "overload is refused long before T is stale",
                stalledMillis,
                caughtUpMillis,
                costlyBacklogMillis,
                busiestBacklogMillis,
                turnBacklogMillis,
                quietestBacklogMillis,
                failoverMillis,
                deadlines.freshMillis - periodMillis);
        requireOrder("a lane that holds batches back is not idle", deadlines.refusalMillis, idleMillis);
    }

    /**
     * The records a second that a lane of an idle cluster may take as an outage begins. Nothing is counted then, so no
     * speed can be seen, and yet ingest must go on. Two threads are taken to be busy with other work.
     */
    public double trustedPerS(int threads) {
        return Math.clamp((threads - 2) * 75_000L, 75_000, 1_000_000);
    }

    /**
     * What a node's lane may hold before any speed has been seen. A thread counts as many ordinary records in under
     * a second, and the most is a second of a busy hour. Three threads are taken to be busy with other work.
     */
    public long advanceRecords(int threads) {
        return Math.clamp((threads - 3) * 80_000L, 0, 600_000);
    }
}
