# Where the time goes at the real size

## The question

The [earlier runs](real-size.md) have each leader's time as a mean over minutes. That shows that teams wait, but not at which step of an epoch, nor who is last, nor why.
One machine cannot tell either, since its nodes share one host and its files lie in memory. So we wrote this question down before we rented machines:

**With 900 million subscribers and 30 billion edges, when have half, nine tenths and all of the machines finished each step of an epoch, at 2M records/s, at 6M/s and at the most that they take? How far is that from what the hardware allows, and why were the last ones last?**

The disks ask for 120 machines, as before.

## The method

The machines, links and options are those of [the earlier runs](real-size.md#the-machines), with seed 7. Each node ran with `TERCET_MILESTONE_LOG=DEBUG`, and so logged when every epoch passed it.
`experiments/machines/epochs.py` lines those logs up, and `usage.py` sums up what the kernel counted. The clocks agreed within some tens of milliseconds.
The main job is a stream, so its unit is an epoch, and its time runs from the moment at which the epoch stops taking batches. A record waits 250 ms on average for that moment, and a question takes about 200 ms more.

### The limit

This is reasoned. Light sets the delay, and the slowest path starts and ends in Singapore.

| Step | What it needs at least | Done by, ms |
|---|---|--:|
| Sealed | A round trip to the partner site, 165 ms from Singapore | 165 |
| Begun | The way to the furthest duty, 125 ms | 290 |
| Closed | A part's 12,000 records at 2M/s: 5 ms at [0.45 µs](pass-speed.md) each, and 2,500 reads at the disk's 150,000 a second | 310 |
| Tallied | The credits' way to the furthest tally, 125 ms | 435 |
| Published | That tally's news to Madrid, 88 ms, and a write to three voters, 90 ms | **610** |

For the rate, the processors would allow 1,000M records/s at 0.45 µs each. The slowest disks allow **about 50M/s**, at 90,000 reads a second and 0.21 for a record. Singapore's link to Madrid would be full near 16M/s with the routing of `3cb1708c`.

## Before the redesign: a collapse

This is `3ab3b63c`, which counts as `3cb1708c` does. It was offered 700,000 records/s and then 2M/s. **It took about 0.12M/s**, and refused the rest. The table covers nine minutes, with 762 epochs.

| Step | Of | The typical epoch: half, 90%, last, ms | The slowest 1%: half, 90%, last | Limit |
|---|--:|--:|--:|--:|
| Sealed | 10 lanes | 114, 302, 302 | 155, 1,257, 1,257 | 165 |
| Begun | 120 parts | 640, 2,850, 2,919 | 4,398, 11,876, 11,953 | 290 |
| Closed | 120 parts | 996, 3,469, 3,499 | 4,802, 12,416, 12,446 | 310 |
| Tallied | 120 parts | 3,495, 3,551, 3,593 | 12,482, 12,616, 12,723 | 435 |
| Published | | **4,505** | **14,672** | **610** |

A record took 107 s to reach an answer at the median, and 277 s at the p99, nearly all of it in refusals. T was up to 17 s old, which breaks the promise.
`tercet verify` found no fault in 154,451 counts. It still said WRONG, because the drivers were stopped before their end, and so batches might have been missing from their histories.

| A machine's time | Mean | The most |
|---|--:|--:|
| Computing: cores that the node used, of four | 0.40 | 0.97 |
| Cores that its host took | 0.51 | 2.43 |
| Sending, MB/s | 2.0 | 5.4 |
| On disk: share of the time with a request in flight | 9% | 25% |
| Its leaders, in percent of one: their own work | 13 | 57 |
| Waiting for their teams' letters | 79 | 157 |
| Waiting for the lanes | 39 | 81 |

The leaders' rows add up to over 100, since a machine at Madrid or Singapore mostly led two parts, one of them as a shadow.

**The machines waited, and for each other.** There is hardly a tail among the parts, because a team ends together: the last 10% are simply the slowest team. In three epochs of four, the longest stretch was that team's wait for its own earlier epochs.

**The last ones were last because their hosts were crowded.** The hosts of 21 machines took over one core. There a sleeping thread woke 2 to 8 ms late in one case of ten, against 0.1 ms on the others. More records explained 1% of the epochs, and no machine failed.

| One team of 24, in the median epoch, ms | Oregon | Madrid | Singapore |
|---|--:|--:|--:|
| An epoch with about 350 records a part | 183 | 300 | 630 |
| Own work in it: the median part, and the slowest | 13, 89 | 15, 134 | 16, 224 |
| An epoch with a step of the sweep, which is every fifth | 493 | 913 | 1,840 |
| Own work in it | 100, 332 | 123, 598 | 140, 833 |
| **Five epochs, which last 2,500** | 1,230 | **2,110** | **4,360** |

So the cost is that of an epoch, and not of its records. With almost no load Madrid's team was busy for 85% of its time, and Singapore's could not keep up at all. Admission saw a late T and refused records, which cannot help.
Publishing took another 900 ms, where 180 are needed, since the publisher's host was crowded too.

**What we had wrong.** We had thought of one slow machine in 120, and [the yardstick](stragglers.md) has one. Here every team had several. The earlier runs held 2M/s on the same kind of machine, when hosts took 0.2 cores on average, so a run at this size measures its hosts as much as its build.
We also thought of longer epochs as the cure. But stamps must be right within 2 s, which leaves room for a step of one second at most, and Singapore would still have needed 6.2 s for every five.

**The first start was void, and found a bug.** Twenty machines finished their preload minutes after the others had started. The cluster began to replace them, and those moves filled six healthy disks to the last byte. So start no node until all are preloaded. The two starts cost 277 core-hours.

## With racing twins

**Do racing twins, a shadow that does not compute, the sweep of one lap and roles that leave slow nodes end that collapse, with default settings? What is last then?** Crowded hosts and teams of this size exist only on the rented machines, so it takes the same 120.

This is `07a20936` with seed 8, which chose 12 parts and a budget of about 9 GB by itself. The hosts were about as crowded: they took 0.45 cores on average, and over one from 11 machines. **The collapse is gone, but 2M/s were not held.**

| Offered | Seconds | Taken, M/s | Refusals | Record to answer: median, p99, s | Oldest T, s | Copies between sites |
|---|--:|--:|--:|--:|--:|--:|
| Up to 2M/s, from cold caches | 90 | 1.31 | 1,222 | 3.3, 19 | 6.2 | 2.9 |
| 2M/s, with a backlog at the producers | 303 | 1.32 | 469,989 | 51, 110 | 26.6 | 3.0 |
| Up to 6M/s | 123 | 1.65 | 10,330 | 13, 32 | 28.6 | 3.7 |

`tercet verify` found all 133,222 counts right, the whole graph's too, while 36 million edges arrived and 58 million departed.
Its best quarter of a minute took about 3.5M/s, against the disks' limit of 50. These tables cover the second step, with 521 epochs. A part has passed a step once the first of its replicas has.

| Step | Of | The typical epoch: half, 90%, last, ms | The slowest 1%: half, 90%, last | Limit |
|---|--:|--:|--:|--:|
| Sealed | 10 lanes | 123, 186, 186 | 158, 1,146, 1,146 | 165 |
| Begun | 60 parts | 372, 2,730, 2,743 | 2,492, 13,729, 13,807 | 290 |
| Closed | 60 parts | 783, 3,231, 3,263 | 2,880, 14,216, 14,225 | 330 |
| Tallied | 60 parts | 3,413, 3,622, 3,692 | 14,722, 15,069, 15,240 | 455 |
| Published | | **4,278** | **21,034** | **630** |

Under an overload, admission lets the slowest team fall about 3 s behind, so the last column of a step shows that allowance. The typical team needed 410 ms for an epoch, against a limit of 40.

| A machine's time | Mean | The most |
|---|--:|--:|
| Computing: cores that the node used, of four | 0.60 | 1.10 |
| Cores that its host took | 0.45 | 2.03 |
| Sending, MB/s | 3.1 | 8.7 |
| On disk: share of the time with a request in flight | 16% | 32% |
| Reads a second, and the ms that one took | 9,000, 2.2 | 17,000, 13 |
| Its leaders, in percent of one: their own work | 27 | 59 |
| Waiting for their teams' letters | 28 | 62 |
| Waiting for the lanes | 25 | 47 |

The leaders' rows add up to under 100, since some machines led nothing. **The machines still mostly waited, and for these reasons.**

1. **Whole sites seemed out of reach, four times in ten minutes, for 8 to 22 s each.** No link had failed. A site's speaker now changes whenever its host is crowded, and two speakers that had missed each other then tried the other site's 24 nodes in turn, one a second. That made the oldest T. Lanes changed their leaders as readily, once three times in four seconds.
2. **Only 2 to 7 of a team's 12 parts raced,** and fewer as the team became busy, which is when it matters. So the slowest member still set the pace, with twice the median's own work and at times ten times as much.
3. **A part's own work is 5 to 7 µs a record, and little of it runs side by side.** With half as many parts, a leader has twice the records, while three of its four cores are idle. A read took 2.2 ms, where an idle disk needs 0.1.
4. **An epoch with a step of the sweep still takes twice as long** as another, 440 to 590 ms. It adds about 110 ms to the median part's own work.

Half as many parts were meant to pay for racing. Where few parts race, they only halve the machines that work. The run cost 168 core-hours.

## With fewer rounds, deeper reads and steadier roles

**Once the false outages are mended, an epoch has three rounds in place of five, reads go ahead across shards and twins stay warm, are 2M/s held, and then 6M/s?** The reads need real disks, and the rest crowded hosts.

This is `e37a00e0` with seed 9 and default settings. **It held 2M/s, and took 4.6M/s of 6. The p99 of 4.4 s is far from the goal of 1.6.**
These hosts were much quieter: they took 0.18 cores on average, and over one from only two machines. So compare it with [the release's runs](real-size.md#with-todays-admission), which had such hosts, and not with the two above. Those had a p99 of 4.3 s and took 3.4M/s, with a smaller budget of memory. **It has not been shown on crowded hosts.**

| Offered | Seconds | Taken, M/s | Refusals | Record to answer: median, p99, s | Oldest T, s | Copies between sites |
|---|--:|--:|--:|--:|--:|--:|
| Up to 2M/s, from cold caches | 90 | 1.82 | 314 | 1.5, 11.0 | 5.4 | 2.55 |
| 2M/s | 200 | 1.99 | 151 | 1.6, 4.4 | 4.8 | 2.46 |
| Up to 6M/s | 130 | 4.61 | 2,774 | 3.3, 13.1 | 6.8 | 2.21 |
| 2M/s, while a machine loses power and starts 20 s later | 150 | 2.00 | 300 | 1.5, 4.4 | 4.4 | 2.52 |

The death left 21 questions unanswered, all at its own site. Its disk did not drop unsynced writes. `tercet verify` found all 159,309 counts right, of the whole graph and the watched subscribers.

| Step | Of | At 2M/s, the typical epoch: half, 90%, last, ms | The slowest 1% | Offered 6M/s, the typical epoch | The slowest 1% | Limit |
|---|--:|--:|--:|--:|--:|--:|
| Sealed | 10 lanes | 108, 188, 188 | 231, 1,143, 1,143 | 110, 188, 188 | 181, 786, 786 | 165 |
| Begun | 60 parts | 328, 528, 541 | 2,446, 3,081, 3,089 | 308, 1,534, 1,549 | 1,748, 5,589, 5,597 | 290 |
| Closed | 60 parts | 593, 846, 859 | 2,531, 3,267, 3,276 | 645, 1,977, 1,993 | 1,992, 5,836, 5,844 | 330 |
| Tallied | 60 parts | 895, 926, 952 | 3,298, 3,314, 3,403 | 2,016, 2,039, 2,066 | 5,853, 5,914, 5,921 | 455 |
| Published | | **1,269** | **3,698** | **2,383** | **6,150** | **630** |

So at 2M/s the typical epoch takes twice the limit, and the slowest 1% six times. The rate is a tenth of what the disks allow.

| A machine's time: the mean, and the most | At 2M/s | Offered 6M/s |
|---|--:|--:|
| Computing: cores that the node used, of four | 0.68, 1.07 | 0.70, 1.45 |
| Cores that its host took | 0.18, 1.38 | 0.16, 1.64 |
| Sending, MB/s | 3.9, 13 | 6.4, 27 |
| On disk: share of the time with a request in flight | 17%, 29% | 17%, 36% |
| Reads a second | 12,000, 22,000 | 12,000, 31,000 |
| Its leaders, in percent of one: their own work | 26, 47 | 27, 68 |
| Waiting for their teams' letters | 20, 41 | 23, 79 |
| Waiting for the lanes | 31, 56 | 18, 46 |
| Parts of a team's 12 that raced | 4 to 8 | 2 to 3 |

| The longest stretch of an epoch's way | At 2M/s | Offered 6M/s |
|---|--:|--:|
| A team's wait for its earlier epochs | 40% | 74% |
| A part on a slower machine, with no more records than the others | 25% | 14% |
| Publishing | 21% | 5% |
| A lane's seal | 9% | 3% |
| A part with more records | 1% | 0% |

### What seemed to stand in the way

The machines are five sixths idle at the peak, so this is still a matter of how they coordinate. These are in the order of their likely gain. The figures are measured, and the cures are guesses.

1. **An epoch's price hardly depends on its records.** A part's own work was about 75 ms for 15,000 records, and about 100 ms for 44,000. The team needed over twice that, since its slowest member took twice the median.
   With 12 parts the lanes fill an epoch every 250 ms until T is late, since stamps are always coarse only from 16 parts. So a team was busy for about 55% of the time at 2M/s, and any delay took long to work off. That threshold should follow what an epoch costs.
2. **An epoch with a step of the sweep** still has 100 ms more of own work, and takes twice as long. Reading its rows between the epochs has not cured that.
3. **Racing stops under load,** when it is needed, though the processors are idle. Its rule looks at the leader's share of time, and a leader uses little more than one thread.
4. **Lanes still move too readily.** Ten changed their leader in four minutes with no fault, and each takeover took 0.5 to 1.8 s, in which the lane sealed nothing. Their logs changed machines 82 times. That is probably most of the p99 at 2M/s, where acknowledgements alone had a p99 of 2.5 s.
5. **Publishing takes 320 ms, where 180 are needed.**
6. **A read takes 1.9 ms,** twenty times as long as on an idle disk, since an epoch asks for all of its pages at once.

This run cost 170 core-hours.

**Three of those six were wrong.** An epoch has no fixed price of 60 ms, and a leader did use all its cores: the slowest parts were [twins with cold caches](steady-twins.md). Publishing was timed from a part's first tally at any site, and took [165 to 235 ms](lane-handover.md) from the last one at a home site. The slow reads are only [the queue of one batch](reading-ahead.md).

## With steady twins, reads ahead of the epochs and lanes that stay

**Once twins stay warm and race under load, rows are read before their epoch, and lanes leave only a machine that holds them up, is the p99 near 1.6 s at 2M/s? Are 6M/s all taken, also through a loss of power and a lost disk?**
A site of 24 machines, caches on real disks, and a lost disk of 17 GB exist only on the rented machines, so it takes the same 120.

This is `a15bb063` with seed 10 and default settings. The hosts took 0.2 cores on average, as in the run before, and over one from a single machine. **The p99 at 2M/s is 1.4 s. 6M/s were all taken for 15 minutes through both faults, but with a p99 of 2.2 s, where the goal is 2.**
It is one run with all those changes together, so it does not say what each gained. It has not been shown on crowded hosts.

| Offered | Seconds | Taken, M/s | Refusals | Record to answer: median, p99, s | Oldest T, s | Copies between sites |
|---|--:|--:|--:|--:|--:|--:|
| Up to 2M/s, from cold caches | 90 | 1.93 | 61 | 1.09, 5.37 | 2.2 | 2.27 |
| 2M/s | 240 | All | 0 | 0.92, 1.38 | 2.0 | 2.25 |
| Up to 6M/s, at once | 90 | 5.74 | 0 | 1.06, 1.98 | 2.0 | 1.94 |
| 6M/s, with two faults | 900 | All | 0 | 0.98, 2.23 | 3.5 | 1.85 |
| Up to 14M/s | 75 | 12.7 | 0 | 1.46, 3.80 | 4.7 | 1.96 |

`tercet verify` found all 384,348 counts right, of the whole graph and the watched subscribers, while 380 million edges arrived and 145 million departed. No question went unanswered, but the driver now asks a second node, which it did not before.

**The faults.** Four minutes in, the leader of a lane at the busiest site lost power, and started 20 s later. Its lane was taken over in 0.4 s, and the slowest record of those 20 s took 3.1 s to reach an answer. One acknowledgement took 15 s and one answer 9 s, which were [the clients' timeouts](bugs/clients-waited-for-a-restarted-machine.md). Its disk did not drop unsynced writes.
Three minutes later a machine lost power and its disk, and started empty after 15 s. It had copied both of its graphs after under three minutes.

| Step | Of | At 2M/s, the typical epoch: half, 90%, last, ms | The slowest 1% | At 6M/s, the typical epoch | The slowest 1% | Offered 14M/s, the typical epoch | Limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| Sealed | 10 lanes | 106, 190, 190 | 159, 208, 208 | 113, 207, 207 | 163, 287, 287 | 116, 220, 220 | 165 |
| Begun | 60 parts | 278, 309, 318 | 313, 460, 508 | 280, 312, 327 | 424, 873, 895 | 305, 399, 408 | 290 |
| Closed | 60 parts | 307, 338, 349 | 392, 526, 535 | 331, 373, 389 | 474, 1,150, 1,166 | 511, 613, 639 | 330 |
| Tallied, at any site | 60 parts | 397, 412, 431 | 584, 605, 620 | 428, 447, 483 | 1,185, 1,217, 1,281 | 665, 695, 743 | 455 |
| Published | | **733** | **1,084** | **767** | **1,528** | **1,013** | **630** |

So the typical epoch takes 1.2 times the limit at both rates, and the slowest 1% takes 1.7 and 2.4 times. The limit for the tallies is that of the furthest one, which is why the first can beat it. The highest rate is a quarter of what the disks allow.

| A machine's time: the mean, and the most | At 2M/s | At 6M/s, in the last six minutes | Offered 14M/s |
|---|--:|--:|--:|
| Computing: cores that the node used, of four | 0.54, 0.88 | 0.93, 1.51 | 1.42, 2.25 |
| Cores that its host took | 0.20, 1.02 | 0.18, 1.26 | 0.15, 1.74 |
| Sending, MB/s | 5.9, 17 | 14, 38 | 27, 78 |
| On disk: share of the time with a request in flight | 16%, 24% | 27%, 41% | 39%, 58% |
| Reads a second | 5,400, 8,000 | 14,000, 25,000 | 30,000, 50,000 |
| Its leaders, in percent of one: their own work | 11 | 17 | 39 |
| Waiting for their teams' letters | 6, 9 | 10, 22 | 23, 53 |
| Waiting for the lanes | 84, 87 | 73, 80 | 41, 60 |

The machines now wait mostly for the next epoch, as they should. At 2M/s the nodes use 65 of the 480 cores.

| The longest stretch in the slowest tenth of the epochs | At 2M/s | At 6M/s | Offered 14M/s |
|---|--:|--:|--:|
| The way from the first tally to a published T | 90% | 62% | 0% |
| A team's wait for its earlier epochs | 1% | 15% | 100% |
| A part on a slower machine | 0% | 14% | 0% |
| A lane's seal, or its records' way to a part | 9% | 9% | 0% |

Lanes changed their leader three times without a fault, by handovers, and logs moved 27 times in 24 minutes. Status put the capacity at 8.7 to 10M/s while 6M/s ran, which is 21 to 31% under the 12.7M/s that followed.

What stood in the way then was a part whose twins were both hindered, just after one had spent 10 s on loading a shadow's graph, and acknowledgements that paused for about a second. Oslo's driver saw one over 0.7 s in 14 of 48 spans of five seconds, and in 5 of the 132 after its lane's leader had changed.
At 14M/s one part was full: its leader computed for 80% of the time, while the mean was 35%. This run cost 284 core-hours.

## With the last fixes

**Once clients leave a machine that has restarted, logs shun a bookie that stalls, and shadows wake less readily, is the p99 within 1.6 s for 15 minutes at 2M/s, and within 2 s at 6M/s through the two faults? If acknowledgements still pause, at which stage?**
The pauses were seen only on the rented machines, so it takes the same 120.

This is `89176b4e` with default settings, in two runs. **The hosts were crowded:** in the first they took 0.45 cores on average, and over one from 7 to 10 machines. That is as much as when `07a20936` could not hold 2M/s.

### A first run, in which no edge departed

We started the nodes of seed 12 about 100 s after the moment of their preload. While they worked off those departures on cold caches, the cluster slowed the pace of expiry twice, which took the slack from 21 to 71 hours.
That is the published rule, and the recount followed it. But no edge was then due for the whole run, which we noticed only afterwards. **So this run is easier than the customer's graph.** It also shows that the pace is judged too readily just after a start.

| Offered | Seconds | Taken, M/s | Refusals | Record to answer: median, p99, s | Oldest T, s | Copies between sites |
|---|--:|--:|--:|--:|--:|--:|
| Up to 2M/s, from cold caches | 90 | 1.81 | 272 | 1.21, 10.4 | 4.0 | 2.38 |
| 2M/s | 900 | All | 0 | 0.96, 1.40 | 3.9 | 2.15 |
| Up to 6M/s, at once | 60 | 5.46 | 0 | 1.22, 3.13 | 3.0 | 2.63 |
| 6M/s, with the two faults | 900 | All | **44,592** | 1.25, **16.9** | 6.7 | 2.11 |
| Its first 420 s, with the loss of power | | All | 0 | 1.15, 2.63 | | |
| Its last 320 s | | All | 0 | 1.21, 2.40 | | |
| Up to 16M/s | 60 | 13.2 | 639 | 2.05, 6.23 | 4.7 | 2.51 |

`tercet verify` found all 540,525 counts right, of the whole graph and the watched subscribers, while 428 million edges arrived.

**The loss of power** cost the slowest record 6.0 s, and the slowest acknowledgement 3.8 s, where it had been 15.

**The lost disk caused refusals for 100 s.** The machine that we had picked was the twin of one that had been judged slow seven seconds earlier, and whose host took 1.1 to 1.8 cores. That one then had to lead the part alone.
It also woke the pair's shadow, and 40 s later began to send its files to the empty machine at 60 to 110 MB/s. Its reads rose from 9,000 to 35,000 a second, and it computed for 90% of the time while its team waited. The cluster took about 5.8M/s, so the producers' backlog grew to over 20 s.

**The pauses of acknowledgements are admission.** Of 64 slow batches that lanes logged before the lost disk, 49 had mostly waited for counting to catch up, and 12 for a copy.

### The second run, with departures

This is seed 13, started on time. **2M/s met their goal. 6M/s missed theirs by far, and were worse than at `a15bb063`.** The hosts took 0.35 cores at 2M/s, and 0.58 at 6M/s, against 0.2 then. No run had both builds on the same hosts, so we cannot rule out that the last fixes share the blame.

| Offered | Seconds | Taken, M/s | Refusals | Record to answer: median, p99, s | Oldest T, s | Copies between sites |
|---|--:|--:|--:|--:|--:|--:|
| Up to 2M/s, from cold caches | 60 | 1.76 | 281 | 1.41, 12.9 | 2.8 | 2.93 |
| 2M/s | 900 | All | 0 | 0.96, 1.53 | 4.0 | 2.38 |
| Up to 6M/s, at once | 30 | 5.36 | 0 | 1.27, 2.96 | 3.1 | 2.33 |
| 6M/s, with the two faults | 900 | All | **104,971** | 1.54, **25.0** | 10.5 | 2.25 |

`tercet verify` found all 506,367 counts right, while 374 million edges arrived and 193 million departed. One node [hung as it started](bugs/start-up-deadlock-of-carriers.md), and joined a minute into the 2M/s.

| Step | Of | At 2M/s, the typical epoch: half, 90%, last, ms | The slowest 1% | At 6M/s, the typical epoch | The slowest 1% | Limit |
|---|--:|--:|--:|--:|--:|--:|
| Sealed | 10 lanes | 130, 193, 193 | 165, 426, 426 | 141, 224, 224 | 171, 597, 597 | 165 |
| Begun | 60 parts | 275, 310, 340 | 491, 555, 592 | 301, 386, 436 | 731, 6,372, 6,483 | 290 |
| Closed | 60 parts | 314, 361, 388 | 537, 706, 734 | 449, 656, 715 | 1,003, 6,870, 6,936 | 330 |
| Tallied, at any site | 60 parts | 411, 442, 464 | 744, 780, 831 | 700, 753, 800 | 6,910, 6,976, 7,029 | 455 |
| Published | | **791** | **1,192** | **1,184** | **7,423** | **630** |

| A machine's time: the mean, and the most | At 2M/s | At 6M/s |
|---|--:|--:|
| Computing: cores that the node used, of four | 0.52, 0.96 | 0.88, 1.35 |
| Cores that its host took | 0.35, 1.83 | 0.58, 1.94 |
| Machines whose hosts took over one | 5 | 15 |
| Sending, MB/s | 5.7, 14 | 12, 37 |
| On disk: share of the time with a request in flight | 16%, 32% | 28%, 44% |
| Its leaders, in percent of one: their own work | 12 | 24 |
| Waiting for their teams' letters | 8, 14 | 21, 49 |
| Waiting for the lanes | 78, 85 | 51, 71 |

In 98% of the slowest tenth of the epochs at 6M/s, the longest stretch was a team's wait for its earlier epochs, mostly at Virginia.
**The refusals began before either fault.** They lasted from second 213 to 301, with the loss of power at 242, and again from 335 to 370. The lost disk at 420 made T about 8 s old, and caused four seconds of refusals.
In the first spell the busiest leaders were at Madrid, on machines whose hosts took 1.0 to 1.7 cores. In the second, one at Virginia computed all the time, with 35,000 reads a second, and had made a shadow whole shortly before. We did not trace the first spell further.

The two runs cost 394 and 358 core-hours.

## What stands in the way now

The figures are measured, and the cures are guesses.

1. **On crowded hosts, 6M/s leave too little room.** A part whose twins are both hindered, or whose only twin is, holds its team for a minute or more. More than two machines would have to be able to take a part, or a part would have to be smaller.
2. **Replicas still wake too often.** In half an hour, nodes were judged slow 193 times, and a replica was made whole 98 times. A machine that holds an awake shadow beside its own part read four times as much. [The last change](steady-twins.md#shadows-that-get-in-the-way) did not end that.
3. **A machine that leads a part alone also serves the copy for its lost twin.** The other site has the same files.
4. **A cold start** has a p99 of 10 to 13 s, and refuses for its first 20 s.
5. **The disks are nearly full.** At 6M/s status gave single machines 20 minutes, so a whole busy hour is unproven on these disks.
