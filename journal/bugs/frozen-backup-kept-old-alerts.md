# While T was frozen, a backup kept a list entry that had been removed

The last number was taken off the allow list between two backups at one T. The restored cluster had it on the list again.

**Found by** a tester, on real processes.

**Cause.** A backup that replaces another keeps the old alerts if it was taken without any. An empty store looked the same.

**Fix.** The writer knows whether the alerts were read.

**Test.** `BackupTest.whileTStandsStillABackupDropsTheLastEntryThatWasRemoved`.
