# T goes back while only machines that were rolled back are running

Most voters' whole machines are put back from copies, and are started before any other node. They show the T of the copies, and may answer at it, until a node that has seen more starts and [stops them](t-went-back-with-the-voters.md).
If the copies are less than about two seconds old, no node notices.

**Found by** a code review of that fix.

**Cause.** Every byte that those machines have is as it would be after a power loss at the moment of the copy.

**Still open.** They could tell the two apart only by hearing from a node that was not put back. A start after a power loss would then wait for every node, and one dead machine would stop the cluster.
If all disks go back together, no rule can tell. The last two seconds could be covered by a sync before each new T is shown, which was not tried.

**Test.** `RolledBackRegistryTest.noOlderWatermarkIsShownBeforeANodeWithProofHasStarted`, which is expected to fail.
