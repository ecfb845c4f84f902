# An empty voter was taken as a witness at a cold start

**Found by** reading the cold-start rule with two faults in mind. Of five voters, three have the last write. One of them comes back old, one empty, and the third is silent.

**Cause.** The rule allows for one disk that is old without anybody knowing, so a voter must hear from three others. The empty voter counted as one of them, and as one that
was behind. The three voters without the write then formed a quorum, and the voter that had it would have set its state aside on joining them.

**Fix.** A voter that is known to lack the state may have held anything, so it counts as silent. The exception is when all have been heard and exactly a quorum is intact.
Waiting can then bring nothing, and that quorum includes the most advanced voter that is left.

**What it costs.** With five voters, one empty and another down, a cold start waits for the one that is down, or for `trustVoterDisk`. It used to go ahead,
and a test demanded that. But the voters cannot tell that case from the one above, so the test now demands the wait.

**What is left.** If every disk that had a write is old or lost, no rule can find the write. With three voters that takes two faults, and with five it takes three.

**Held by** `ColdStartTest.ofFiveVotersAnEmptyOneAndAnOldOneTogetherLoseNothing`, which tries every arrangement, and fails on the old rule.
`RegistryTest.anOldDiskAndAnEmptyOneWaitForTheOnlyVoterWithTheWrite` does it with real voters.
