# A voter went on with its log after a failed write

A voter's disk was full as it began a new file of its log. Space was freed, and the voter seemed well again. At its next start it counted as empty, since its log lacked transactions. Beside a second full disk, the voters then did not start. Nothing was lost.

**Found by** a run on real processes, which checked [the cold start beside a full disk](full-voter-holds-up-a-cold-start.md).

**Cause.** ZooKeeper does not end after a failed write to its log, and uses the same open file after the next election. What it logged there could not be read back.

**Fix.** After a failed write, `VoterFiles` logs nothing more, and the voter starts again from what its disk holds. The same run then left no damaged log.

**Cost.** While its disk is full, such a voter starts again about once a second.

**Test.** `VoterFilesTest.nothingIsLoggedAfterAFailedWriteUntilTheVoterStartsAgain`.
