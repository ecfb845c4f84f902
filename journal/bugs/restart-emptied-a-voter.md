# A voter that crashed while it rejoined counted as empty

A voter was restarted, and crashed again within a second. Later the cluster had no leader. Four of its five voters ran on their own disks, and yet none started until the fifth was back.

**Found by** the check of the promises, on real processes, as 21 s without answers under random faults.

**Cause.** A voter that finds a running quorum sets its state aside, and fetches the leader's. If it stopped in between, it had nothing, and an [empty voter is no witness](empty-voter-as-a-witness.md).

**Fix.** The state that was set aside is marked until the voter has caught up. A voter that starts again before that takes it back (`EarlierState`).
That is safe, because ZooKeeper stores the leader's epoch before it acknowledges any write: without that epoch, the earlier state is all that the voter has promised to keep. A promise to follow a newer leader is copied over.

**Test.** `ColdStartFaultsTest.aVoterThatStopsWhileItRejoinsKeepsItsEarlierState`.
