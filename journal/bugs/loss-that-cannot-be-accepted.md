# Status advises `accept-loss`, which then refuses

**This bug is open.** Only a restore, or a disk that comes back, ends the wait.

**Found by** a fault test, on the simulated runtime. All three copies of a lane's end were lost. One duty had counted further into the lost epochs than another, so the command refused, as [the manual](../../docs/emergencies.md) says that it may.

**How it showed.** The test had passed until `944d933e`, which changes nothing about lanes. That commit takes one disk operation out of each replica's start, so we think that it only shifts the seed's timing. The test passes again with the patch in `experiments/admission`, which fits that guess. Moving the loss to just after a step of T was proposed, but that would hide the bug, so the seed and the timing were left as they are.

**What is left to try.** The test's last batch comes a second before the loss, so the epochs in dispute may well be empty. A duty that has counted them could say so, and the loss could then be accepted. That has not been checked.

**Test.** `LostLaneEndTest.statusNamesTheNodesAndAcceptingTheLossEndsTheWait`, which is marked `@KnownBug`. Its checks of status still run.
