# The remedy for a rollback left an old copy in place

After a rollback, the nodes told the operator to empty `storage/voter` wherever the newest disk is gone. If that voter had been stopped while it joined, the old copy lay in `storage/voter.old`, and was left there.

**Found by** a code review. It was not seen on real processes.

**Cause.** A voter that joins sets its state aside, and [takes it back](restart-emptied-a-voter.md) if it finds that it has not caught up since. An emptied folder looks just like that. The voter's log and the operations guide named both folders, but the nodes' message did not.

**Fix.** The message names both folders.

**Test.** `RolledBackRegistryTest.noNodeStartsUntilTheNewestDisksAreBack` checks the words, and `ColdStartFaultsTest.aVoterWhoseNewestDiskIsGoneIsEmptiedOfBothItsStates` carries the remedy out with real voters.

**Cost.** None.
