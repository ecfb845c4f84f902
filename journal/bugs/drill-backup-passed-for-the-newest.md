# A drill's backups could hide the real cluster's

A cluster that was restored for a drill may back up to the place that it came from, since a cluster that replaces a lost one must be able to.
Its backups then alternated with the real cluster's, and a restore silently took whichever was the newest.

**Found by** a code review, and then by a tester on real processes.

**Cause.** Nothing told a drill from a replacement.

**Fix.** A restored cluster is refused there once the original, or any other cluster, has a later backup than the one that was restored, since it would hide that.
Until then nothing in the place can tell the two cases apart. So a restore or a verification that picks the newest backup names both clusters, and the watermark that chooses the other.

**Test.** `BackupTest.aDrillMayNotGoOnHidingTheBackupsOfAClusterThatIsAlive` and `aClusterThatWasRestoredFromAnOlderBackupMayNotHideALaterOne`.

**Cost.** A cluster that is deliberately restored from an older backup needs a new place.
