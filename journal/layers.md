# Packed layers

Figures marked (M) were measured, and the others are reasoned.
[Storing replicas](storing-replicas.md) build on it, and [the plan](replicas-plan.md) has the order of work.

**Problem.** A shard is an immutable file and a *delta*, which is a hash table of the changes since that file. The larger a delta may grow, the less often its file is rewritten. But a delta exists only in memory, so a restart must replay all its changes from the log.
And it is wasteful for rows with few changes, which are the usual ones on a large graph.

## The real size

These pages assume 100 billion edges, 2M records/s with retention, five duties of 16 parts, and 16 shards in a part. A record goes to 1.36 duties, and makes [0.31 changes](entries.md#the-delta) in each.

| One shard | |
|---|--:|
| Entries, rows and file | 213 million, about 1.5 million, 1 GB |
| Changes a second | 660 |
| Changes at a rewrite under today's rule, after 2.2 hours | 5.3 million |
| Changes after six hours, when erasure demands a rewrite anyway | 14 million |

## The choice

A shard gets **one layer** between its file and its deltas. It holds the same edits as a delta, but sorted, packed and immutable, and it is saved just as it lies in memory.

```
file + layer + active  --freeze-->  file + layer + frozen + active  --pack----->  file + new layer + active
                                                                    --rewrite-->  new file + active
```

**A saved layer is only a cache.** The log is still kept back to the shard's file. So a layer that is lost, damaged or in doubt is deleted, and costs a replay. It needs no repair, replicas need not pack at the same epochs, and no stored format changes.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Layers in a shard | One, merged again each time | Several, merged by size | A lookup pays for each layer. The price is that a change is merged about nine times |
| When to pack | When a layer is to be saved, and when memory is short | Always | Packing more than doubles the cost of a change. A graph that fits in memory should not pay that |
| Where | Beside the epochs, as a rewrite runs | Inside an epoch | The largest merge takes 0.6 s (M), and a whole team would wait |
| A row's key | All 50 bits | Only the bits below its bucket's | It costs 3 bytes a row. But untouched rows are then copied as they are, and a hub's slice, whose key lies outside the shard's range, needs no special case |
| Cells | One width for each row | Gaps, or Elias-Fano | Rows have 1 to 10 cells, too few for gaps to save much, and a fixed width can be bisected |
| The index | Built at each load | Saved | The same walk checks every row's bounds, and the index is no part of the format |
| Checksums | One for all rows | One for each page | It is read whole, and never repaired |

When memory is short, a node first packs the shards whose loose changes take 30% of their deltas' bytes, which is about an eighth of their changes. Only then does it rewrite. A shard whose deltas are larger than its file is rewritten at once. If a rewrite comes due while a shard is being packed, the next epoch waits for the packing, so replicas still rewrite at the same epochs.

## The format

A layer is saved as `layers/SHARD-FILE_EPOCH`, behind a [label](file-labels.md). A newer one replaces it by a rename, and its name makes it count as being as old as its file when an erasure is waited for. It is written as a draft, and gets its name once both it and the log through its epoch are synced. One whose epoch is not after its file's, as in a rewind, is never saved.
Numbers are little-endian. The first page of 4,096 bytes is the header.

| Offset | Bytes | Field |
|--:|--:|---|
| 0 | 4 | The CRC-32C of the page's other bytes, XORed with `FileIdentity.salt(-1)` of the shard's file. That ties it to the seed, duty, shard and file |
| 4 | 4 | `LAYR` |
| 8 | 4 | The version, 1 |
| 12 | 4 | The base date, in minutes since 1970 |
| 16 | 3 × 8 | The shard file's epoch, entries and checksum |
| 40 | 3 × 8 | The layer's epoch, and the shard's entries and checksum at its end |
| 64 | 8 | The logged changes that it stands for, so that a restart does not move the next rewrite |
| 72 | 4 | The number of rows |
| 76 | 4 | Their bytes, under 2 GiB |
| 80 | 4 | The CRC-32C of those bytes. Zeros fill the page |

The rows follow in the order of their keys, without gaps, and zeros fill the last page. Bits are counted from the least.

```
row   = head (8 bytes) | count | cells | zero bits up to a whole byte
head  = key (bits 0-49) | n (50-55) | c (56-61) | has ages (62) | 0
count = cells (1 byte, 1 to 127) | gains less losses (1 byte, signed)
        or, for a longer row: two bytes of zero | the same two numbers, 4 bytes each
cell  = neighbour (n bits) | code (c bits)                        ascending by neighbour
code  = age (8 bits, only if the row has ages) | FLIPS | SETS_DATE | date (the rest)
date  = 0 for none; otherwise, with d = date - base date, 1 + 2d if d >= 0, and -2d if d < 0
```

The widths n and c are the least that fit all of the row's cells. A code is an [edit](entries.md#the-delta): its age bits are XORed into the entry's age, and its two flags say what else happened.

| `FLIPS` | `SETS_DATE` | The entry |
|---|---|---|
| 1 | 1 | Came |
| 1 | 0 | Went |
| 0 | 1 | Went, and came back |
| 0 | 0 | Only has another age |

For example, key 5 gains 4790000001 with age 9 and a date one minute before the base, and 4790000002 with no value. Then n is 33, c is 12, and the row is `050000000000844c 02 02 8199811d13563033b023c000`.

A load checks both CRCs, the file that the layer continues, the bounds and order of the rows, and that gains less losses lead to the stated number of entries. It cannot check the stated *checksum*, since a renewal does not hold the old age.
The log's next record checks that number, and the next rewrite checks the edits against it. If that fails, the layer is deleted and the log is replayed.

## Measured

One shard, on one thread, with an empty file so that only the layers are timed. Its changes are made up to resemble the real ones: log-normal rows, telephone numbers of five regions, and 15 renewals to 8 arrivals and 8 departures.
The young shard has 100,000 rows, and only arrivals. Each cell gives **the delta alone / packed at an eighth**, from `LayerCost` in the graph's tests, with arguments such as `settled 1500000 14000000 0 8`.

The two took turns three times, and these are the medians of processor time. **The machine was shared and very busy**, and single turns differed up to threefold. The bytes are exact.

| Changes | 1.3 million | 5.3 million | 14 million | Young, 2.5 million |
|---|--:|--:|--:|--:|
| Bytes of memory a change, averaged over the filling | 31.4 / 16.0 | 22.1 / 12.1 | 16.2 / 10.2 | 14.5 / 7.6 |
| Bytes a change in the log / in a saved layer | 13.3 / 11.6 | 13.3 / 8.9 | 13.3 / 8.0 | 11.2 / 5.8 |
| Decoding, applying and packing, ns a change | 238 / 656 | 267 / 627 | 236 / 576 | 221 / 642 |
| **Starting: replaying the log / loading the layer, ns a change** | 238 / 11 | 267 / 6 | 236 / 3 | 221 / 6 |
| Looking an entry up, ns | 150 / 223 | 192 / 256 | 272 / 299 | 344 / 446 |
| Reading a whole row, ns | 141 / 223 | 183 / 266 | 199 / 307 | 276 / 658 |

Loading is from memory, and includes the CRC and the index. Packing at a quarter instead took 11.0 bytes and 504 ns at 14 million. A node has hundreds of shards, so its small deltas will be colder than this one's.

**A wrong guess.** We expected a third of the memory, as a first prototype had measured, for about 100 ns a change. It is a half to two thirds, for 350 ns. That prototype was compared with deltas that kept ages apart, and a delta also gets denser as it fills.
On the real graph, packing thus adds 0.2 µs to a duty's record, lookups included. The six-hour cycle that it helps to afford saves 0.5 µs of rewriting (M, in that prototype). On a young graph in memory it only costs time.
So **the layer's main gain is the start, which is 20 to 80 times cheaper**, and that is why a shard is packed only on demand.

## The roofline

| For one change | Least | Now | The least is |
|---|--:|--:|---|
| Bytes saved | About 5 | 8.0 | 3.1 for a telephone number among its row's, an age, and a share of the key |
| Applying, ns | 40 | 230 | Decoding, and two overlapped accesses |
| Packing, ns | 20 | 350 | Nine merges that read and write 9 bytes at 8 GB/s |
| Loading, ns | 3 | 3, and the disk's 3 | 8 bytes from a drive that gives 2.7 GB/s |

The overlapped accesses of 14 ns and the 8 GB/s are from an earlier measurement of this kind of machine. A profile of the packing had no single hot spot: a third was fetching the delta's rows in the order of their keys, a fifth walking the heads for the index, and the rest sorting, joining, coding and mapping memory.
The index could be built during the merge. Also, each epoch's changes are sorted already, so merging them directly would spare a replica that only stores the hash table altogether.

## Spreading the rewrites

Shards grow alike, and their thresholds differ by only a half. So after a founding or a restore, all first rewrites fall in the last third of a cycle. The rewrites that erasure demands do not bunch, because each shard has a phase of its own in the six hours.

The first design gave each shard *turns* in a hierarchy of halved periods. A wider range of thresholds does nearly as well in one line. If they reach up to twice the least, the first round of rewrites ends just as the second begins,
and the busiest stretch has 1.4 times the steady rate, where it had 2.5. So a large shard is now rewritten once 4% to 8% of it has changed, instead of 2% to 3%. Its log then takes up to a fifth of the files' room.

## The debt

A node saves the layer of the shard with the most unsaved changes whenever all of them pass 8 million for each thread. The plan also had a term for reading the layers, and early rewrites. At 3 ns a change that term never decides, so it was left out.
The limit began at 20 million, but a node that wakes its replicas is busy with others too.

## Scrubs after a restart

The plan kept a date for each file. What was built is one date for each replica, `ScrubRecord`, and only on nodes whose graphs take over 30 s to read. A smaller node gains nothing by the weaker promise, so it keeps the stronger one.
The record counts only once the replica has all its files and a log that fits them. It is deleted within a second of any damage being found, and the node still begins to read everything at once.

The price is that damage done while a large node was down is found after status has said `redundant`. Unlike in the plan, the end of a move also accepts such a remembered check of the other copies.
The simulation's nodes are too small to use the record, so only `ScrubRecordTest` covers it. No rolling restart has been timed at size. The record was [later removed](bugs/check-from-before-a-restart.md).

## What is checked

| Invariant of [the plan](replicas-plan.md) | Check |
|---|---|
| 1. Packing changes nothing else | `SavedLayerTest` packs one replica three times a second, and compares the epochs of its files and its rows. Cramped seeds pack at different epochs on each node |
| 2. A saved layer equals its log | A node recovers from a misfit by itself, so no answer would show one. It is counted, and any count fails the seed. That check has not yet been seen to catch a planted bug |
| 3. No layer is needed | `SavedLayerTest` deletes, damages, swaps and puts back the layers of all replicas at once. The seeds' disk faults hit layers like other files |
| 4. None is used beyond the log | The log is synced before the rename, and a start deletes a layer that it does not reach. There is no check of its own |
| 7. A replay is bounded | `SavedLayerTest` follows the unsaved changes epoch by epoch |
| 10. Erasure | A layer goes with its file. The search for an erased number already looked at every bit, so it needed no decoder |

## On `settled`

`TMPDIR=/dev/shm bin/suite settled --capacity 750k`, in turn on 32 cores (M). `29243bec` has packing, [storing replicas](storing-replicas.md) and the two cures below, so this is their gain together. All answers were right.

| | `7af7dd32` | `29243bec` |
|---|--:|--:|
| M records/s | 0.50, 0.48, 0.92 | 1.73, 1.42, 1.76 |
| Seconds that the cores waited for the host | 359, 204, 166 | 26, 31, 43 |
| µs a record | 43.5, 43.7, 24.3 | 13.9, 17.3, 14.0 |
| Bytes rewritten for a record, taken files included | 441, 424, 329 | 81, 87, 78 |
| Deltas, MB | 1,049, 1,044, 1,056 | 618, 617, 618 |
| Caches on a node, MB | 26 | 66 |

The medians differ 3.5 times, but the baseline's first two runs were far below its usual 0.9M/s. Against its best run the rate is **1.9 times**, and rewriting times memory is **a seventh**.
The window suited 0.75M/s, so 10 million edges arrived in the faster runs while 6 million departed, which made them somewhat too easy.

| Change | Its gain by itself |
|---|---|
| Packing | A half to two thirds of the memory for a change (M, above). It was not timed alone in a cluster |
| Looking an age up without unpacking its run, and fetching the ages ahead | From 610 to 790 ns a lookup to 340 to 440 (M, `FileCost`, two turns on a busy machine) |
| Writing dated pages. At a page's end the writer had tried every shorter run, and gone through its dates for each | From 34 to 50 ns an entry to 25 to 31 (M, the same), with the same bytes |
| No cache for storing replicas, which at first counted as computing | Up to twice the cache for the leaders |
| More of a small node's memory for half pages, which came after these runs | From 36 to 54 MB of caches in a budget of 160, and from 58 to 28 MB of deltas (M, three nodes) |

**It mostly computes.** Of 32 cores, 18.5 ran programs, 7 the kernel, and 4 were idle. The busiest site's leaders computed for 70% of their time, and waited for each other for 23% (M).
The largest item in a profile of three nodes was reading pages, at 15%, out of 41% for all of the graph's computing. A part's 37,000 pages get more lookups than that in an epoch, so every page without a half page is read again in nearly every epoch.
With half pages for a quarter of them, that is over a million pages a second, each copied twice and checked. The least is the two rows of each edge that comes or goes, which is a fifth of that.

| For a record, µs | Least | Now |
|---|--:|--:|
| 1.36 lookups, of five overlapped misses each | 0.1 | 0.5 |
| Reading pages, at 1 µs each, or 3 now | 0.2 | 2.5 |
| Rewriting 8 entries | 0.04 | 0.2 |
| Applying and packing 0.8 changes | 0.05 | 0.5 |

These are reasoned from the units above. They come to a quarter of the 14 µs, so the store alone cannot double the rate again.

**A wrong profile.** The first one, on four cores, showed a cluster that could not even keep up with its sweep. A local cluster on a small machine uses only the JVM's quick compiler. Add `-XX:TieredStopAtLevel=4` to `TERCET_JAVA_OPTS`.

## Why it is no faster

A second comparison, on a quiet host, gave **1.25 times**: 1.20, 1.78 and 1.38M records/s for `5d066eac`, against 1.10, 1.43 and 0.98 (M). The new build had a window for 2M/s, and so up to 2.7 times the departures of the old.
It also had the later division of memory, whose effect on the rate is therefore still unknown.

In these runs the nodes kept 21 to 26 cores busy, whatever the rate (M). Much of that goes by the second, and not by the record, so a saving for each record shows only in what is left.
This account is reasoned from profiles of three nodes and of `paced`, for 1.4M records/s and 105,000 departures a second. No profile of `settled` on 32 cores existed yet.

| Work | Cores | It grows with |
|---|--:|---|
| Passes, at 20 µs for each edge that comes or goes in a duty, reads included | 4.8 | The window, for three fifths |
| Messages, tasks and logs | 3.5 | Mostly the epochs |
| Reading pages for lookups | 2.5 | The epochs, since each touches most pages |
| Compiling and collecting garbage | 2 | The ten young JVMs |
| Credits and tallies | 2 | As the passes |
| Analysts and scans | 1.5 | Nothing |
| Rewriting, taking files and halving pages | 1.3 | Changes |
| Lookups; applying and packing; reading batches that are then refused | 1 each | Records, or the overload |

That explains 21 of 25 cores. The cures below are in the order in which to try them. Their gains were guesses, and [a later page](settled-speed.md) says what became of them.

| | Cure | Why | Gain |
|--:|---|---|---|
| 1 | Give both builds as many departures as arrivals, and run for longer | The first minute is a collapse and a recovery, and one build's runs differ by half | A figure that can be trusted |
| 2 | Split a pass into strands by its changing edges | `Grouping.strandsFor` wants 4,096 records for a strand. Under retention a pass gets only the 2,000 or so that change, so it runs on one thread, for a quarter or more of a leader's time | The 4 idle cores, and a lower p99 |
| 3 | Fill fewer epochs while a duty reads most of its pages in each | An epoch of twice the records reads hardly more pages. Admission assumes that it costs twice as much | 2 to 3 cores here, and little at the real size |
| 4 | Let half pages have the 28 MB that are kept for one epoch's changes | A settled epoch needs about 1 MB | 1 core here |
| 5 | Read a span straight into its frames, and stop remapping small caches at each resize | They took 1.5% and 2.8% of a profile (M) | 1 core |
| 6 | Refuse a batch without reading it | There are 80,000 refusals in a run | 1 core, and some of the driver's |

Together they might give a further half. That is still short of 2.5 times, unless the passes and the messages get cheaper too.

## Limits at size

With 900 million subscribers, 30 billion edges and 24 parts, one node's preload took 17 minutes of processor time, and wrote four replicas of 4.1 GB each (M). That is 70 bytes of files for an edge, since the rows are short.

| | With 20 parts | Limit |
|---|--:|--:|
| Pages of a shard | 80,000 | 2^31 |
| A shard's layer, just before its rewrite | 50 MB | It is rewritten instead from 1 GiB on |
| A shard's delta, if it is never packed | 150 MB | 8 GiB |
| Places of subscribers in the workload | 1.35 billion | 2^31 |
| Heap for each page: its fence, its frame and its half page | 32 bytes, or 0.8% of the files | Not checked |
