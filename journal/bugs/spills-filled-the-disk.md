# The spills of a rewind filled a disk, and T stayed frozen

On a node with a small disk, the nameless files of a long rewind took all the room, including the reserve. T froze and did not recover. No answer was wrong.

**Found by** a tester, once, on real processes. It was then reproduced on the simulated runtime.

**Cause.** It came with [the fix that lets a rewind spill](long-rewind-passes-the-budget.md). A spill asked for room as a rewrite does: its own size, and that much again. But a rewrite gives its room back at once, while each spill keeps it. So one shard after another was spilled, until the disk was all but full.
Only a rewrite freed a spill, and that needed the room which the spills held. The simulation could not see this, because its disk frees a deleted file's room even while the file is open.

**Fix.** `SpillRoom` has two limits, and each comes on top of the room for the node's largest rewrite.

- A spill begins only if 1 GB will stay free once all drafts under way have been written.
- If something else then fills the disk to under 256 MB, the spills are given up within a second or two. Their shards are loaded again from their own files and the log, which needs no room.

The limits are far apart, so a rewind that begins again does not lose its spills again unless the disk fills further.

**Test.** `SpillRoomTest`, on a disk that counts nameless files. The fix was not tried with a small disk on real processes.

**Cost.** With less than about 1 GB free, a long rewind stayed in memory, until [a later fix](long-rewind-passes-the-budget.md) let it use that reserve down to 640 MB. One that loses its spills is done again. Between 512 MB and 256 MB, batches are refused until the rewind has ended.
