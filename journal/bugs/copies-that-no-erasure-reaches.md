# A failed backup or restore leaves numbers where no erasure reaches

The drafts of a failed backup stay in its scratch folder, and a restore that is given up leaves piles of edges in its exchange.

**Found by** a reviewer, in the manual.

**Cause.** Both are kept so that the work can go on, and only a command that finishes that same work deleted them. Drafts for another place, or those of a killed command that had run beside another, stayed for ever.

**Fix.** Every backup deletes the other drafts in its scratch folder that no command holds and that have not changed for an hour. `BackupTest.abandonedDraftsGoWithTheNextBackupToAnyPlace` shows that.

The piles are encrypted with a key from the restore's seed, which the operator deletes afterwards, and which no cluster keeps. The encryption is deterministic, since a machine that deals a part again must not spoil the piles that others are reading. `RestoreTest.aRestoreThatIsGivenUpLeavesPilesThatOnlyItsSeedOpens` shows that. It costs one pass of AES over the piles on each side, which was not timed. The key is no stronger than the seed's 64 bits.

That left the drafts of a backup which no other follows. They are now encrypted too, block by block, and only the cluster keeps the key (`DraftKeys`). A command renews it whenever it moves to a later watermark. The cluster gives it to a rerun until T has passed that by `history_s`, which is as long as the drafts can be continued, and takes it out of the registry within a 24th of `erasure_s` after that. The voters' old logs have it until they are replaced.

| Not chosen | Why |
|---|---|
| A key that only the command knows | A failed backup could not go on from where it was |
| A key that is worked out from a secret and the time | Whoever has the secret could work out every old key |

**Test.** `RestoreTest.theDraftsOfAFailedBackupAreWorthlessOnceItCannotGoOn`.

**Cost.** It needs format 10, and until then drafts are as open as before. Each block of 4 kB takes 24 more bytes and a pass of AES, which was not timed. Each round of a backup makes one write to the registry. If that fails, as without a quorum, the backup goes on after 15 s, but a rerun starts afresh. So does a rerun on the drafts of an earlier release.
