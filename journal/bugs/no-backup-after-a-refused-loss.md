# No backup could be taken once a lane's loss could not be accepted

Every copy of a lane's end was lost, and `tercet accept-loss` refused and named a restore. Counts were still answered, but `tercet backup` waited for two minutes and failed with "the graph ... is catching up".
So the operator could restore only an earlier backup, although all but the last seconds were on the disks.

**Found by** a tester, on real processes.

**Cause.** With one node a site, the lane's two nodes also hold both replicas of a duty, which forgets its last seconds when they stop. A backup read the edges at T, and that duty could never reach T again.

**Fix.** While status shows lost records and a duty that is behind T, the backup is taken at the last stamp that every duty has counted, and stays there. The command says so.
If that duty's disks went back by more than `history_s`, the other duties can no longer show their edges at that stamp, and only an earlier backup helps.

**Test.** `LostLaneRecordsTest.theEdgesCanBeBackedUpWhenALossCannotBeAccepted`.
