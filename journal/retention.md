# Retention

An edge must leave a set time after its *last* record. About 19 records in 20 are repeats, which so far changed nothing and were never logged. Now they matter.
Followers copy the change log and read no pages, and leaders rewind through it, so whatever a repeat changes has to be in that log.

## Options

1. **A bit in memory for each entry**, folded into an age in the file by a daily rewrite. This was the plan in [shard-files](shard-files.md). A repeat costs no log.
   But followers would not have the bits, a rewind could not undo them, and lanes could be trimmed only behind a second kind of saved state. It was not built.
2. **A set of edges for each period.** An edge would be stored once for every period in which it was seen, up to 30 times. It was not built.
3. **A second store of ages in front of the graph.** It leaves the pass alone, but stores each edge once more, which is half as much disk again. It was not built.
4. **One byte beside the entry, changed through the log.** A repeat is a change only if it falls into a new period. Following, rewinding, checksums, repairs and moves all work as they are.

We took the fourth. `experiments/core/retention.sh` measures it on one thread, with files in memory, 100,000 records a second, and one record in 20 new.
These are minutes 4 to 6 of one run each, on a busy machine:

| Retention | CPU a record | Logged a record | Files, an edge | Deltas | Edges |
|---|--:|--:|--:|--:|--:|
| Off | 0.25 to 0.27 µs | 0.5 B | 7.5 B | 2.8 MB | 1,402,000 and growing |
| 90 days | 0.30 to 0.37 µs | 0.8 B | 8.6 B | 4.5 MB | the same |
| 60 s | 0.50 to 0.55 µs | 3.0 B | 9.5 B | 13.4 to 14.0 MB | 495,100 to 495,600 |

A minute is the bad case: the period is 20 s, so many repeats are changes, and as many edges leave as arrive. The 90-day run is too short to renew any age.
A carrier renews each active edge at most once in three days. So the price of logging is real, up to six times the log and five times the deltas, and we pay it for having one mechanism.

## At full rate

A window of 60 s under `carrier` at 2M records/s [could not be kept up](past-runs.md#hubs-retention-and-alerts), on 20 machines or on 40. That workload repeats edges from its whole past, so as the run goes on, more and more of its repeats find their edge gone.
Without retention, 1M edges arrive in a second. With it, up to 2M arrive and as many leave, and the sweep reads the whole graph every 20 s.

On 40 machines, an epoch of the busiest duty took 40 ms before the first departures, and then 56, 91, 114 and 158 ms, where 100 is the limit. The machines were half idle, since a part computes on one thread and waits for the others.
In profiles of two nodes, changing the deltas took 18% and 22% of the samples, and the sweep 22% and 14%. So there is no one thing to mend. In both runs, the fall came as a large cluster was starting, perhaps on the same hosts.

A window of weeks has few departures and a slow sweep, but five such windows cannot be run. What is missing is a workload with mostly repeats that is steady under a short window.

## When an edge leaves

A *sweep* visits every edge once in a period, in the order of keys, so it reads files in order. The age is the number of the visit that will remove the edge.
Because each edge has its own phase, the period can be the whole of the promised slack. With one grid of periods for all, the rounding of the age and the wait for the sweep would each take half, and ages would change twice as often.

A sweep by the smaller end alone would remove a hub's five million edges in one step. So a long period has up to 32 laps, each for a share of the larger ends.
Every lap read the whole graph [until format 11](one-reading.md), which is cheap over three days and not over 20 s. A short window has one lap, unless [the cluster paces it](bugs/hub-expires-in-one-epoch.md).

The phase depends on the seed, so `/v1/retention` shows the seed to operators. Whoever has it can aim numbers at one shard, and an operator can do worse.

## Agreeing without talking

The parts of a duty must meet in the same epochs, also in those without records. Steps fall on multiples of a stride, but a new cluster starts at epoch 0, 18 billion epochs ago.
So every part keeps the same small *agenda* in its shards: how recent the last record is, and which erasures are under way. Sweeps stop once the graph must be empty.

## Changing it

A change must take effect at the same epoch everywhere. The registry publishes a *horizon* some ten seconds ahead, no leader computes beyond it, and new rules start just after it.
The horizon follows the middle one of the slowest lane, the fastest lane and the publisher's clock. Following the clock would let one wrong clock postpone every change for a year, and following the slowest lane would hold T back after a stall.

Ages from before a change are on another grid. Rewriting them would mean a pass over the whole graph, and resetting them would make a shorter window remove nothing for a whole window.
Instead the byte also names one of seven settings, and the rules keep a setting until its edges have left.

## What the simulation found

Its recount has its own copy of the documented rule. The first 16 seeds agreed with it on every count, and two failed on rings: `closed` counted only the triangles that were still there.
Departures must not offset it, so the search now undoes the window's arrivals and departures among a ring's members. An alert's `closed` still counts the triangles among its edges as they stood.

## A simulated year

`YearTest` runs three sites for a minute in each of twelve months, and moves the clocks on between them. Each month has 10,000 records among new subscribers, an erasure and a change of retention.
So it shows what piles up with time and with turnover, and not what a year of steady traffic does. The sizes are sums over all nodes, and the test prints them.

| | Month 1 | 6 | 12 | 60 |
|---|--:|--:|--:|--:|
| Graphs, bytes in 24 files | 377,140 | 386,758 | 380,234 | 388,618 |
| Tallies, bytes in 18 files | 13,016 | 14,056 | 14,856 | 15,496 |
| Lanes and receipts, bytes | 7,670 | 7,838 | 7,288 | 7,668 |
| Memory, bytes | 164,008 | 171,416 | 176,760 | 181,096 |
| Registry, nodes for documents and ledgers | 19 | 19 | 19 | not counted |
| Registry, bytes | 3,459 | 4,043 | 4,592 | 8,927 |
| The global count's history, bytes | 1,860 | 8,364 | 16,140 | not noted |

The last column is from one run with the loop made longer. Two rows grow, as they may. The registry gains about 90 bytes for each erasure, and `ErasureListTest` fills that list beyond its limit. The history is kept for ever, at a point a minute.
The receipts have since begun to grow too, by 24 bytes for each producer's name in each saved copy of the forgotten sequences, up to 32,768 of them. The test uses a new name each month, and so they grow by 8% in its second half.
Each erasure once left such a name as well, which nobody could ask about, and which would in time have crowded out the real producers. That took the receipts from 15,682 bytes in month 6 to 19,818 in month 12, and the test failed.
Tallies and memory creep, probably because a table keeps the size of its busiest month. The test fails if receipts are not forgotten, if their log is not trimmed, or if old rules stay in the registry; each was tried.

## 140 minutes on real nodes

Three nodes of `7acabab5` took 300 records a second, with a retention of 60 s, a history of 30 s and an `erasure_s` of 300, on two cores that other work shared. One request failed. These are sums over the nodes.

| Minute | 6 | 44 | 84 | 116 | 140 |
|---|--:|--:|--:|--:|--:|
| Live heap, MB | 123 | 163 | 192 | 201 | 204 |
| Threads | 444 | 461 | 444 | 452 | 444 |
| Descriptors | 1,616 | 2,061 | 2,522 | 2,921 | 3,202 |

The heap flattens. Most of its growth was in the bounded caches of `Dealer` and `Scales`, but some tree map gained 16,000 entries on a node in the last hour.

**The descriptors did not level off.** We had expected them to after two hours, when the first receipts expire. They are the bookies' entry logs, and a node gains about four for every five purges, of which this run had one every 12.5 s.

### Why they grew, and where they stop

We took both for leaks, and neither is one.

**The entry logs hold receipts.** Each purge ends the current entry logs. Compaction copies what is alive in each into a file of its own, and never merges them. Those files had 2 to 5 kB each, all of the same two long-lived ledgers.
A ledger of receipts is written for 30 minutes, kept for two hours from its end, and trimmed in steps of ten minutes. So the first one goes after 150 to 160 minutes, and the run had ended just too soon.
BookKeeper's other compactor would merge the files, but it writes into the log that new entries go to, which a failure could then damage. A few hundred descriptors are not worth that.

**The tree map is `VoterFiles.zxids`**, the transactions since the voter's last snapshot. It grows to between 10,000 and 20,000 entries and is then emptied, so two samples can differ by 16,000.
Heap dumps showed that, and the next largest had reached their bounds: 600 checksums in each `Comparer`, and 1,800 seconds in `Inflow`.

We repeated the run at `b87bfda4`, with those three times of the receipts divided by 20.

| Minute | 1 | 4 | 7 | 12 | 16 | 20 | 24 | 31 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Entry logs | 15 | 49 | 85 | 90 | 85 | 89 | 91 | 87 |
| Descriptors | 1,444 | 1,492 | 1,531 | 1,532 | 1,532 | 1,511 | 1,531 | 1,519 |
| Entries of tree maps, thousands | 11 | 28 | 41 | 47 | 25 | 40 | 18 | 44 |
| Live heap, MB | 108 | 116 | 122 | 126 | 128 | 132 | 134 | 141 |

The heap was still filling the caches of `Dealer` and `Scales`. In a further run with their bounds divided by 20 too, it stayed between 108 and 120 MB from minute 3 to the end, at minute 15.
Resident memory was still rising then. In the long run it had stayed at 1.3 GB from minute 114 on.

**No deleted file was open** in any minute's sample, so none kept erased numbers on the disk. `FileReplacementTest` now checks that after a purge.
BookKeeper's source leaves one narrow way to it, which we have not seen happen: it closes an entry log just before it deletes it, and a read that had found its place before the compaction could open it again in between.
