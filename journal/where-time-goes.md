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
