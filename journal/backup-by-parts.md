# A backup taken part by part

**This is a design, and every figure is reasoned.** [A simpler form](backup-in-drafts.md) is built, but not merged. [Backup](backup.md) describes what runs today. [The plan](replicas-plan.md) has the order of work.

**Problem.** One process reads and sorts the whole graph, which would take 31 hours for 100 billion edges. With retention on it must also read all edges at one T, and the cluster holds a T for only a quarter of `erasure_s`,
six hours by default. So the customer's graph cannot be backed up at all. A backup should take the same time on any number of machines, go on after a failure, and hold nothing in the cluster.

## The options

| Option | Holds in the cluster | Why, or why not |
|---|---|---|
| Today's reading, with one process for each part | One T, for the whole backup | It is faster, but a slow store still meets the limit, and each page undoes more changes than the last |
| Copies of files and logs | Nothing | They need the cluster's seed and shape, and have no increments |
| Links to each shard's file, read at leisure | Old files | An erased number would outlive its bound |
| **Each shard's file as it lies, and then its log** | One open file | Chosen. A file is immutable and has its own epoch, so nothing is undone. The backup's T is chosen last |

## How it runs

A *worker* is `tercet backup` running on a node's machine. It asks only that node, and it alone has the store's credentials, so nodes still load no S3 client. A *coordinator* is the command that the operator starts.
It gives each part to a machine that holds it, and prefers the [storing replica](storing-replicas.md) at the home site, which has the files and the log and is otherwise idle. Without workers, the coordinator does their work itself, part after part, through the same calls.

1. **Base.** The node streams one shard's current file, and names its epoch. It sends each edge once: from the entry at the smaller end, and only in the duty that the plan names for that class. The worker sorts each 64 MB by number, and stores it as a *run* of plain pairs, as today.
2. **Differences.** After each shard, and at least once a minute, the worker reads the part's log up to T. For every shard that has a base, it stores the net edits since that shard's last epoch. An edit is joined to earlier ones by `Value.then`, as in a [layer](layers.md).
   The worker then records, in the store, the epoch that each shard has reached.
3. **Closing.** When every shard has a base, the coordinator names a watermark W that no part has passed. Each worker stores the differences through W, and its part's counts at W.
4. **Manifest.** It is written last, as today. Before that, the sum over all edges of a hash of each end must equal the sum over all subscribers of that hash times their contacts. Each worker adds up its own share, so this check needs no global sort.

A hub's entries move between parts, and so leave one shard's runs and enter another's. At W each is in exactly one. A restore joins the runs of each shard, and then deals the edges out by the new seed.

**Why the limit goes.** Steps 1 and 2 hold no T. A worker that falls behind the log's trimming starts those shards again from their newer files. Only step 3 holds a T, for one minute of differences and one part's counts, about 17 million rows.
If that outlasts the hold, the coordinator names a later W and repeats only step 3. So the graph may take any time, and what must fit in a quarter of `erasure_s` is about a minute's work.

| What happens | What follows |
|---|---|
| A worker or its node dies | Any replica of the part goes on from the recorded epochs, since all replicas have the same log |
| The coordinator dies | The next one finds the unfinished backup in the store |
| The plan changes | The parts of the duties that gain or lose a class start again |
| A number is erased meanwhile | A base may name it, and a difference then removes it. A restore does not have it, but the backup's bytes do. So the manifest gives the oldest base's stamp as the time since which it may name erased numbers |

That last row is a real price. A file is up to six hours old, so a backup may name somebody who was erased six hours *before* it began, which today's cannot. To prevent it, the node applies the log up to T to the file as it streams it.
That is the merge of a rewrite, with one shard's layer in memory, and it should be the default. Only numbers that are erased while the backup runs then remain.

**Increments.** Runs are cut at fixed ranges of keys, which hold for a cluster's life. A worker reads the previous backup's runs for the same range and stores the difference, as the one process does today. The first backup of a restored cluster is a full one.
Which numbers share a run follows from the seed, and the seed must stay secret. So step 5 of [the plan](replicas-plan.md) has to show that this grouping does not give the seed away, or else deal each part's pairs into runs by a public hash.

## What it should cost

| For 100 billion edges on ten machines | Each machine |
|---|--:|
| Files read: the home duty, shared with its twin | 124 GB |
| Processor time, at 45 ns for each of 27 billion entries and 100 ns to sort and code each of 10 billion edges | 2,200 s |
| Stored, at 6 bytes an edge | 60 GB |
| Time, with four cores and 150 MB/s of reading | 14 minutes |

The manifest gets a new format, which lists runs by part and shard. Older backups are still restored. A restore still has each machine read the whole backup, which this design does not mend.

**Deleted with it:** the export that moves along with T, the reading of edges and ages at a held T for backups, and the sort of the whole graph in one process.
