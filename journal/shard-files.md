# Shard files

**Problem.** The first graph was all in memory and split by neighbour, so every machine of a site read every new edge. 100 billion edges would have needed hundreds of mostly idle machines, a change of shape recounted everything, and nothing could be removed.

This page is about `modules/core/graph`. [replicas](replicas.md) and [leaders](leaders.md) say how a cluster runs it.

## The design

A subscriber's row lies in one of a fixed number of shards. A shard is one immutable file and a delta in memory. A *group* of shards, those of one part, goes through an epoch together, at first on one thread and now on [several](strands.md). An edge is deduplicated at its smaller end, and one of its two rows travels to the other.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Files for a shard | One, rewritten | Levels | Every row grows all the time, so it would be in every level, and cost a read in each |
| Code for a row | Elias-Fano runs, broken at gaps of 2^30 | Varint gaps; fixed widths | It can be searched without unpacking, and a 15-digit number costs only its own 7 bytes |
| A row at a page's end | Split | Moved to the next page | Moving would waste half a row in each page, about 8% at degree 200. A fence names a neighbour as well as a key, so a lookup still reads one page |
| What a page's CRC covers | Its bytes, place, shard, duty, epoch and seed | Its bytes | A misplaced or stale page is damage too. Replicas that rewrite at one epoch get the same bytes, so a repair copies one page |
| A removal in the delta | Stored like an insertion; each layer flips what it lists | A state for each entry | One routine serves the file, both deltas and the epoch's own changes, and an undo is the same as an apply. The running checksum is signed, so a wrong flip is caught at the next rewrite |
| When a shard changes | After the pass | Entry by entry, tagged with epochs | A pass that meets a damaged page is dropped and repeated, and there is nothing to undo |
| The row in a message | Merged, and packed afresh | The file's bytes and the delta's | It costs CPU, but replicas send the same bytes whenever they rewrote |
| Resident files | A cache as large as the files | Memory mapping | One path, each page verified once, and a simulated disk can serve it |
| Long rows | The lighter end ships | The larger number always ships back | A long row would travel whole for each edge to another long row |
| Rounds | As many as are needed, each of at most 8 MB for a group | Always three | Most epochs need fewer, and a million new edges at degree 200 ship 400 MB |

## Hubs

A subscriber with over 65,536 contacts in a duty becomes a hub. Each group then keeps the *slice* of its row that lists the group's own subscribers. An edge to a hub sends the other end's row, in pieces, to the slices. For an edge between hubs, each group intersects its two slices.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who finds hubs | The pass that meets the long row; the next one moves it | A list that the cluster agrees on | The graph follows from the lanes, so every replica decides alike with no message |
| Where the list is | A row under a number that no subscriber can have | In each file's trailer, as at first | It is logged, followed, copied and undone like any entry. The trailer held 500 hubs, and a change meant new files |
| Slices for a hub | One for each group | One for each shard, as at first | A sixteenth of the pieces. And a slice can keep the hub's own key, since a key occurs once in a group |
| When it stops being one | When its own group's slice shows that it is down to a quarter | Never | Erasure and retention must be able to remove it |

The price is one more round in every epoch while a duty has hubs, because a record is still dealt to its smaller number, and a hub's group must forward it.

## Why each triangle is credited once

Take one half-epoch of one duty. G is the graph before it, and C the edges that change: all absent from G if they arrive, all in G if they depart. Order edges by (smaller number, larger number).

1. *The reference.* Change the edges of C one at a time, **greatest first**, and let each credit (or debit) the common neighbours of its ends at that moment. A triangle that appears is credited by the last of its edges to arrive,
   which is its **least new edge**. One that disappears is debited by the first to go, its **greatest departing edge**. No other triangle is touched. This is the closing-edge rule, with the order inside an epoch reversed.
2. *What an edge sees.* Of two edges x-y and x-w, x-w is the greater exactly if w > y. (If both are above x, or both below, the pairs differ only in w and y. Otherwise the one below x makes the lesser edge.)
   So when x-y's turn comes, the row of x is its row in G with the changes to neighbours above y made. `Intersector` uses just these two rows, and so may take the edges in any order.
3. *Each shard knows enough.* For u < v, the changes in u's row above v are all edges whose smaller end is u, and u's shard finds those itself. So it can ship in the first round, before it hears from anybody.
   Every other row is used only after the first round's messages from all groups, which bring all reverse entries.
4. *One group.* An edge is offered once, by its smaller end. An offer with a row is intersected and ends there. One without is answered by a row, or once by a question that is. A row that does not fit in a round comes in a later one.
   The choices compare weights: a degree in G, plus the changes known in that round. None depends on pages, cache or rewrites.
5. *Hubs.* Slicing changes only where the two rows meet. An edge to a hub is intersected piece by piece, each possible third corner in its own group, and only after all reverse entries are known. Who is a hub is fixed for the whole pass.
6. *One duty.* The plan gives the triangle's triple to one duty, which holds its three classes. Other classes that the duty holds change weights, but no triangle of that triple.

**A wrong guess.** Departures looked like arrivals run backwards, with the least edge debiting. But that edge must not see u's other departing edges *below* it, and u's shard has not heard of those when it ships. Turning only the sign, and keeping the order, needs no further round.

## Measured

**All times are CPU times from an overloaded machine**, at a load of 50 to 180 on 32 cores. Each is one run, and similar runs differed by up to 20%. Compare only the two figures in a cell, which took turns on one thread.

### By owner against by neighbour

`experiments/by-neighbour/run.sh`. One duty counts everything, in epochs of 200,000 records. Every epoch's credits were the same on both sides. The times leave out garbage collection. By owner, they include packing the messages and the change log.

| | `warm` | `carrier` | `kronecker` |
|---|--:|--:|--:|
| Edges; share of records that are new | 19.7M; 5% | 19.8M; 50% | 7.4M; 88% |
| µs a record, by owner / by neighbour, all in deltas: 1 part | 0.78 / 0.66 | 1.05 / 0.84 | 6.6 / 4.1 |
| 4 parts | 0.69 / 0.59 | 1.27 / 1.68 | 6.8 / 5.9 |
| 16 parts | 0.76 / 0.95 | 1.25 / 4.40 | 6.4 / 11.1 |
| 4 parts, in files that are all cached | 0.78 / 0.58 | 1.58 / 1.47 | 7.2 / 6.6 |
| The same in the first version | 1.28 / 0.65 | 3.45 / 1.77 | 22.9 / 9.0 |
| Bytes an edge, 4 parts: files / deltas / by neighbour | 6.9 / 28 / 17 | 9.3 / 30 / 17 | 7.6 / 30 / 18 |
| Bytes a new edge, 16 parts: messages / change log | 768 / 22 | 111 / 21 | 1,076 / 13 |
| Rewriting, ns an entry | 27 to 31 | 43 to 50 | 42 to 59 |

By neighbour wins on one part, and loses from somewhere between 4 and 16. It also cannot leave memory. [Against Flink](flink-peer.md), the core by owner misses its target.

**What made it faster.** The first version had an object for each offer, and took edges in the order of their arrival.

- A message is now its bytes from the start, and a row is unpacked only when it is used. Lengths lie apart from gaps, so neither direction branches.
- The receiver sorts edges by its own end. It reads that row once, into a sparse hash set, where a merge waited for each comparison.
- Searches of the deltas bisect in step for a whole batch. Keys are hashes, so one dealing into buckets nearly sorts them.
- A delta is faster than a cached file and needs no rewrite, so a shard now waits for 2 million changes, not 250,000, unless memory is short.

These came together, and were not timed one by one. A pass of one record costs about 10 µs, and allocates 20 KB.

**What did not.**

- Growing a delta by one copy instead of row by row changed nothing that we could measure, and was taken out.
- An exact cache of edges before the pass (`KNOWN_MB=128` in `experiments/core`) took `warm` from 54 to 42 CPU-seconds, and once more from 56 to 42. But it doubled the memory, and it would have to
  learn of every departure and undo. On a graph of billions of edges it would also take hours to fill. It stays an experiment.
- **A wrong measurement.** The first `warm` runs had too few people, so the timed epochs began new circles and closed 1 to 11 triangles an edge. The table's close 36.

### From disk

With 2% of the pages cached, in epochs of 1,000 records, on 4 parts:

| | `warm` | `carrier` | `kronecker` |
|---|--:|--:|--:|
| Reads a record | 1.07 | 1.51 | 3.68 |
| µs of CPU a record, through io_uring | 8.2 | 12.2 | 62 |
| With blocking reads | 51 | 70 | 129 |

The gain needs a cache of a few hundred pages, to hold a batch. With about 80, io_uring was no faster.

A batch of scattered pages goes to the device in one call, past the operating system's cache. Whatever that call does not deliver, for any reason, is read again in the ordinary way, so errors have one path, and a system
without io_uring needs no other. A shard file's label is padded to 4 KiB, or every page would straddle two blocks. Rewrites and scrubs read in sequence, through the operating system's cache.

### Hubs and the heap

- `experiments/core/run.sh hubs:40000000` on 16 parts: the busiest used 1.08 times the mean CPU. That is over the whole run, and leaves out the network and the tallies.
- Ten hubs of 5 million contacts, on 4 parts: an edge to an ordinary number sent 1.5 KB. One between hubs closed 2.3 million triangles in 0.3 s of CPU, and all 45 in one epoch took 13 s, over all parts together.
- A million new edges at degree 200 shipped 408 MB in 12 rounds, with four parts in one heap of 384 MB.

Those figures leave out the leader, which then [kept every round](bugs/every-round-was-kept.md). Those 45 edges credited 11 million subscribers, and needed a heap of 1 GB for the four parts, since credits had no limit yet. [What bounds the heap](bounded-heap.md) has changed since.

## Checked

Random plans, groupings, cache sizes and limits, with departures, rewrites, restarts and rewinds at random epochs, are compared with a naive recount after every half-epoch. The limits are low enough for hubs to come and go.
Replicas with different caches and rewrite times must send the same bytes. The simulation's cramped seeds make a hub of 25 contacts.

Nine planted bugs were each caught by these tests. Among them: moving a hub's row without the epoch's own changes, losing the reverse entry between two hubs, not asking for a round for rows that must wait,
seeing changes below the other end, and weighing a row by its file alone.

## Not done

- A hub's slice is cached like any page, not pinned. From disk, an edge to a hub can cost a read for each contact of its other end.
- A part waits for each batch of reads before it computes. Only other parts fill the gap.
- A delta takes 28 to 30 bytes an edge, since it keeps every number in 8 bytes, with room to grow.
