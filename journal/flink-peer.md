# The counting core against a hand-written Flink job

## The core that splits by owner

The target is 3 times the peer's rate on `warm`. **It is missed: there the peer is faster.** `experiments/flink-peer/run.sh` runs the race. The figures below are from its Java commands at `eb3d8784`, pinned to 8 cores of a virtual machine
that ran nothing else. The two took turns for three rounds, and their answers agreed in every run.

| Stream | M records/s: Tercet | Flink | Ratio | CPU s: Tercet / Flink | Live MB |
|---|--:|--:|--:|--:|--:|
| `warm`, 200M | 13.2, 11.4, 10.0 | 14.3, 17.3, 18.0 | **0.92, 0.66, 0.56** | 99 to 136 / 68 to 78 | 270 / 500 |
| `carrier`, 100M | 4.9, 4.7, 4.3 | 2.5, 4.0, 4.2 | **1.93, 1.17, 1.02** | 138 to 155 / 155 to 197 | 1,670 / 3,330 |
| `kronecker`, 16M | 0.71, 0.70, 0.67 | 0.85, 0.81, 0.79 | **0.84, 0.86, 0.85** | 148 to 156 / 130 to 141 | 450 / 890 |

On `kronecker` the core's peak RSS was 9.5 GB against the peer's 5, with neither heap capped. Earlier runs, on an overloaded machine and with shorter streams, had put the two about level in CPU time.

On `warm` the peer drops a repeat with one probe of a hash set of edges, where the core finds a row and bisects it. A cache of edges [brought the core level in those runs](shard-files.md#by-owner-against-by-neighbour), and no further:
each new edge still ships and intersects a row of 200. The core here keeps its graph in deltas, and writes no log, as the peer takes no checkpoints.

At `26aed1b0` the race was run again in the same way, with [less inlining](strands.md#smaller-things) for Tercet, as its nodes have. The answers agreed in every run.

| Stream | M records/s: Tercet | Flink | Ratio | CPU s: Tercet / Flink |
|---|--:|--:|--:|--:|
| `warm`, 200M | 9.8, 10.2, 12.6 | 12.9, 13.0, 14.5 | **0.76, 0.78, 0.87** | 105 to 107 / 72 to 79 |
| `carrier`, 100M | 4.7, 6.7, 6.5 | 3.0, 2.6, 2.9 | **1.59, 2.63, 2.26** | 99 to 118 / 173 to 190 |
| `kronecker`, 16M | 0.45, 0.57, 0.55 | 0.76, 0.76, 0.79 | **0.59, 0.75, 0.70** | 132 to 139 / 131 to 134 |

On `kronecker` the core now needs a tenth less processor time, but takes longer, so its parts wait more. We have not found why; the smaller rounds of a strand may need more barriers. The whole cluster is not slower on that stream.

### At `8da7c736`

The goal is now 1.2 times on each stream. The script's commands ran for three rounds on a virtual machine of 32 AMD EPYC cores. **The three streams ran at the same time**, each on 8 cores of its own, so compare only within a row. The answers agreed in every run.

| Stream | M records/s: Tercet | Flink | Ratio | CPU s: Tercet / Flink | Live MB |
|---|--:|--:|--:|--:|--:|
| `warm`, 200M | 12.7, 13.9, 14.0 | 13.6, 14.7, 15.6 | **0.93, 0.95, 0.89** | 101 to 108 / 79 to 85 | 290 / 500 |
| `carrier`, 100M | 4.3, 5.6, 5.9 | 2.7, 3.9, 4.4 | **1.58, 1.44, 1.35** | 117 to 131 / 150 to 202 | 1,570 / 3,340 |
| `kronecker`, 16M | 0.63, 0.89, 1.07 | 0.65, 0.74, 0.79 | **0.97, 1.20, 1.35** | 99 to 122 / 139 to 155 | 480 / 880 |

[`3cb1708c` had](cost-yardstick.md#the-baselines-of-3cb1708c) 0.8, 1.5, and 1.1 to 1.2, with the machine to itself. So only the gain on `warm` stands out from the noise.
Part of that is the experiment's and not [the core's](large-rounds.md). A part that waits for the others now reads records or adds up totals for any of them, as the peer's other threads do. That alone took `warm` from 6.1M to 7.0M records/s in one pair of runs on four busy cores, and left `kronecker` as it was.

## The first core, which split by neighbour

The rest of this page was measured at or before `80fd9a5`.

The target: on 8 cores, at least 3 times the peer's rate in at most half its memory. **The memory is met. The rate is missed
on `carrier`, at 2.7 to 2.8 times. On `kronecker` it is on the line:** five of six rounds reach 3, and the worst is 2.93.

`experiments/flink-peer/run.sh carrier:100000000 kronecker:16000000 kronecker:32000000`

Flink 2.3.0 and JDK 25, on a virtual machine with 8 AMD EPYC cores that ran nothing else. The script's Java commands were
run there from jars built elsewhere. Contenders took turns, and these are all the rounds of the final build. The host was
shared, and from run to run one build's time varied by more than a third, so compare only within a row.

| Stream | Round | M records/s: Tercet / Flink | **Ratio** | CPU s | Live MB | Share | The first kernel: rate, ratio |
|---|--:|--:|--:|--:|--:|--:|--:|
| `carrier`, 100M | 1 | 9.94 / 3.51 | **2.83** | 65 / 147 | 1,028 / 3,335 | 31% | 9.20, 2.62 |
| | 2 | 10.10 / 3.65 | **2.77** | 68 / 144 | 1,032 / 3,329 | 31% | 9.69, 2.65 |
| | 3 | 10.05 / 3.70 | **2.72** | 68 / 144 | 1,030 / 3,335 | 31% | 9.69, 2.62 |
| `kronecker`, 16M | 1 | 2.37 / 0.81 | **2.93** | 52 / 112 | 382 / 884 | 43% | 2.21, 2.73 |
| | 2 | 2.73 / 0.85 | **3.21** | 45 / 112 | 384 / 889 | 43% | 2.21, 2.60 |
| | 3 | 2.38 / 0.78 | **3.05** | 52 / 115 | 384 / 888 | 43% | 2.27, 2.91 |
| `kronecker`, 32M | 1 | 2.46 / 0.77 | **3.19** | 100 / 259 | 705 / 1,732 | 41% | |
| | 2 | 2.26 / 0.74 | **3.05** | 109 / 264 | 705 / 1,730 | 41% | |
| | 3 | 2.46 / 0.67 | **3.67** | 100 / 288 | 706 / 1,730 | 41% | |

One earlier run of the peer on `kronecker` 16M reached 0.92M records/s; against that, none of the three rounds would pass.
Peak RSS was about 1.8 GB against 8.8 on `carrier`, and 1.0 against 5.1 on `kronecker` 16M.

Our first figures came from a machine at load averages of 56 to 108 on 32 cores: 1.2 to 1.5 times on `carrier`, and 2.2 to 2.6
on `kronecker`. The core's steps end in barriers, which a busy machine probably hurts more than it does the peer's queues.
**Most of the rise since is the quiet machine, not our work** ([kernel-speed.md](kernel-speed.md)).

In every run the two agreed on the global count at each epoch and on every subscriber's final count. They share only
the stream, the hash function and the map that holds the totals.

Live memory is the heap after a full collection, plus the graph's native blocks; Flink's 64 MB of network buffers are
left out. Peak RSS flatters Tercet, since the peer's heap was not capped and holds garbage.

## The peer

It reads, drops repeats by edge, closes wedges in 8 colour slices and keeps totals, as keyed state in event time. To be fair to it:

- State is flat primitive arrays with dense ids, messages are whole batches, and cache misses are overlapped as ours are.
- Apex credits are summed in an array before they are sent. Its set of edges grows by half, not by doubling.
- Checkpoints are off, since the core's figure has no log writes in it either. `FLINK_OPTIONS` turns them on; one small
  run with them gave the same answers. Restoring from one was not tried.
- Its clock starts at its first record, after Flink is up. Both sides have the same JVM, collector, young generation and huge pages.
- Tercet also counts contacts, which the peer is spared.

## Where the difference comes from

Little of it should be blamed on Flink itself. Flink gives a subtask one thread and private state, so the peer needs 8
slices that each look up both ends of every edge, and a separate set of edges. The core shares one graph among 8 threads and
sifts in it. That also means this is the core's best case: a real site has several slices ([layout.md](layout.md)).

The core uses 2.1 to 2.9 times less CPU. The rest of the ratio is that it keeps 6.4 to 7.8 cores busy, some of that spinning,
and the peer 5.2 to 6.2.

## Why `carrier` still misses

It needs another 10%. A new edge is looked up four times, and a repeat once; in a profile of a build close to the last,
those look-ups and their cache misses take 29% of the CPU, inserting and moving bytes 17%, intersecting and crediting 10%, and the
totals that both sides keep 7%. Rows are packed so as to use 31% of the peer's memory, and that is paid for in every look-up,
which scans a bucket of several cache lines. An index of rows should be faster and would fit this target, but by our estimate not the
96 bytes an edge of the whole cluster ([layout.md](layout.md)). Compiling also takes most of a second of a ten-second run.
