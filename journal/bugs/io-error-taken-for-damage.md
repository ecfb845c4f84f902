# Four seconds without a file descriptor deleted the graph

**Found by** lowering the descriptor limit of ten real nodes for four seconds. In one run all ten first-seen logs went to 0 bytes, and all 39,282
acknowledged edges were gone for good. `FileDisk` reported every error but a full disk as `CORRUPT`, and a slice answered `CORRUPT` by deleting its log.
The simulation could not find this, because its disks gave no passing errors.

**Fix.** An I/O error is now a `DiskError`, which is not a `TercetException`, so no handler of damage can catch it. `RetryingDisk` lies under all protocol
code, and either succeeds or halts the node. [disk-errors.md](../disk-errors.md) has the rules and the alternatives.

**Found on the way**, by reading:

- A sync that failed for lack of space was retried by the tallies, and its success believed. Linux reports a lost write only once.
- A rename could fail after the move, when there was no descriptor left for syncing the folder. A retry would have found its source missing.
- A data folder that had vanished listed as empty, and the next write created it again.
- A failure to read the free space was reported as 0 bytes, and any error on a nearly full disk as "full", a failed read included.
- Deletions were never synced, although the simulated disk treated them as durable.

**Held by** `RetryingDiskTest`, `FileDiskSystemCallsTest`, the simulation's `IO_ERRORS` act, and `IoErrorTest` with real processes. On the old code, that test made all six
nodes delete their logs, and T was still frozen five minutes later. Now T was 6.1 and 6.8 s old at worst, in two runs. Batches waited up to 7.3 s for a reply, which is more than the usual limit of 5 s.

Putting back only the wrong error code does not fail `IoErrorTest`, since a slice no longer deletes its log even when it believes it damaged. It fails `FileDiskSystemCallsTest`.
