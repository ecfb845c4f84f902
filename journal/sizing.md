# What `tercet plan` assumes

It finds the fewest machines at each site for which the goal uses at most half of the disks, the reads and the cores. Disks count as full at 90%. The unit costs are for one replica.

| Cost | Value | From |
|---|--:|---|
| Disk | 6.7 bytes an edge, and 26 a subscriber | Fitted to 6.94 and 9.33 bytes an edge at degrees 200 and 20, in [shard-files](shard-files.md) |
| Index and deltas | 0.8 bytes an edge | The same page, on `warm` |
| Tally | 40 bytes a subscriber in memory, and twice that on disk | The run of 10 billion edges on the earlier storage |
| Ingest | 1 µs a record | The same run |
| Counting, from the cache | 1.05 µs a record, and 4.8 more for a new edge | Fitted to 1.28 and 3.45 µs with 5% and 50% new edges, in shard-files |
| Reads | One for a record and another for a new edge, less the share of the files that is cached | 1.07 and 1.50 reads a record there |
| A read | 3.3 µs of CPU | A prototype with io_uring. Blocking reads take 20 to 40 |

**Not measured:** the default machine's 500,000 reads a second are an assumption about a local NVMe disk, so measure yours. No page is taken to be hotter than another, which is the cautious side.
The rate of new edges is taken to be steady, and retention to be off.
