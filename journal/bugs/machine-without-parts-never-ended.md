# The command of a machine without parts never saw a backup end

The others printed the backup, and it went on waiting for part 0.

**Found by** a tester, on real processes.

**Cause.** It accepted only a backup at or after its own watermark, which it moved on every 30 s.

**Fix.** Any backup that is published after a worker began is its own. [One from before](backup-trusted-old-notes.md) is compared with the watermark at which it began.

**Test.** `RestoreTest.aWorkerWithoutPartsSeesALongBackupEnd`.

**Cost.** None.
