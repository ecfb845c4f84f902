# A backup taken part by part

**Problem.** [One process](backup.md) read and sorted the whole graph, which would take 31 hours for 100 billion edges. With retention on it also had to read all edges at one T, and the cluster holds a T for only a quarter of `erasure_s`,
six hours by default. So the customer's graph could not be backed up at all.

## The options

| Option | Why, or why not |
|---|---|
| One process for each part, all at one T | A slow store still meets the limit, and each page undoes more changes than the last |
| Copies of files and logs | They need the cluster's shape, and have no increments |
| Each shard's file as it lies, and then its log, stored as they come | This was the plan. It needs a new stream out of the storage, the backup would name numbers that were erased while it ran, and files that are stored before the watermark is known cannot go in its folder |
| **The export's pages, in a draft that follows the part's changes** | Chosen. The nodes only had to list changes of ages. What is stored is exact at one watermark, as before |

| Where drafts are kept | Why, or why not |
|---|---|
| In the place | Any machine could carry one on. But every incremental backup would upload everything, and Object Lock would keep it |
| **In the worker's scratch folder** | Chosen. A lost machine costs only its own parts, which another reads again |

## How it runs

A *worker* is one `tercet backup`. With `--node` it takes that node's share of the parts, and without it all of them. There is no coordinator, since a place offers no lock. Each part has a note in the place, and each step follows from the notes.

1. **Read.** Each page goes to a file of the part's `Draft`. After 30 pages the reading moves to the newest T, and the cluster first lists what has come, gone or been seen again among the edges so far.
   A draft that has every edge goes on taking those changes every 30 s.
2. **Close.** The watermark is the first at which all drafts were whole. Every worker finds the same one. Each brings its drafts to exactly that, and reads its parts' subscribers there. Only this step holds a T.
3. **Check.** The notes have each part's sums. The hashes of all edges' ends must equal those of the subscribers times their contacts, before anything is stored.
4. **Store.** Each draft is sorted, with the last edit of an edge winning, and compared with the same part of the previous backup. Whoever has the first part writes the manifest.

A part whose changes are gone starts again, as does every part if the window of retention changes. It is then whole later, which moves the watermark for all.

**A trap.** An edge that is seen again within one period of the sweep keeps its age, so no change is logged. A page's `last_seen` is cut off at its own watermark, and would then be too early at a later one. So a stamp that was cut off gets one period added.
A first form also guessed the age of a renewed edge as its epoch plus a period, and the test found an edge 26 s late where a period is 20 s. The node now works the age out.

## The restore

The new cluster has another seed, so every machine needs some of every part. At first each read the whole backup, and spooled every class and every subscriber's counts. It now spools only what it keeps.
The options for reading less were weighed by arithmetic, for 30 billion edges in 80 parts on 80 machines, each of which keeps about 7% of the entries.

| Option | Each machine fetches | Why, or why not |
|---|--:|---|
| The whole backup | 210 GB | It needs only the right to read, so it stays the default |
| Keeping the old seed | Over 100 GB | A part lists an edge only at its smaller end, so a machine would still read its duties' every part. The backup would also have to hold the secret |
| **Piles by new part and class, in an exchange** | 45 GB | Chosen, with `--exchange`. Apart from the counts, about 8 GB that everybody reads, this does not grow with the cluster |

Machines do not wait for each other. One that finds a part not yet dealt reads it from the backup, so a late or dead machine costs only time, and there is no protocol to get wrong. `RestoreTest` checks that the files are the same, byte for byte, either way.

## Measured

`experiments/backup/run`, with six nodes, six workers and the driver on three cores, without the optimising compiler, at 2,000 records/s. That shows that it works, and says little about its speed.

| Edges | Full backup | Increment | What happened |
|--:|--:|--:|---|
| 11.2M | 80 MB | 0.6 MB | Three backups took 55 to 88 s each, through the death of a worker and then of a node. The load ended before the fifth, so nothing was restored |
| 2.2M | 16 MB | 0.3 MB | Five backups through the same deaths, of which two were pruned. The restored cluster had the same subscribers and edges |

No batch was refused in either run. The old command paused whenever T was over 1.2 s old. A large cluster's T is often older, and a pause of 1.2 s after each of a part's 3,750 pages would add over an hour, so the limit is now 2 s.

`RestoreTest` has two workers take a backup with retention for longer than a T can be held, through a failure, an erasure and expiry, and compares every edge's age and date.
By arithmetic, 30 billion edges in 80 parts are 375 million each, which one stream reads in about eight minutes at [the export's rate](exports.md#measured).

## What it does not do

- Which numbers share a part follows from the cluster's seed, so a backup says something about that. Whoever may take a backup may also ask for the seed.
- A second backup at a frozen T stores its files, and then keeps the first one's.
