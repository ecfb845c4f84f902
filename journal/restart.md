# Restarting a slice

*This page describes the graph in memory and its snapshots, which have been removed. [Replicas](replicas.md) describes today's restart.*

**Problem.** A slice came back by putting every edge of its site's first-seen logs into an empty graph. That closes no wedges, but
it took 150 s for a node of 17 GB, and after a loss of power everywhere T waits for it.

**Where the time went.** `experiments/by-neighbour/kernel.sh carrier:200000000` (`Reload`): 102M edges, 1,659 MB of graph, four threads, on a
machine shared with other work.

| | Seconds | CPU seconds |
|---|--:|--:|
| Steps of 2 MB, as built | 3.7 to decode, 29.8 to load | 93 |
| Steps of 16 MB | 3.8, 29.9 | 102 |
| Copying the rows back from an image of 1,326 MB, on one thread, without the disk | **2.5** | |
| Making that image | 3.8 | |

We expected larger steps or parallel decoding to help. The first does nothing and the second could save a tenth. In a profile, which
includes the sifting that prepared the run, 27% was waiting for cache misses, 19% pushing rows aside and 11% finding them: the
cost of inserting at random. A sort and merge would avoid those, but needs a buffer in proportion to the graph, just when memory may be
short. We estimated it at twice as fast, and did not build it.

**Choice.** A snapshot of the rows as they lie in memory (`Snapshots`, `kernel.Image`).

- It is written in pieces while counting goes on, so it holds all edges through one epoch and some through a later one. A graph is a
  set, so loading the epochs between again is harmless. *Counting* them again would not be, and a sifted edge that the log then lost would
  never be sifted again. So it is sealed only when the tallies and the log are on disk past its end.
- It is only a cache. One that is damaged, unsealed or of another format costs a load from the logs, and a node short of disk deletes it.
- The load used to read, and so check, the whole first-seen log. The [scrubber](repair.md) does that now, in the background.
- It is written after an eighth of growth, at 20 MB/s at most and a third of that on average, and only while the slice is under 2 s behind.
  A slice that grows faster than that, or stays overloaded, has more to load.

**Real nodes.** Three sites of two on one busy machine (load average 40 to 70), 39M edges; the node had 767 MB of graph and tallies.
From joining until `/readyz`, with a JVM just started and the tally loading beside the slice:

| | Two runs | CPU seconds |
|---|--:|--:|
| From the logs | 20.0 s, 19.2 s | 74, 75 |
| From the snapshot (494 MB) | 9.9 s, 6.5 s | 44, 25 |

A first pair, at a load average of 120, took 20 s and 17 s. A run with the profiler on took 14 s from the snapshot; most of its samples were in
the tally's replay, not in the graph.

**What it costs.** Disk for four fifths of the graph's memory, and twice that while the next is written. `tercet plan` allows for it.

**Not measured.** A node of 17 GB, and what the writing does to acknowledgements at 2M records/s.
