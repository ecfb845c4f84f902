# A machine without parts reported a backup from before its command

In a backup by parts, a command whose node has no part only watches the others. If it began after they had chosen their watermark, it printed their backup and exited with 0, although that lacked batches which had been acknowledged before this command.

**Found by** a tester, by reading the code. It was shown with a stand-in for the cluster.

**Cause.** A command checked the watermark against its own start only if T had been held back. Otherwise its parts move the watermark for all, but this command has none.

**Fix.** Every command checks it. If the backup is earlier, and a lane has a later batch or an erasure has ended since, the command says so and exits with 3.

**Not chosen.** The watcher could ask the others for a later watermark. It would still come too late at times, and would make every machine read its subscribers again.

**Test.** `BackupCommandTest.aMachineWithoutPartsDoesNotVouchForABackupFromBeforeItsCommand`.

**Cost.** On a graph that is read in a moment, and under load, such a command may fail although it began only just after the others.
