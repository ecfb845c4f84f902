# A joining voter and one old disk rolled the registry back

Of three voters, one restarted while its link to the leader was down. Then another came back on a copy of its folder that was 40 s old. That one was elected, and T went back by 43 s.
When the link healed, the only newest copy of the registry was overwritten, and every node halted.

**Found by** a tester, on real processes.

**Cause.** A voter that joins a running quorum sets its state aside, and runs on an empty one until it reaches the leader. The old voter heard everybody, and found exactly two intact.
It started by [the exception for that case](empty-voter-as-a-witness.md), which assumed that an empty voter stays out of the election. The old voter and the empty one were a quorum.

**Fix.** The rule is that the running voters must never be a quorum without a disk that has every committed write, and every running voter counts, whatever it holds.
A voter joins only once a quorum of the others has every write, so it is no worse than one that lags, and the other rules already allowed for that.
Now the exception does too. For each empty voter that runs, one more of the intact ones stays out, beginning with the least advanced (`ColdStart`).

Taking the vote from a joining voter would have been safe too. But then the leader's death during any restart would stop a cluster of three.

**Test.** `ColdStartTest.votersThatAreJoiningMakeNoQuorumWithAnOldDisk` tries every arrangement for three and five voters.

**Cost.** In the case above, there is no quorum until the link heals, just as when the joining voter has not restarted.
