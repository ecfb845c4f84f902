# Making the kernel faster

*This page is about the first core, which is now only [an experiment](../experiments/by-neighbour/README.md). Its ratios to Flink do not hold for [today's](flink-peer.md).*

The first runs on a machine of its own put the core at 2.1 to 2.4 times the Flink peer on `carrier` and 2.0 on
`kronecker`, against a target of 3; later rounds put that same build at 2.6 to 2.9. These attempts followed. Where they ended is in [flink-peer.md](flink-peer.md).

## Measuring on a noisy host

The virtual machine ran nothing else, but its host did: one build took from 10.3 to 14.2 s on `carrier` within half an hour,
and eight copies of an arithmetic loop each took 1.4 times as long as one. Comparing whole runs misled us at first.

So a throwaway driver loaded several builds into one JVM, each with its own class loader and graph, and gave them turns of
a few epochs. It timed `sift` and `apply` on 8 threads over 50M `carrier` or 12M `kronecker` records, without the first
fifth. Two copies of one build still differed by up to 6%, so **a single figure under about 5% below means little.**

`perf` and a timer round each step showed no one culprit. On `carrier`, fetching buckets took about 20% of the CPU and
putting into short rows 16%, and a fifth of the cores' time was idle. On `kronecker`, walking long rows took 45%.

## Kept

Changes in time, each against the build before it, one figure for each comparison made. A dash was not measured.

| Change | `carrier` | `kronecker` |
|---|--:|--:|
| Worker threads stay awake between steps; nearly full shards go first; finer shares when sorting (`Crew`) | -8% | +1% |
| Long rows in groups of four slots, compared without a branch; no second look-up of the row for a put | - | -5% |
| Apex credits go through their cache 512 at a time | -2%, with the row above | +6%, until the loops were split |
| Half of a shard's spare room is shared by bucket size | -2% | - |
| Neighbouring shards are not written at the same time | -2% | -9%, with the row above |
| Heavy edges are sorted by probed row, and a much-probed row is copied to a sparse table (`HotRow`) | - | -10% |
| Loops that load are split from loops that compact | - | -13% |
| Fresh entries of long rows are settled by address (`FreshEntries`) | +3% | -6% |
| A sifted entry is settled during the intersection, which saves a look-up | -3%, -5%, -9% | +10%, -6%, -4% |
| Several walked rows are fetched together | - | -5%, -3% |

Against the first kernel in the same JVM, nearly all of this together took 17% to 21% less time on `carrier` and 13% to 21%
less on `kronecker`. **Whole runs gained less: 4% to 7% and 5% to 19%.** They include compiling, reading and totalling, and the old
kernel's idle moments were not all wasted, since reading and totalling ran in them. The graph's bytes did not change.

Two streams that were not used while tuning gave the same answers as the first kernel. With 30M records, in two whole runs
each, `hubs` went from 5.7 and 6.2M records/s to 6.4 and 6.6, and `lattice` from 2.7 and 3.0 to 3.9 and 3.9. On `hubs` live memory rose
from 400 to as much as 451 MB, which we put down to each thread's scratch arrays; those follow the epoch's size, not the graph's.

`HotRow` pays only when an epoch probes a row about twice for each of its cells. That holds in dense graphs and bursts;
a large sparse graph will seldom use it. The experiment also now keeps its totals on 8 threads, as the peer does. That
made no measurable difference with the old kernel, but the new one needs it: with totals on one thread it took 10.8 and 11.0 s
on `carrier`, and between those runs 9.7 s with them on 8. So part of the gain in whole runs belongs to the driver.

## Dropped

| Attempt | Result |
|---|---|
| `sun.misc.Unsafe` for the foreign memory API, to lose its bounds and liveness checks | 0% to -4% on `carrier`, -8% to -11% on `kronecker`. It is marked for removal, and would not have closed the gap on `carrier` |
| Buckets of 64 bytes | -2% in one whole run, for 4% more memory |
| Moving bytes a word at a time in Java | +1% |
| Touching a bucket's lines directly, with no list of addresses | +7% |
| Overlapping 64 or 96 look-ups, not 256 | -7% and 0% on `carrier`, -5% on `kronecker` once; not told from noise |
| Short rows of up to 40 entries, not 64 | -11% on `kronecker` in its one comparison, for 1% more memory. Not repeated, so it is worth another look |
| Padding every thread's small objects against false sharing | +3% to +5% |
| Rounding every shard up to huge pages | +9%, and a third more memory |
| Walking short rows by address, not by index | -2% |
| Counted loops in the filters; a smaller `HotRow` table | -5% and +3%; -5% and +7% |
| Caching homes | Not built: `Homes.of` was 2% of the CPU |

## Wrong guesses

- **Branch-free is not enough.** The first grouped look-up compacted its results in the same loop that loaded them, and
  gained far less than its instruction count promised. Splitting the loop was the largest single gain. We think that a store whose
  address hangs on a cache miss holds up later loads, but had no hardware counters to show it.
- **A polite caller is a slow one.** The caller first yielded while it waited for the last item. Beside 16 busy loops that
  made the new kernel 5% slower than the old; spinning for 0.1 ms and then sleeping made it 10% faster.
- **We expected barriers to be most of the gap.** Staying awake is worth 3% to 9% of the time, and costs about 5% more CPU.
