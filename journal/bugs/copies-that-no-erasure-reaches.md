# A failed backup or restore leaves numbers where no erasure reaches

The drafts of a failed backup stay in its scratch folder, and a restore that is given up leaves piles of edges in its exchange.

**Found by** a reviewer, in the manual.

**Cause.** Both are kept so that the work can go on, and only a command that finishes that same work deleted them. Drafts for another place, or those of a killed command that had run beside another, stayed for ever.

**Fix, in part.** Every backup deletes the other drafts in its scratch folder that no command holds and that have not changed for an hour. `BackupTest.abandonedDraftsGoWithTheNextBackupToAnyPlace` shows that.

**Still open.** If no further command runs, nothing can delete the drafts or the piles. Encrypting the piles with a key from the restore's seed would make them worthless once that is deleted. That has not been built.

**Test.** `RestoreTest.aRestoreThatIsGivenUpLeavesNoNumbersInItsExchange` is expected to fail.
