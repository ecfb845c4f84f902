# At a frozen T, the replacement of a damaged full backup was still the damaged one

`tercet backup` exited with 0 as often as it was repeated, and `backup verify` went on refusing the same file.

**Found by** a tester, on real processes.

**Cause.** The replacement was incremental, and so wrote only `manifest.json`. Readers prefer a full backup's `full.json`, which still named the damaged file. Nobody read back what had been published.

**Fix.** A backup that replaces a full one is full, whether or not that one or its manifest is intact. After publishing, the writer opens the backup as a restore would, and verifies it if it is not the one that it wrote.

**Test.** `BackupTest.whileTStandsStillADamagedFullBackupIsReplacedByAWholeAndFullOne` and `aBackupThatDoesNotReadBackIsNotReported`.

**Cost.** The replacement takes the room of a full backup.
