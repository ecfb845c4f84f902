# Backup and restore

**Problem.** A backup must be consistent at one watermark, be taken from a running cluster, hold no secrets, and restore onto other machines.

## What is stored

| Option | For | Against |
|---|---|---|
| Copies of the shard files, the logs and the tallies' snapshots | Fast, with no sorting | Every key in them is made with the cluster's seed, so the seed would have to be stored. They fix the parts and the plan. Every file is rewritten within six hours, so a nightly increment would be a full copy |
| **The edges and the counts, as plain sorted numbers** | No seed and no shape. An increment is exactly what changed | The command reads and sorts the whole graph each time |

Both tables are sets of pairs, and one operation, the symmetric difference, takes an increment, applies one, and merges sorted runs.

## Reading at one watermark

The first version was the ordinary [export](exports.md) at a fixed T, one page after another. It read 0.4 million edges a second, so the 16 minutes of history allowed about 400 million edges.
Pinning the history would not do: each page must undo all changes since T, so pages get slower as the backup goes on.

Now the export **moves along with T**. After each round of pages, the cluster lists those of the edges already sent that have changed since, and the export goes on at the new T. An edge that is listed twice cancels out.
The client needs to know nothing of shards, and the cluster keeps no state. Twelve shares are read at once.

**A wrong guess.** Twelve shares at full speed were thought harmless, since followers serve them. On a busy machine T fell 7 s behind, and batches were refused. The command now pauses while T is late.

The subscribers are read at the final T, under [a lease on the history](bugs/jobs-had-to-end-within-the-history.md). One process also sorts everything, so 100 billion edges would take many hours. Nothing near that size has been tried.

## Restoring

| Option | For | Against |
|---|---|---|
| Send the edges through ingest | No new code | Counts everything again, shows partial counts meanwhile, and puts everybody among the surges |
| **Write the data folders before the first start** | Nothing is counted, and the first answer is whole | Each machine reads the whole backup, and all need one seed |

The folders look like those of a cluster that got its graph long ago and has trimmed its logs since. So an empty disk cannot pass for an empty graph, and repairs need no case for a restored cluster.
`Preload` in the benchmarks uses the same path to found a cluster on a formula.

## Ages

The first backups had no ages, so after a restore an edge could stay for two windows. An age at T needs every change of age undone, as the edges' are. It seemed that a *later* age would do as well, since it never makes an edge leave early, so the ages were read last, as they stood.
That was a wrong guess: [an edge that has left by then has no age](bugs/expired-edges-got-another-window.md). They are now read as of T, in one reading with the edges, which does not move along.

An age is stored as one more byte of the edge's pair: a time, and not the cluster's own byte, which depends on its seed. A table of its own would have repeated every edge.
An edge that is seen again is in the next increment twice, going and coming. So increments are larger with retention. In [one run](erasure.md#under-load) with a window of 60 s, a full backup of 0.9M edges took 8.8 MB, and an increment 36 s later took 10.9 MB.
A window of months renews ages far less often, but has not been measured. The increment was restored with another number of parts, and gave the same totals.

## Alerts

Analysts' verdicts and notes are the only data that no stream of records could bring back. The command reads them through the ordinary API, and stores all of them every time, since even a full store has only about 250 MB.
A restore writes their pages into the data folders, and the first node to start puts the manifest into the registry. An import through the API would have raced with the first scan for ids, and with erasures.

## Measured

One run each, on six nodes at three emulated sites. They shared one machine with the command and with other work, at a load of 100 to 180 on 32 cores, so the times say little about a real deployment. The graph was `aged`, with 200 contacts each.

| | Edges | Time | Stored |
|---|--:|--:|--:|
| Full, by one stream at a fixed T, with no traffic | 20.1M | 52 s | 100 MB |
| Incremental, after 50,001 new edges | 20.1M | 33 s | 2.3 MB |
| Verifying both | 20.1M | 2 s | |
| Restoring both onto three nodes, until they answered | 20.1M | 22 s | |
| Full, by twelve streams, beside 20,000 records a second | 50.1M | 56 s | 249 MB |
| The same, pausing while T is late | 50.1M | 56 s | 249 MB |

Without the pauses there were 23,063 refusals, and T was at most 7.6 s old. With them there were none, and it was at most 5.5 s old. Both runs began on JVMs that had just started, and neither was compared with a run without a backup.
Most of the increment is counts, since each new edge changed those of 38 subscribers.

**Not done.** The history of the global count is not in a backup. The times and sizes above are from before ages and alerts were.
