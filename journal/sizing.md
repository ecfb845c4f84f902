# What `tercet plan` assumes

It finds the fewest machines at each site for which the goal uses at most half of the disks, the reads and the cores. A site counts as full when its memory is used up, or 90% of its disks, reads or cores. The unit costs are for one replica.

| Cost | Value | From |
|---|--:|---|
| Disk | 6.7 bytes an edge, and 26 a subscriber | Fitted to 6.94 and 9.33 bytes an edge at degrees 200 and 20, in [shard-files](shard-files.md) |
| Index and deltas | 0.8 bytes an edge | The same page, on `warm` |
| Tally | 40 bytes a subscriber in memory, and twice that on disk | The run of 10 billion edges on the earlier storage |
| Ingest | 1 µs a record | The same run |
| Counting, from the cache | 1.05 µs a record, and 4.8 more for a new edge | Fitted to 1.28 and 3.45 µs with 5% and 50% new edges, in shard-files |
| Reads | One for a record and another for a new edge, less the share of the files that is cached | 1.07 and 1.50 reads a record there |
| A read | 3.3 µs of CPU | A prototype with io_uring. Blocking reads take 20 to 40 |
| History | 130 bytes of tally log for a new edge | 6.5 bytes a record with 5% new edges, on a graph of 10 triangles an edge |
| Retention | 2.2 more bytes of disk for an edge, and 3.2 µs more for a record | Files of 9.1 bytes an edge, and look-ups of 5.6 against 2.4 µs, on the same graph |

**Not measured:** the default machine's 500,000 reads a second are an assumption about a local NVMe disk, so measure yours. No page is taken to be hotter than another, which is the cautious side.
The rate of new edges is taken to be steady. With retention, the graph is taken to settle at the new edges of one window, which is a lower bound.
The last two rows come from single runs on eight shared cores.
