# Reading before the epoch

## The problem

At [the real size](where-time-goes.md#what-seemed-to-stand-in-the-way) a part's own work was 75 ms for 15,000 records, and every fifth epoch took 100 ms more for its step of the sweep. A read took 1.9 ms, and the first 90 s had a p99 of 11 s. The machines were five sixths idle.
That run's logs show two separate costs (measured, medians of half a minute at 2M records/s).

| Minutes under load | Records | Own work, ms | With a step of the sweep |
|---|--:|--:|--:|
| 0.5 | 14,700 | 112 | 206 |
| 4.5 | 16,100 | 70 | 170 |
| 8.5 | 18,000 | 49 | 168 |

**The caches took the whole run to fill.** A part has two million pages, and each got its [half page](rows-for-lookups.md) only when a lookup missed it, for a read and 25 µs inside an epoch. A rewrite emptied a shard's share again, and a twin that followed for a second lost all.

**A step is mostly reads.** About 5,800 edges leave a part in it. [Listing them early](one-reading.md) had spared little, since that reads only 70 pages. Each edge also needs the whole rows of both ends, and the far one has a page to itself at another part.

## The limit

These disks give 90,000 to 200,000 scattered pages a second. So a step's 7,000 pages take 35 to 80 ms, and the 2,400 rows of an epoch's 1,200 new edges take 12 to 27. More threads or deeper queues cannot help, and the 1.9 ms were only the wait behind the same batch.
The disk is idle for five sixths of the time, though. So the reads have to happen *earlier*. What then remains is about 0.3 µs a record and 4 µs a departure.

## What was built

**`store.Warmer` fills the half pages** on half of the threads, after a start, a rewrite or a growth of the cache. It reads and copies without the shards' lock, and takes that only to put 512 copies in place. If not all pages fit, it leaves an eighth of the room to those that lookups come to.
A shard now assumes that half pages pay until its records say otherwise, and departures have no say, since they alone would have emptied the cache of a quiet cluster. A twin that follows keeps its half pages unless its node computes something else. It fills them only while processors are spare, and no replica does during a replay.

**`closing.Scout` reads for the next second's epochs,** whenever no other task wants the shards. It gives way after each piece, of 128 rows or 512 records.

| It knows | From | How early |
|---|---|---|
| The edges of the next step | The sweep's lists | A second |
| Most new edges | The shares of the lanes that have sealed already, which it looks up | Until the last lane's share comes. At the real size, nine epochs in ten began over 80 to 230 ms after their own site's lanes were sealed, depending on the site |
| The far ends' rows | A *hint* from the team mate that has found the edge | The same, less one message |

A hint is a call that nobody waits for. It is no part of a round, so racing twins need not agree on it, and no result can depend on it.
Reading early looks each record up twice. So it is off while the processors are over 75% busy, where the files fit in memory, and with under 32 MB for whole pages. Pages that no epoch has used yet take at most half of a cache, and a large cache now keeps a thirty-second for whole pages.

## Each change by itself

[`PartCost`](../experiments/reading-ahead/README.md) is one part with the real size's records and steps, on four cores and a virtual disk of a busy machine. It has a fifth of the pages, no hubs and no team, and all the time it wants for reading early.

| Median ms, in three turns | Only lookups fill the half pages | They are full | And rows are read early |
|---|--:|--:|--:|
| 24,000 records, inside their epoch | 163, 139, 138 | 32, 29, 29 | **8.9, 7.5, 7.7** |
| Pages that it reads | 18,300 | 3,100 | 0 |
| Before the epoch | | | 42, 41, 41 |
| A step of 5,700 edges, inside its epoch | 83, 71, 67 | 75, 67, 66 | **24, 22, 23** |
| Pages that it reads | 7,100 | 7,100 | 94 |
| Before the epoch | 5 | 5 | 71, 68, 66 |

An earlier turn, while the machine was busier, had 194, 36 and 12 ms for the records, and 95, 82 and 33 for the step.

Two threads fill its 1.7 GB in 5 to 8 s, so a real part should take 25 to 40 s. Its step without early reads costs about what the real one did, which is our evidence for the cause.
Passing a page's dates once, and not once for each row, took the step's last stage from 8 to 12 ms down to 6 to 8.

## Other options

| Option | Why not |
|---|---|
| Spread each step over the five epochs | It changes the published timetable. Every epoch would pay the departures' two rounds and a fifth of the reads, where now one in five pays the rounds and no reads |
| Run a step before its epoch is sealed | It needs to know that the epoch before is empty, and that this one has no erasure. Letters would have to be taken back |
| Put hints into the letters | Twins' lists differ, and their letters are compared. No letter is sent between epochs either |
| Read without the lock, into a pool beside the caches | It would spare a leader at most one piece's wait, for a second cache with a budget of its own |
| Let twins rewrite at different epochs | Their files would differ, so one could not mend the other's pages |

## Wrong guesses

- We suspected that hubs kept turning, and so ended the sweep's lists, since `hub_changes_total` rose in every epoch. But that counter also counted new ages. It now leaves those out.
- A whole local cluster on four cores showed nothing about delay, since its twelve parts begin each epoch together. It did show halving and reads as three quarters of a cold epoch.
- The first run with early reads still read a third of its pages inside epochs. Half of its parts had only 16 MB for whole pages, which we took for the cause. A run with more room read almost as large a share late. We think that its three sites' lanes are sealed too close together, but did not measure that.
- The first test of hints grew a dense graph. Its subscribers all became hubs, whose rows get none, so it passed only while a few were left.

The simulation's graphs seldom lack cache, so only one seed of 86 had hints. With early reads forced on, 44 of 59 other seeds had them, and none failed.

## `settled` and `warm` on 32 cores

Early reads do nothing for these peaks, since their processors are full or their graph is in memory. Each figure is of **one run**, in turn, with every sampled answer right. The second build is `af4f4d58` with the changes above.

| | `3cb1708c` | With them | Goal |
|---|--:|--:|--:|
| `settled`, seconds 60 to 82, with a window for 4M/s and a profiler: M/s; µs a record | 2.38; 11.3 | 2.96; 9.4 | 1.5 times |
| `warm`: M/s; busy cores | 11.6; 16 | 12.7; 19 | 1.5 times |

`warm`'s leaders computed for about 40% of the time, and its run lasts only 24 s, so the store does not limit it. On `settled` the store has these thousandths of the time, and we found no large gain in them.

| Work | Share | What could be done (reasoned) |
|---|--:|---|
| Reading pages | 142 | Two thirds are the whole rows of changed edges, which no cache of this size holds. The rest are lookups that miss the half pages |
| Rewriting | 78 | 20 MB more for deltas would save about 20, and cost the lookups about 28 |
| Packing | 44 | Packing half as often would save 21, and cost 12 in rewrites |
| Lookups | 81 | No loop has over 10 |
| Applying | 22 | So deltas that only append could gain 2% at most here, and were not built |

`FileRow.readStatesInPage` no longer falls out of its compiled code: its own share is 3, and in `PartCost` no method was deoptimized more than seven times.

## What stands in the way now

- **A lane's records reach a leader only once they are sealed,** though the first were taken half a second before. The site whose own lanes are sealed last has little time to read early. Sending unsealed batches on as hints would give it that half second.
- **A step's smaller ends all lie in one shard,** so two thirds of what is left of it run on one thread. A timetable that put the 32 laps into different strands would save about 12 ms.
- The pages in which a long row or a hub is searched are still read inside the epoch, since only the other end's row says which they are.
