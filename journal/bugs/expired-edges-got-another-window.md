# Edges that expired during a backup got another whole window

With a window of 400 s, a backup was taken while edges were leaving. In the restored cluster, some of them stayed until 878 s after their last record. With a window of 90 days, all that expires during a backup would have stayed for 180.

**Found by** a check of ages through two backups and restores, on real processes. No edge left early in it.

**Cause.** A backup reads the edges at its watermark, and their ages afterwards. An edge that had left by then had no age, and counted as last seen at the watermark.

**Fix.** An age can also be missing because its edge was being moved, so that alone proves nothing. If any is missing, the command reads the edges again, at a later watermark.
An edge that is gone then, and was not erased, has expired. It was thus last seen at least a window before that watermark, and the backup says so. No edge can leave early by this.

**Still open.** If the window has been changed meanwhile, or that reading fails, the backup is stored as before, and those edges get another window after a restore. The command says so only if the reading failed. Take another backup in either case.
`RestoreTest.norIfTheWindowIsChangedDuringTheBackup` shows the first case, and is expected to fail.

**Test.** `RestoreTest.edgesThatExpireDuringABackupDoNotGetAnotherWindow` and `ExpiriesTest`. On real processes, the old and the new command took a backup at one watermark. After a restore, 4,356 of its 9,608 edges overstayed with the old one, and none with the new.

**Cost.** With retention on, a backup usually reads the graph three times instead of twice, and needs about 5 more bytes an edge of scratch space. Its format is the same.
