package dev.tercet.platform.tuning;

/** Backpressure: when batches are held back or refused. */
public final class AdmissionTuning extends DerivedSection {
    /** The debt, as counting time, at which the lanes admit just what is counted. An overload settles there. */
    public final long targetDebtMillis = deadlines.freshMillis * 4 / 15;

    /** The same while a site is missing. */
    public final long outageDebtMillis = deadlines.freshMillis * 2 / 5;

    /** No overload alone makes T this old. */
    public final long outageLagMillis = 2 * deadlines.freshMillis;

    /** A lane may save up what it is allowed for this long. */
    public final long burstMillis = 750;

    /** It may always save up this much, unless the cluster is slow. So a hiccup does not hold a light load up. */
    public final long leastBurst = 10_000;

    /** Once batches are being refused, only those are held that would get in within this time. A batch that is worth more of a lane's time needs a ticket. */
    public final long queueMillis = 2_000;

    /** News of other lanes is about this old. So each is taken to owe its part of this time at least. */
    public final long newsMillis = 500;

    /** A stage's speed is that of about this much of its latest work. */
    public final long speedMillis = 2_000;

    /** No stage is believed to manage more than this many times what it was given, since the rest may not. */
    public final int mostHeadroom = 8;

    /** On the smallest machines, the capacity starts here. Each epoch that is counted promptly multiplies it. */
    public final double firstPerS = 2_000;

    /** Each of a node's threads beyond two adds this to the first capacity. It is about a third of what one counts. */
    public final double firstPerSPerThread = 30_000;

    /** Until T is nearly stale, the links and tallies are believed to manage this much, since a late seal may have other causes. */
    public final double firstPathPerS = 10_000;

    /** It never falls lower than this, or nothing would get in to show that counting has got faster. */
    public final double leastPerS = 100;

    /** What a cluster is taken to count, for each thread of a node, if a fault stops it before it has shown its speed. */
    public final double assumedPerSPerThread = 200_000;

    /** An epoch may take this much longer than its work explains before fewer batches are let in. */
    public final long hiccupMillis = 200;

    /** A sealed epoch that is not counted after this long is waiting in some queue. */
    public final long transitMillis = 1_500;

    /** A seal or an epoch that takes this much longer than usual is late. */
    public final long unusualMillis = 750;

    /** A delay that lasts this long becomes the usual one. */
    public final long newUsualMillis = 60_000;

    /** How long a refusal or a rate is remembered. */
    public final long periodMillis = deadlines.freshMillis / 3;

    /** T usually moves twice in this time. */
    public final long stalledMillis = 1_000;

    /** After this long a stop, nothing is soon to be learnt about the speed of counting. */
    public final long blindMillis = deadlines.lateMillis;

    /** T never trails the tallies by this much while all sites are there. */
    public final long farAheadMillis = deadlines.freshMillis / 2;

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

    /** So many steps take as long as an ordinary record. */
    public final long stepsPerRecord = costlyRecordSteps / 10;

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
                transitMillis,
                queueMillis,
                targetDebtMillis,
                farAheadMillis,
                failoverMillis,
                deadlines.freshMillis - periodMillis);
    }
}
