# A drill's backup is the newest until the real cluster takes its next

A cluster is restored from the newest backup for a drill, and backs up to the same place before the real cluster does. A restore without `--watermark` then takes the drill's graph.
It prints both clusters' names, and the watermark that chooses the other. No backup is harmed.

**Found by** a code review.

**Cause.** Until the real cluster stores another backup, the place looks just as it would if the drill were the successor of a lost cluster.

**Still open.** [Every case that the place can show is refused](drill-backup-passed-for-the-newest.md). The rest needs the operator to say, once, that a restored cluster takes the place over.
That was not done, because a successor's scheduled backups would fail until somebody had said so.

**Test.** `BackupTest.aDrillsFirstBackupIsNotTakenForTheNewest`, which is expected to fail.
