# Replicas of the graph

**Problem.** [Shard files](shard-files.md) are the permanent record. A replica must survive a move, an empty disk, an old disk, a long absence and damage, and each of those once had a path of its own, with bugs of its own.

## One rule

A replica is a change log and one file for each shard. It is whole when every shard has an intact file whose epoch lies within the log. One task fetches whatever that rule finds lacking, and never asks why.

| What happened | What the rule sees |
|---|---|
| A move, or an empty disk | The log is too old to continue, so it starts again where a peer's starts. Then no file lies within it |
| An old disk, or a long absence | The same. Each old file stays until its successor has been read back |
| A lost file | The shard counts as empty at the cluster's first epoch. That is true, and usable only if the log goes back so far |
| An old file beside a newer log | Its epoch is before the log |
| A log that lost its end | The files are ahead of it, so it is copied further |
| A damaged record | A gap, which is [filled](repair.md) from any replica. If none can, the shards in memory are written to newer files |
| A damaged page | The file is put together again, each page from the first source that has it intact |
| A lost label | The file is set aside, and counts as damaged. Its pages identify themselves, so they still serve |
| Another shard's or duty's file | Its label or its trailer says so, and it counts as damaged |
| A well-formed file with other entries | The log's next record names another checksum |

A newcomer copies the log first, and follows it while the files arrive. So a copy may take longer than its source keeps the log, and a source keeps a replaced file open while somebody is reading it.

**The one case that cuts a log.** A power cut may keep a later write and lose an earlier one. If that hits the same epoch at every replica, nobody can fill the gap, but the lanes still have it.
The end of the log is then set aside, and the epochs are computed again.

## When to rewrite

| Option | Why, or why not |
|---|---|
| Whenever the deltas fill the memory | Replicas differ in memory, so their files would never be equal, and one bad page would cost a whole file |
| Only at epochs that follow from the log | A node with little memory would have to refuse or stall |
| **Both** | Chosen. Replicas with enough memory write the same bytes. One that rewrote early falls into step at the shard's next scheduled epoch, within six hours |

A shard is due when half of its entries have changed, but at least 2 million. It is due at 4 million if that is fewer than half, but not before 2% have. The 4 million bounds what a restart replays, and the 2% bounds the writing on a very large graph. These are choices, not measurements.

**Files of different epochs.** The first version could combine only files with the same bytes. The test of a full disk showed the hole: that replica could not rewrite, so the two differed, and each was damaged in another page.
Now, as a last resort, the entries of the lost pages are taken from the other file and flipped by the log between the two epochs. That reads all of the other file, needs neither file's fences or trailer, and stops at 16 million lost entries.

## Restarting

A restart opens each file's trailer and fences, and replays the log since the oldest file, so its time follows the deltas and not the graph. The first version switched tasks twice for each epoch, and now does so once for a batch.
On a machine with a load of 120 to 180, replicas with up to 23 MB of log were loaded in 8 to 17 s before, and in 7 to 13 s after: one run each, on JVMs that had just started.

## Comparing

Every rewrite checks the file against the shard's running checksum, and every ten seconds the replicas compare those. Comparing files at a rewrite would find a difference up to six hours later, and not at all between files of different epochs.
A follower copies its leader, so two against one proves nothing. Both sides stop answering and giving copies, and the cluster is in dispute until an operator ends that.

**Later.** A rewind holds what it undoes in the deltas, and a file never goes back in time. So a long rewind now [spills to temporary files](bugs/long-rewind-passes-the-budget.md).

## Planted bugs

| Planted | Caught by |
|---|---|
| A rewritten file gets its name before the log is synced | 3 of the 12 seeds of `whatWasReportedDurableSurvivesAPowerCutOnASlowDisk` |
| The log's end is reported as durable | All 12 |
| A copied file gets its name before the log is synced | Nothing at first, since a copied file is seldom that new. `aCopiedFileIsNeverOnDiskBeforeTheLogThatReachesIt` was added, and catches it |
| A draft is not synced | Nothing, and rightly: a rename syncs the file too |
