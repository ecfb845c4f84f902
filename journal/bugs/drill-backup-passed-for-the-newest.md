# A drill's backups could hide the real cluster's

A cluster that was restored for a drill may back up to the place that it came from, since a cluster that replaces a lost one must be able to.
Its backups then alternated with the real cluster's, and a restore silently took whichever was the newest.

**Found by** a code review, and then by a tester on real processes.

**Cause.** Nothing told a drill from a replacement.

**Fix.** A restored cluster is refused there once the original, or another cluster that took the place over first, has a later backup than the one that was restored, since it would hide that.
Until then nothing in the place can tell the two cases apart. So [a restore asks which cluster is meant](drill-backup-is-newest-for-a-while.md), and a verification names both.

**A bug in the fix.** A tester, on real processes, found that one backup by a drill locked the real cluster out for good, if that had itself once been restored. Any other cluster's later backup counted against it, even that of its own drill.
Now only the original counts, and any cluster with a backup between the restored one and this cluster's first. `BackupTest.aDrillDoesNotLockOutAClusterThatWasItselfRestored` shows it.

**Test.** `BackupTest.aDrillMayNotGoOnHidingTheBackupsOfAClusterThatIsAlive` and `aClusterThatWasRestoredFromAnOlderBackupMayNotHideALaterOne`.

**Cost.** A cluster that is deliberately restored from an older backup needs a new place.
