# Shard files

**The running cluster does not use this yet.** `modules/core/graph` is the first layer of a new storage. It is tested and measured by itself, with no network, log or tally.

**Problem.** Today's graph is all in memory, and every slice reads every new edge. So 100 billion edges would need hundreds of mostly idle machines, a change of shape recounts everything, and nothing can be removed.

## The design

A subscriber's row lies in one of a fixed number of shards. A shard is one immutable file and a delta in memory. An edge is deduplicated at its smaller end, and one of its two rows travels to the other.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Files for a shard | One, rewritten | Levels | Every row grows all the time, so it would be in every level, and cost a read in each |
| Code for a row | Elias-Fano runs, broken at gaps of 2^30 | Varint gaps; fixed widths | It can be searched without unpacking, and a 15-digit number costs only its own 7 bytes |
| A row at a page's end | Split | Moved to the next page | Moving would waste half a row in each page, about 8% at degree 200. A fence names a neighbour as well as a key, so a lookup still reads one page |
| What a page's CRC covers | Its bytes, place, shard, classes, epoch and seed | Its bytes | A misplaced or stale page is damage too. Replicas that rewrite at one epoch get the same bytes, so a repair copies one page |
| A removal in the delta | Stored like an insertion; each layer flips what it lists | A state for each entry | One routine serves the file, both deltas and the epoch's own changes. The running checksum is signed, so a wrong flip is caught at the next rewrite |
| When a shard changes | In the last step | Entry by entry, tagged with epochs | A pass that meets a damaged page is dropped and repeated, and there is nothing to undo |
| The row in a message | Merged, and packed afresh | The file's bytes and the delta's | It costs CPU, but replicas send the same bytes whenever they rewrote, so a reader can change replica at any message |
| Resident files | A cache as large as the files | Memory mapping | One path, each page verified once, and a simulated disk can serve it |
| Long rows | The lighter end ships, in up to three rounds | The larger number always ships back | With two rounds, a hub would ship its whole row for each edge to another long row |
| A hub's slice | An ordinary row under a spare key, in every shard | A table of its own in memory | 11% of 50-bit keys belong to no valid number. Files, deltas, checksums, rewrites and the change log then need no case for hubs |

## Why each triangle is credited once

Take one half-epoch at one site. G is the graph before it, and C the edges that change: all absent from G if they arrive, all in G if they depart. Order edges by (smaller number, larger number).

1. *The reference.* Change the edges of C one at a time, **greatest first**, and let each credit (or debit) the common neighbours of its ends at that moment. A triangle that appears is credited by the last of its edges to arrive,
   which is its **least new edge**. One that disappears is debited by the first to go, its **greatest departing edge**. No other triangle is touched. This is the closing-edge rule, with the order inside an epoch reversed.
2. *What an edge sees.* Of two edges x-y and x-w, x-w is the greater exactly if w > y. (If both are above x, or both below, the pairs differ only in w and y. Otherwise the one below x makes the lesser edge.)
   So when x-y's turn comes, the row of x is its row in G with the changes to neighbours above y made. `Intersector` uses just these two rows, and so may take the edges in any order.
3. *Each shard knows enough.* For u < v, the changes in u's row above v are all edges whose smaller end is u, and u's shard finds those itself. So it can ship in the first round, before it hears from anybody.
   Every other row is used only after the first round's messages from all groups, which bring all reverse entries.
4. *One shard.* An edge is offered once, by its smaller end. An offer with a row is intersected and ends there; one without is answered by exactly one offer; the third round's always have a row.
   The choices compare weights: a degree in G, plus the changes known in that round. Neither depends on pages, cache, rewrites or grouping.
5. *Hubs.* Slicing changes only where the two rows meet. An edge to a hub is intersected piece by piece, each possible third corner in its own shard, and only after the first round. The list of hubs is part of each file's identity.
6. *One site.* The plan gives the triangle's triple to one site, which holds its three classes. Other classes that the site holds change weights, but no triangle of that triple.

**A wrong guess.** Departures looked like arrivals run backwards, with the least edge debiting. But that edge must not see u's other departing edges *below* it, and u's shard has not heard of those when it ships. Turning only the sign, and keeping the order, needs no further round.

## Measured

`bin/jmh dev.tercet.benchmarks.GraphTrial`, one run each, with 256 shards, one site that counts everything, and no sliced hubs. The history is written straight to real files. Every epoch's credits equalled the kernel's.
**Times are one thread's CPU time, because the machine was overloaded** (a load of 50 to 200 on 32 cores). They leave out garbage collection and waiting, and the kernel's own time on `warm` ranged from 0.43 to 0.63 µs between similar runs.
The kernel has as many slices as there are groups. Messages between different groups are encoded and decoded.

| | `warm` | `carrier` | `kronecker` |
|---|--:|--:|--:|
| Edges; share of records that are new | 19.7M; 5% | 19.8M; 50% | 7.4M; 88% |
| Disk, bytes an edge | 6.94 | 9.33 | 7.90 |
| Memory, bytes an edge: index / deltas (the share of edges in them) | 0.04 / 0.76 (1.5%) | 0.05 / 4.7 (7.7%) | 0.04 / 2.3 (5.4%) |
| The kernel's memory, bytes an edge, 4 slices | 17.1 | 16.8 | 18.3 |
| All pages cached, µs a record, files / kernel: 1 group | 1.21 / 0.63 | 2.81 / 0.89 | 18.9 / 5.8 |
| 4 groups | 1.28 / 0.65 | 3.45 / 1.77 | 22.9 / 9.0 |
| 16 groups | 1.44 / 0.95 | 3.44 / 4.82 | 26.0 / 17.3 |
| Message bytes a new edge, 16 groups | 661 | 103 | 1,078 |
| 2% of pages cached, epochs of 1,000 records, 4 groups: reads a record | 1.07 | 1.50 | 3.60 |
| Its µs a record, with blocking direct reads | 43 | 66 | 180 |
| Rewriting, ns an entry, reads and writes included | 61 to 83 | 80 to 119 | 81 to 114 |

- **In memory it is two to three times slower than the kernel on one thread.** What it buys is a cost that hardly grows with the number of groups, and a graph larger than memory. It does not make the core faster.
- **From disk, blocking reads are nearly all of the cost**, about 40 µs of CPU each here. No io_uring reader exists yet.
- **A delta takes 40 to 60 bytes for each edge in it**, about 25 an entry, mostly for the table and for room to grow. Rewrites must keep it near 2% of the graph to stay at one byte an edge.
- The first version searched all fences by bisection, and took one row's cache misses at a time. An index on the keys, loading a batch one link at a time, and huge pages took `carrier` from 4.7 to 3.3 times the kernel's time.
  They did nothing for `warm`, at 2.3 times before and after. What is left is spread thinly: no method has more than a sixth of the time.
- **A wrong measurement.** The first `warm` runs had too few people, so the timed epochs began new circles and closed 1 to 11 triangles an edge. The table's close 36.

## Checked

Random plans, groupings, cache sizes, hubs and limits for long rows, with departures, rewrites and restarts at random epochs, are compared with a naive recount after every half-epoch. Replicas with different caches and rewrite times must send the same bytes.
Four planted bugs were each caught: seeing changes below the other end, weighing a row by its file alone, losing the reverse entry between two hubs, and shipping the heavier row.

## The protocol that is planned on top

This is reasoned, and none of it is built.

- **Dealing out.** One node of each replica decodes a lane, and sends every other node its share as a feed.
- **Messages between groups are feeds too**, batched by node and kept until the tallies are durable. Replicas send the same bytes only if they have the same grouping, classes, hubs and limit for long rows, so those belong in the plan.
- **The change log** is synced before an epoch is reported durable. A restart opens the files, replays the log up to the epoch whose credits are durable, and runs the later epochs again.
- **Rewrites** happen at epochs that every replica derives from the shard's number and its count of entries, never from memory use. The files are then identical, and a repair copies one page.
- **Tallies are sharded in the same way.** Only the sum of an epoch's credits is independent of the grouping, so a tally takes each epoch whole, from the home site or from its partner.
- **A move** copies a file, replays its log, and changes the grouping at an epoch that the plan names. The source is dropped only once its successor is durable.
- **A file's label** shifts its content by about 100 bytes today. It must be padded to 4 KiB, or every page would straddle two blocks.

## Not done

- Negative credits in `CreditCodec`, and listing a row in pages or as of T.
- Retention's ages and bits; only the room for them exists. Departures work, but nothing decides which edges depart.
- Finding hubs, or converting files to another list of them. A hub's slice is cached like any page, not pinned, and the cost and balance of slicing are unmeasured.
- Joining files of different classes from several sites. Only filtering exists.
- Repair between replicas that rewrote at different epochs, other than by taking the whole file.
- A bound on a half-epoch's memory: its records, messages and credits are on the heap, and so is a long row while it is shipped.
