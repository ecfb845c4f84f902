# A refused drill was let in again once the oldest backup was deleted

A drill had backed up once to the real cluster's place, and was then refused. When rotation deleted the backup from which it had been restored, its backups were accepted again, and a restore took them.

**Found by** a tester, on real processes.

**Cause.** Only that backup said which cluster the drill descended from.

**Fix.** Each manifest now has its cluster's first stamp, which is higher for a restored cluster than for any that it descends from. A cluster is refused if an older one has backed up since it first did.
A restore uses the same stamps to tell [whether it must ask](drill-backup-is-newest-for-a-while.md).

**Test.** `BackupTest.aDrillStaysOutOnceTheBackupThatItCameFromIsDeleted`.

**Cost.** One more field in a manifest.
