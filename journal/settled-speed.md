# The rate on a settled graph

Figures marked (M) were measured, and the others are reasoned.

**Problem.** [`settled`](settled.md) ran at only 1.25 to 1.9 times the rate of `7af7dd32`, where 2.5 was wanted. [The account of why](layers.md#why-it-is-no-faster) was reasoned. A profile of all ten nodes on 32 cores, with the kernel's stacks, then showed this (M).

| Work of the store | Share of all processor time, the driver's included |
|---|--:|
| Looking records up, without reading | 10% |
| Reading pages, for lookups and passes | 10.5% |
| Rewriting | 10% |
| Packing | 3.5% |
| The sweep, in a profile of the first minute | 3.7% |

The kernel's own threads, which did the reading on this file system, take no signals and so were not sampled. Most of a pass's work ran on the leader's one thread.

## Together

`TMPDIR=/dev/shm bin/suite --depth sample settled --capacity 2M --seconds 95`, in turn on 32 cores (M). The second build has the first five changes of the next table. All sampled answers were right, and no run changed its pace.

| | `80197733` | With those changes |
|---|--:|--:|
| M records/s | 0.86, 1.21, 1.51 | 3.02, 2.42, 3.11 |
| µs a record | 28.2, 20.9, 16.3 | 8.8, 10.9, 8.6 |
| Millions of edges that arrived, while 10 million departed | 3.8, 5.3, 5.9 | 12.5, 11.5, 12.2 |
| Bytes rewritten for a record | 212, 180, 148 | 83, 87, 81 |
| Deltas, MB | 439, 437, 455 | 627, 620, 633 |

**That ratio of 2.5 overstates the gain.** Departures go by the clock, so a window for 2M/s is too hard for the old build, and somewhat too easy for the new one. With a window for 1.5M/s, the old build had taken 2.2M/s on another host.
These are peaks with refusals, and the first run's host was busy.

## With no refusals

`TMPDIR=/dev/shm bin/suite --depth sample settled --rate RATE --seconds 120`, in turn on 32 cores (M). Each window suits its rate, and each rate was run once. All sampled answers were right.

| | `7af7dd32` | | | `127c404c` | | |
|---|--:|--:|--:|--:|--:|--:|
| M records/s offered | 0.7 | 0.9 | 1.1 | 2.0 | 2.4 | 2.8 |
| Refusals, from the first second on | 0 | 0 | 167,342 | 0 | 0 | 0 |
| p99 in the second minute, s | 2.76 | 2.85 | 54 | 1.32 | 1.57 | 1.73 |
| µs a record | 27.8 | 24.9 | 27.3 | 10.5 | 9.8 | 9.1 |
| Bytes rewritten for a record | 367 | 353 | 502 | 87 | 87 | 85 |
| Deltas, MB | 1,037 | 1,048 | 1,080 | 655 | 671 | 673 |
| M edges that arrived / departed | 4.2 / 4.3 | 5.4 / 5.5 | 6.6 / 4.4 | 12.0 / 12.2 | 14.4 / 14.5 | 16.8 / 17.0 |
| Window, hours | 13.3 | 10.4 | 8.5 | 4.7 | 3.9 | 3.3 |
| Seconds that the cores waited for the host | 66 | 2 | 30 | 12 | 24 | 3 |

So the rate is **3.1 times the highest that the baseline held**, and 2.5 times the one at which it failed. That run had a busier host and a change of pace. Nothing above 2.8M/s was tried. Rewriting times memory fell to under a sixth.
`127c404c` also has faster passes, messages and tallies, and a new admission, so this is not the store's gain alone.
That admission was taken out again, so `bb1b59ae`, which has the released one, took one more turn with the baseline. Neither refused a batch or changed its pace, and all sampled answers were right. No higher rate was tried.

| Build | M records/s | p99, s | µs a record | Bytes rewritten for a record | Deltas, MB | M edges that arrived / departed |
|---|--:|--:|--:|--:|--:|--:|
| `7af7dd32` | 0.9 | 2.83 | 25.3 | 355 | 1,053 | 5.4 / 5.5 |
| `bb1b59ae` | 2.5 | 1.59 | 9.6 | 87 | 670 | 15.0 / 15.1 |

## Each change

| | Change | Its gain by itself | At the real size |
|--:|---|---|---|
| 1 | A pass whose edges all change gets a strand for every 256 of them, and not 4,096 | Not timed alone. Up to eight threads share what had been two thirds of a leader's own computing | Also several times the reads in flight |
| 2 | Spans are read straight into their frames | The copy had taken 1.3% of all time (M) | Little, since few pages there are neighbours |
| 3 | A `tmpfs` is read by plain calls, and without gaps | From 4.7 µs a page to 1.7 (M) | **None** |
| 4 | The sweep reads half pages, and finds each row once | Not timed alone. It unpacks half as many entries, and reads no page that has a half page | The swept shard also keeps its half pages |
| 5 | Deltas grow once rewrites take a tenth of the time, and not three tenths. A rewrite fades only pages with old dates | From 44 to 62 MB of deltas on a node (M), which spares 29% of the rewrites. From 28 to 25 ns an entry (M) | Only the second |
| 6 | A shadow site waits longer for a home site that is merely overloaded | [See below](#the-shadow-that-helped-too-soon) | It keeps its own duty's half pages |
| 7 | `FileLookup` finds all pages first, and then takes each step for a batch | From 393 to 315 ns a lookup, and from 510 to 435 on a busy machine (M) | It no longer reads the page in which a row begins, if the entry lies in the next |
| 8 | A large file is synced after every 16 MB | [See below](#a-rewrite-held-up-the-disk) | Only there |
| 9 | A replay shares its shards among the threads | [See below](#a-waking-took-one-thread) | Only there |
| 10 | A follower's cache has 3% of a leader's weight, and not 0.5% | Not timed. A sample had seven frames for each strand, and could not read ahead | None |

`FileCost`, among the graph's tests, gives the nanoseconds. The cost of a read came from a small C program, on a busy machine (M).

| µs of processor time for a random read | 1 page | 4 pages | 16 pages |
|---|--:|--:|--:|
| `tmpfs`, by `pread` | 1.7 | 2.9 | 7.0 |
| `tmpfs`, through io_uring | 4.7 | 6.6 | 12.0 |
| A virtual disk, by `pread` | 34 | 43 | 51 |
| A virtual disk, through io_uring | 5.4 | 7.0 | 9.1 |

A `tmpfs` cannot promise a read that does not block, so the ring hands each one to a thread. Change 3 thus removes a cost of the benchmark's own setting, which `7af7dd32` still pays. **A cluster on real disks gains nothing by it.**
By these units it is worth about a tenth of the rate here.

## The shadow that helped too soon

The counters settled an open question: all five shadow sites do [copy](copying-shadow.md) on `settled` (M). But a shadow computed again as soon as its duty had lost 5 s, and an overloaded duty is always nearly that far behind.
It then started from a cold cache, and took half the memory and processors of its own site's duty. That made the cluster slower, so it happened again, for twice as long. In the run with 2.42M/s above, one site's leaders were at work for 1.9 times as long as its own duty accounts for (M).

A site with two duties goes at half the speed. So `LostGround` now counts the 5 s against half the speed of the clock. A home site that stops is helped as soon as before, and any other once it has lost 10 s. A shadow that cannot copy fast enough keeps the old limit.

The runs that followed do not time this rule by itself.

## The standby that ended itself

A home leader asks for a standby while it reads many pages. [On separate machines](real-size.md), its files then fitted in its cache, but only because its node's shadows stood by. So its reads ended, and the standby rested on the copies being cheap.
After a pause of 5 s in the traffic, the shadows computed, and the home leaders lost their caches (M).

A leader that has been disk-bound now stays so while it is busy, unless its node could cache the files of *all* its hot replicas. There had also been a moment between two such spells in which it asked for nothing.
A pause just as a spell ends can still end the standby. Caches that change hands gradually would cure that, and are not built.

## A young graph's first rewrites

`carrier` fell from 5M records/s to under 2M as its first rewrites began, with ten nodes on one virtual disk (M). We found two causes by reasoning.

- All 320 hot shards come due within 24 s. With their twins they write about 7 GB, and read as much back. The files have about 11 MB, so the syncs after 16 MB play no part.
- A part's cache is at most twice its files, and each of eight strands gets an equal share. So a strand with one of the first files has room for a quarter of it, and reads it again in every epoch.

The second cause is real. In `UnevenFilesTest`, a node with 4 GB to spare read 1,474 pages of its one large file again in an epoch of 200,000 repeats. The cache is now sized by the strand with the most bytes, and that epoch reads none.
The other cure, a share for each strand by its files, would empty the caches at every rewrite. What this gains on `carrier` by itself was not timed.

## A rewrite held up the disk

A real shard has 256 MB or more, which stayed in the kernel's cache until one sync at the end. A duty's twenty machines go in step, and one of them writes such a file every few seconds.
A script wrote 256 MB to a virtual disk, beside small syncs and direct reads, three times each way (M).

| | Slowest small sync, ms | Slowest read, ms | The file, s |
|---|--:|--:|--:|
| One sync at the end | 66, 81, 66 | 35, 35, 35 | 1.5 |
| One after every 8 MB | 6, 8, 5 | 5, 5, 4 | 1.6 |

That disk took about 4 GB/s, so a slower one would stall for longer. We chose 16 MB, for disks whose every sync is slow.

## A waking took one thread

[The bound on a replay](layers.md#the-debt) is 8 million changes *for each thread*. But only an epoch of over 8,000 changes was shared among threads, and a real part's epoch has about 4,000.
So a machine of four cores could take four times as long as promised, and a larger one longer still. We found this by reading, since the runs that timed a waking had used `carrier`, whose epochs are larger. Each job now takes its own shards through a whole batch of epochs. The gain was not timed.

## What lost, or was not worth it

| Idea | Result |
|---|---|
| Tighter loops in a rewrite | We hoped for half, and got a tenth (M). The 25 ns are spread over fourteen loops of 1 to 2 ns. With 6% of the entries changed, hardly a run could be copied as it is |
| Giving half pages the 28 MB of headroom | About 1%, now that a page is cheap, and only on very small nodes. A burst could then pass the budget |
| Small caches that are not remapped | Under 0.2% of the steady profile (M) |
| Half pages that leave out the oldest edges | A miss may be answered by the whole page, so they could be a quarter smaller. Here the extra scattered reads would cost as much as that saves. It may pay where most edges are called only once |
| Looking records up inside the pass | It would spare a round, and about 1%. But a hub's age lies in another row than the one that the pass searches |
| Half pages from two lookups for each whole row, and not three | The reads break even at about 1.5. The run that seemed to call for it had a wrong workload, so nothing was changed |
| Strands for the sweep | A step's keys lie in one shard, and so in one cache. Spreading them would change the timetable, on which every stored age depends |

## The roofline

| For a record, µs | Least | Now |
|---|--:|--:|
| 1.36 lookups | 0.1 | 0.45 on a quiet core |
| Reading 0.25 scattered pages for passes, and 0.3 in sequence for lookups | 0.2 | 0.9 |
| Rewriting 8 entries | 0.04 | 0.2 on a quiet core |

With all cores busy, those loops take two to three times as long (M). The nodes and the driver now keep 29 of the 32 cores busy (M).
