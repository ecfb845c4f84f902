# Acknowledged edges vanished while status said fresh and redundant

A third site was cut off, so no epoch was being counted. A lane began a new ledger and acknowledged a batch, and both of its nodes then started on empty folders. Of 240 triangles, 120 were counted.

**Found by** a tester, on real processes.

**Cause.** A ledger was listed before anything was written to it. One that no bookie had was therefore taken for unused, and deleted. [The only check](lost-end-of-a-lane.md) compared the log with the epochs that had been counted.

**Fix.** No ledger is listed before all its bookies have confirmed a first entry. So a listed ledger of which none has anything is lost for certain, at whatever moment of a move it happens. The takeover stops, and status names the lane and its nodes.
The same goes for a ledger whose nodes are all retired, and for one whose last confirmed entry is damaged everywhere. Both used to make the lane wait for ever, and name nobody.

Old disks do have the first entry. So whenever no bookie can vouch for the end, the new leader also asks every running node how far it has received the lane. A [spare copy](death-beside-a-restart.md) makes the loss itself rarer.

**What is left.** If every copy goes back to an older state of the same ledger, lacks only its last second, and no running node has received a later epoch, [nothing can tell](every-copy-of-a-lane-is-old.md).

**Test.** `ReplicatedLogTest.lostDisksAreToldFromARestartAtEveryMomentOfAMove`; in `LostLaneRecordsTest`, `aNewLedgerThatNobodyHasCountedIsMissedUntilADiskIsBack` and `twoOldDisksAreNoticedByWhatTheOtherNodesHaveReceived`.

**Cost.** A move to another ledger takes one more round trip, during which the old ledger goes on if it can. So does a takeover after all its bookies have restarted. Ledgers and the log's document have a new entry and new fields; the old ones are still read.
