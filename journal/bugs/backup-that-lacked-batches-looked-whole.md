# A backup that lacked acknowledged batches looked like any other

At a frozen T the command printed a note, exited with 0, and left nothing in the place to say what was missing. A schedule then took no other backup for a whole period.

**Found by** a reviewer, by comparing the manual with promise 60.

**Cause.** The graph can be read only up to T, while lanes go on acknowledging batches.

**Fix.** The command asks every lane whether it has saved anything after T (`GET /v1/batches-after/STAMP`). A leader first confirms that it still leads, and reads what its predecessors wrote since T. If any lane has a batch or does not answer, the backup is stored, marked with `lacks-batches`, and the command exits with 3. A schedule takes another as soon as T has caught up.

**A first form** stopped waiting as soon as T was 15 s old. A tester read that a schedule would then fail over and over while T was late but moving. The command now waits for a moving T, for up to ten minutes.

**Not chosen.** Storing nothing would deny a backup to the cluster that needs it most. Failing at every frozen T would also fail a backup that has everything. A field in the manifest would make earlier releases refuse the backup as damaged.

**Test.** `LaterBatchesTest`, `BackupStartTest` and `BackupCommandTest.aBackupThatMayLackAcknowledgedBatchesFailsAndIsMarkedButCanBeRestored`.

**Cost.** Scripts that take backups during an outage now see a failure. The batches are still not in the backup, but only in their lanes, at two sites.
