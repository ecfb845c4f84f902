# A failed backup or restore leaves numbers where no erasure reaches

The drafts of a failed backup stay in its scratch folder, and a restore that is given up leaves piles of edges in its exchange.

**Found by** a reviewer, in the manual.

**Cause.** Both are kept so that the work can go on, and only a command that finishes that same work deleted them. Drafts for another place, or those of a killed command that had run beside another, stayed for ever.

**Fix, in part.** Every backup deletes the other drafts in its scratch folder that no command holds and that have not changed for an hour. `BackupTest.abandonedDraftsGoWithTheNextBackupToAnyPlace` shows that.

The piles are encrypted with a key from the restore's seed, which the operator deletes afterwards, and which no cluster keeps. The encryption is deterministic, since a machine that deals a part again must not spoil the piles that others are reading. `RestoreTest.aRestoreThatIsGivenUpLeavesPilesThatOnlyItsSeedOpens` shows that. It costs one pass of AES over the piles on each side, which was not timed. The key is no stronger than the seed's 64 bits.

**Still open.** If no further backup runs, nothing deletes the drafts. A key that only the command knows would end the promise that a failed backup goes on from where it was. So the cluster would have to keep the key, and forget it with the backup's history. That has not been built.

**Test.** `RestoreTest.theDraftsOfAFailedBackupAreWorthlessOnceItCannotGoOn` is expected to fail.
