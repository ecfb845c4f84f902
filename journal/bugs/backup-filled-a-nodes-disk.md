# A backup filled the disks of nodes

It read 250 million edges on each machine, and then failed for lack of scratch space. The nodes shared those disks, so they refused batches.

**Found by** [the first backup at a node's real size](../real-size.md#a-backup).

**Cause.** A draft took 14.6 bytes an edge, and sorting it made a second copy. Nothing looked at the free space, in the scratch folder or in a place that is a folder.

**Fix.** A draft's pages are sorted and packed as they come, and merged where they lie, which takes [7.8 bytes an edge in place of 21.6](../backup-by-parts.md#how-it-runs).
The command checks for room before it reads. Every write to a folder leaves a reserve, and drafts are deleted once their disk is down to it.

**Tests.** `RestoreTest.aBackupThatWillNotFitIsRefusedBeforeItReadsAPage`, the two tests after it, and `DraftPageTest`.
