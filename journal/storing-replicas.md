# Replicas that only store

**Problem.** A part has four replicas, two at each of two sites. All four applied every change, held it in memory, and rewrote every file. Yet only one at each site ever computes.
The other is there so that [a death soon after an outage](bugs/death-at-a-lone-shadow.md) does not stop T. For that it needs the bytes, and a bounded way to put them to use.

This page is about the graph. A part's second tally [keeps its table](tally-twins.md), so it needs no waking.

## The gain

`bin/suite --depth sample --seconds 35 paced` sends `carrier` at 2M records/s to ten nodes on 32 cores. One build took turns with storing off and on, and all sampled answers were right. No file is rewritten in so short a run.

| | µs a record | Busy cores | Bytes of memory an edge | p99 from record to answer, s |
|---|--:|--:|--:|--:|
| All four are hot | 10.0, 9.0, 9.3 | 20.1, 18.0, 18.6 | 208, 208, 209 | 1.88, 1.11, 1.17 |
| Two only store | 8.3, 8.2, 8.2 | 16.7, 16.4, 16.4 | 118, 117, 118 | 1.12, 1.12, 1.10 |

Bytes between sites stayed at 9.1 to 9.2 a record. The memory that is saved goes to the caches. A machine must still have room for the deltas of all its replicas, since they may wake.

## The states

A replica is *complete* if it has an unbroken log, and for each shard an intact file whose epoch lies within it. A saved [layer](layers.md) only spares a replay.

| State | In memory | Counts as a copy | Can be asked |
|---|---|---|---|
| `LOADING`: it fetches, repairs or first checks its files | | No | No |
| `STORING`: it appends the log and the credits, and takes its twin's files | Fences, and each shard's checksum | Yes | No |
| `WAKING`: it loads its layers, and replays the rest | Layers and deltas, as they are read | Yes | No |
| `CATCHING_UP` or `READY`, which are *hot* | Those, and a cache | Yes | Yes |
| `RESTING`: its last attempt has just failed, as on a full disk | As before | If it is complete | Last |
| `DISAGREEING` | | No | No |

Each record of the log names its shard's checksum before it. `RunningSums` begins at the checksums of the files or layers, and adds each record. So a storing replica knows that its disk fits together, never logs a record that does not fit, and has a checksum to compare with the other three.
At first the sums could pass the log's end, because a file of the log may hold later epochs. The replica then looped for ever. Two seeds of the whole set found that, and our samples of some 200 had not.
The scrub reads its files as it does a hot replica's.

## Who is hot

Every replica starts by storing. `closing.Waking` works the rest out from gossip, and a wrong guess costs memory or time, never an answer.

1. The first *able* replica of a part at its site is hot. One that is dead, loading or resting is not able, and a slow or stopping machine comes last.
2. If its twin is hot meanwhile, it first catches up by storing, and takes the twin's files. The twin stays hot until the first is ready, [unless it is far behind](bugs/survivor-kept-its-neighbours-work.md).
3. Both are hot if the other site has no able replica.
4. A replica wakes to write its own files if it has failed to take one for 15 s, or if another replica needs a newer file for a repair.
5. A replica that a move is filling is hot, since the move may drop the old hot one as soon as it ends.

A shadow that stands by [may stay with a slow machine](steady-twins.md#shadows-that-get-in-the-way). One that is no longer wanted stays hot for ten times as long as its waking took, between 5 s and a minute.

**What failed.** The first rule woke both storing replicas whenever either site had no `READY` one. It passed every seed that we ran. But in `BusyFollowerTest`, where rewrites limit the cluster, a replica that fell 7.5 s behind woke two others.
Those doubled their nodes' deltas, which made those nodes fall behind, and so on round the cluster. T grew 42 s old, with well over a hundred changes of state in six minutes. Now nobody wakes because another is merely behind, and the same run has two wakings. T still reaches 28 s there, against 47 s before there were storing replicas.
Waking the other site's spare after a death was also pointless, because the dead node's own twin is hot just as soon.

## The bound on waking

A hot node saves layers so that a restart has at most 8 million changes to replay for each thread (`Debt`). By arithmetic that takes 2 to 5 s, or twice as long on a node that is half busy. A storing replica takes those layers every 2 s or so, and its waking is that restart.
With two nodes at a site, one's storing replicas are just the other's hot ones. With more, the bound holds only on average, since the twins lie on several nodes. We did not build a separate account for storing replicas.

A layer fits only the file that it continues. If the storing replica wrote a newer file while it was hot, it asks the twin for a rewrite, and takes that.

| Fault | Who counts next |
|---|---|
| A storing replica's node | Nothing changes for that part |
| A hot replica's node | The other site's hot replicas. **No waking is on this path** |
| Two at once, so that each site lacks some part of one duty | The replicas that wake |

[`deaths.sh`](../experiments/rewriting-alone/deaths.sh) killed two such nodes of ten, after 110 s of `carrier` at 2M records/s on 32 cores. In that one run, four wakings took 3.8 to 3.9 s, and T was at most 7.3 s old. The watched subscribers' counts were right.
The cluster kept its rate for 15 s. From about 30 s after the deaths it refused batches, and took only 1.2M records/s. We did not find out whether the survivors' double work or the first rewrites were the limit.

Six real nodes shared four cores, with 48 MB each, at 60,000 records/s. T was at most 2.4 s old in the five-second samples after one was killed. After two were killed at once it reached 9.9 s, and the four that were left refused batches until the others returned.
Wakings took 1.2 to 6.6 s. A full recount of every subscriber was right.

Three things can make a waking longer than the bound.

- It doubles a node's deltas. Rewrites begin early enough to leave room, which the caches give up. A node with under about 100 MB has too little cache to give, and waits for rewrites.
- A node takes no files while one of its hot replicas is [behind](bugs/slow-recovery-beyond-memory.md). Status does not say `redundant` then.
- The woken replica's cache is cold. That has not been timed at the real size.

## Taking files, or rewriting alone

A storing replica's files must still be replaced, or its log could never be trimmed and erased numbers would stay. `Mirror` takes each one that its twin writes. It checks every page's CRC, and that its own log leads from the file's checksum to its own running sum.
It could instead load one shard at a time and write the file itself, which [an experiment](../experiments/rewriting-alone/README.md) does.

Ten nodes with 256 MB each took 1.5M records/s of `carrier` on 32 cores, so that they kept rewriting. The two builds of `0bc54727` took turns, and all sampled answers were right. The host was busy during the first run of each.

| | µs a record | Bytes of new files a record | p99 from record to answer, s |
|---|--:|--:|--:|
| Taking (chosen) | 15.4, 13.0, 13.0 | 38, 37, 37 | 1.36, 1.17, 1.15 |
| Alone | 15.2, 14.2, 13.8 | 42, 36, 39 | 1.26, 1.16, 1.16 |

Taking saved 8% and 6% in the two quiet pairs, and nothing in the busy one, so the ranges overlap. We had asked for a twentieth. The settled graph was not timed.

Taking has a price. A rewrite that goes wrong behind its checksums spoils both copies at that site, and only the other site's remain.

## Erasure

A storing replica takes each scheduled rewrite within seconds of its twin, also while its node takes nothing else, or it wakes and writes its own. A layer is deleted once its file has been replaced.
A node reports its oldest file as before, so a late copy delays "gone" but cannot make it false.

## Checks

| What must hold | Check | The planted bug that it caught |
|---|---|---|
| A storing replica could wake with nobody's help | One seed in 31, outside the family of combined faults, ends by deleting every hot graph (`StoringActs`) | A taken file never gets its name |
| A calm cluster settles on one hot replica at each site | The same seeds first demand 20 steady seconds | No file can be taken |
| One that differs is found, and logs nothing that does not fit | `StoringTest` | The other site's leader miscounts |
| It answers nothing, and wakes from its twin's layers | `StoringTest` | None was planted |
| T stays within 8 s of one death, and 15 s of two | `TwinsTest` | None was planted. Replays take no virtual time, so this checks only who wakes |

## Considered, and dropped

| Idea | Why not |
|---|---|
| Only the log, with a rewrite before the replay gets too long | A replay of 5 s would allow a cycle of about 80 minutes at the real size, with over four times the rewriting |
| Layers that replace the log | They would need repair, salvage and equal bytes on every replica. Six hours of log take a fifth of the files' room, which is the cheaper price |
| Reading layers page by page, with no waking | Each lookup would need a second read, just when the cache is cold |
| A shadow site at which both replicas store | A waking would be on the path of every death, and 8 s would not hold |
| Three replicas again | That is the bug which the fourth one fixed |
