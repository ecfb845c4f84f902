# An erasure that was lost with its lane stays listed as done

An erasure is acknowledged, every copy of its lane's end is lost, and an operator runs `tercet accept-loss`. The subscriber is still in the graph, but `tercet erasures` counts the erasure as done. Erasing the number again works.

**Found by** a tester, on real processes.

**Cause.** Accepting a loss voids the lane's receipts, but not the registry's list of erasures.

**Still open.** The command and the runbook now say that the list is no proof for the lost stamps. The list does not say which lane saved an erasure, so those that were lost cannot be told from other lanes' with the same stamps.
Dropping them all would let a restore undo the good ones. Repeating them all would erase later records of their numbers, and the list has only fingerprints. A cure needs the lane in each entry of the list.

**Test.** `LostLaneRecordsTest.anErasureThatIsGivenUpIsNotListedAsDone` is expected to fail.
