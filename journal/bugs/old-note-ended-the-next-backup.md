# A command that was killed in one backup made its machine leave the next

In a backup by parts, one machine's command was killed, and the others finished without it. At the next backup, the machine with the first part began over a minute after the rest. The first machine's new command then exited with 3, and the others would have waited an hour for its parts and failed.

**Found by** a reviewer, from reading. It was then shown on three real nodes.

**Cause.** The killed command had left [a note](rerun-hung-a-backup.md) that it was unfinished. That made the machine's next command a rerun of the finished backup, however much later it came, and a rerun looked only at the first part to see whether a new backup had begun.

**Fix.** A rerun stays if any machine has begun a command since that backup was published. Once the backup's watermark is an hour old, no command counts as its rerun.

Within that hour, a command that is alone for a minute is still taken for a rerun, which is what the manual tells an operator to do after a failure.

**Test.** `RestoreTest.aMachineThatMissedTheEndOfOneBackupTakesPartInTheNext`.

**Cost.** A true rerun that comes over an hour after the watermark now waits an hour for the others and fails, where it ended after a minute. A rerun that waits for a late machine lists the folder `progress` once a second.
