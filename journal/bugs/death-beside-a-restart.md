# One node's death beside another's restart stopped a lane

A lane's leader died within a second or two of its partner's restart, as can happen in any rolling upgrade. T stood still, and the site took no batches, for as long as the dead node stayed down: 369 s in one run.

**Found by** a tester, on real processes.

**Cause.** A ledger had two copies. A bookie that has restarted cannot know whether its disk is old, so it never vouches for a ledger's end, and the only other copy was on the dead node.

**Fix.** Each ledger has a third copy, the *spare*, on another node of the lane's own site. A record is confirmed once all three have it, so any one that has kept running can say where the log ends.
The writer learns which bookie is lagging. If it is the spare, the writer goes on without it and blames no link, and takes a spare again when one is up.
A closed segment that loses one copy of three is not sent across a link again, as long as it is still at two sites, unless it holds [receipts](receipts-kept-two-copies.md).

If none of the three has kept running, the takeover [waits for all three](two-old-disks-beside-an-absent-spare.md).

The spare also outlives the loss of the two other disks, and lets a lane fail over while the link to its partner is dead.

**Test.** `ReplicatedLogTest.aTakeoverGoesOnWhenTheWriterDiesWhileItsPartnerRestarts` and `anOldDiskAloneCannotEndTheLog`; `LostLaneRecordsTest.theSpareOutlivesTheDisksOfTheLeaderAndItsPartnerInAPowerCut`.

**Cost.** A site writes its own lanes twice, and needs room for their backlog twice. Nothing more crosses the long links. The death of the spare's node pauses the lane for up to 2.5 s.
Leaving a spare takes a write to the registry, so while there is no quorum its death stops the lane, as a partner's always did. A site of one node has no spare, and is as it was.
