# No backup can be taken once a lane's loss cannot be accepted

Every copy of a lane's end is lost, and `tercet accept-loss` refuses and names a restore. Counts are still answered, but `tercet backup` waits for two minutes and fails with "the graph ... is catching up".
So the operator can restore only an earlier backup, although all but the last seconds are on the disks.

**Found by** a tester, on real processes.

**Cause.** With one node a site, the lane's two nodes also hold both replicas of a duty, which forgets its last seconds when they stop. A backup reads the edges at T, and that duty can never reach T again.

**Still open.** The refusal and the runbook used to advise that backup, and no longer do. A cure would take the backup at the last stamp that every duty has counted. The command has no way to choose a stamp, and none was built.

**Test.** `LostLaneRecordsTest.theEdgesCanBeBackedUpWhenALossCannotBeAccepted` is expected to fail.
