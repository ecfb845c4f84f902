# What `tercet plan` assumes

It finds the fewest machines at each site for which the goal uses at most half of the disks, the reads and the cores. A site counts as full when its memory is used up, or 90% of its disks, reads or cores.

**Problem.** The first costs came from single threads, and had never been held against [nodes of the real size](real-size.md).
They left out departures, outside numbers, change logs and half pages. They also charged shadows for lookups, and storing replicas for deltas.

| Cost | Value | From |
|---|--:|---|
| Files, in one replica | 7.3 bytes an edge, 2.2 more under retention, and 26 a row | Fitted to 13.0 and 10.6 bytes an edge of `settled`, at degrees 67 and 220 |
| Numbers and rows | 1.5 numbers for a subscriber, and 2.9 rows for a number in each copy | The first is `settled`'s share of outside numbers, and the second is part of that fit |
| Change logs and layers | A fifth of the files | [Reasoned](layers.md#spreading-the-rewrites) for a log that reaches back a whole cycle. After a preload they took 9% |
| Deltas and indexes | 9% of a hot replica's files | 790 MB for 8.4 GB, on a node of the real size |
| Tally | 40 bytes a number in memory, and twice 12 on disk | The same node |
| History | 130 bytes of tally log for an edge that comes or goes | A graph of 10 triangles an edge. With 1.5 it is far less |
| Reads | One for a lookup that has no half page, and two for a change | Half pages take half of the files' bytes. Only the home site reads |
| A machine at any rate | 0.26 of a core | Fitted to the whole size. An idle node takes 0.23 |
| A record | 0.5 µs to ingest. In each duty 0.5 to look it up, 0.9 more under retention, and 6 for a change | Fitted to 3.2 µs at ten machines' peak on `settled`, and to 7.1 µs on `paced` |
| A read | 10 µs | 46,000 reads a second took half a core more. `fio` takes 6 µs on those virtual disks |

All but the machine's own cost were fitted to a twelfth of the real size, before the whole had run. The same formulas give this for its 120 machines at 2M records/s.

| | Planned | Measured |
|---|--:|--:|
| Busy cores | 42, after that fit | 42 in the nodes, and 82 in the machines |
| Reads a second | 520,000 | 415,000 |
| Least memory at Oslo, GB | 62 | 67 |
| Disk at Oslo, GB | 580 | About 500 |

**A wrong guess.** We first charged half a core for a machine, and so planned 71 cores. The short runs on the twelfth included the first scrub and cold caches, and half of their nodes were voters.

**On one machine the plan is too low.** For `settled` at 3.23M records/s on ten nodes it gives 12 cores, where [27 were busy](../docs/performance.md#on-one-machine). It cannot describe a machine of under 1 GiB, so it takes that small graph to be cached.
Its formula for reads would add about 7 cores, which is still just over a quarter short. That run was a peak, with ten nodes sharing one processor's caches, and we did not fit the costs to it.

| With a retention of 90 days | 100 billion edges | 780 billion |
|---|--:|--:|
| Machines of 8 cores, 32 GiB and 1,800 GiB of disk | 25 | 107 |
| With 16 cores and 128 GiB | 10 | 52 |

## The peak

The costs above gave the real size five times the rate that it took, since its machines [are five sixths idle at their peak](where-time-goes.md#what-seemed-to-stand-in-the-way). A team ends each epoch together, so the rate of one part is the limit.

| A part takes | Records/s | Fitted to |
|---|--:|---|
| If its site's files do not fit in memory | 100,000 | 4.6M/s at the real size, with 12 parts, of which the busiest duty has 27% of the records |
| If they do | 230,000 | 3.4M/s of `settled` on one machine, with 4 parts and its files in memory. That run was also short of processors |

The plan advises enough parts to keep a team half idle, wants two cores for each, and gives the least of the three peaks that parts, cores and reads allow. **Each constant rests on one run,** so the plan agrees with those two by construction.
Both are from before the teams and the reads were made faster. `99ea8706` took 5.26M/s of `settled` on one machine in one run, with a budget of 1 GiB a node, so there the plan is now about a third too low.

**One constant is left.** With steady twins and early reads, the real size [took 12.7M/s](where-time-goes.md#with-steady-twins-reads-ahead-of-the-epochs-and-lanes-that-stay), so a part on disk is no slower than that second row. The plan now takes 230,000 for every part, which was not fitted to that run and is within a fifth of it.

**Bytes between sites.** The plan left out what a shadow copies from its home, and so gave 8.8 bytes a record where runs sent 11.4 to 13.3. With the cost model's 4 bytes for a row of credits it gave 16.0, so a copied row is taken to have 2, which gives 12.6.
Those bytes are only forecast. The search for a plan still ignores them, since a shadow computes for itself when its link has no room.

**Not measured:** the default machine's 500,000 reads a second are an assumption about a local NVMe disk, so measure yours. No page is taken to be hotter than another, which is the cautious side.
The rate of new edges is taken to be steady. With retention, the graph is taken to settle at the new edges of one window, which is a lower bound.
Caches are taken to be warm. There are more costs for a record than runs to fit them to, so only their sums mean much.
