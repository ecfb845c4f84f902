# Edges left a restored cluster early if retention was first turned on during the backup

With a window of 90 s, all 2,000 edges had left the restored cluster 70 s after their last record. No command had failed or warned.

**Found by** a tester, on real processes.

**Cause.** A part starts again if the window changes while it is read. But the first era of retention was taken to hold before its start too, for the sake of restored clusters, whose ages are older than their first epoch. So the step from no retention to the first era was no change, and each edge kept the watermark of its page as its age.

**Fix.** Only an era that begins with the cluster holds before its start.

**Not chosen.** Keeping the window in each draft would have missed the drafts that an earlier release has left.

**Test.** `RestoreTest.noAgeIsTooEarlyIfRetentionIsFirstTurnedOnDuringABackup`.

**Cost.** Such a backup reads its parts again.
