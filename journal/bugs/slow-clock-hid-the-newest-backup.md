# A slow clock made every restore pass over the newest backup

The machine that ran `tercet backup` was six minutes slow. The command succeeded. Every restore and verification then took the older backup before it, and succeeded too.

**Found by** a tester, on real processes.

**Cause.** A backup whose watermark is ahead of the clock is passed over, so that one from a leap of the cluster's clocks does not hide all later ones. But either clock may be the wrong one.

**Fix.** A backup that was reported as stored is never passed over. When T is over five minutes ahead of its own clock, the command stores the backup and then fails, and only such a backup is passed over.
If any other seems to be from the future, the restore refuses to choose.

**Test.** `BackupTest.aBackupThatWasReportedAsStoredIsNeverPassedOverOnTheWordOfAClock`.
