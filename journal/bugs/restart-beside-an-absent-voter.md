# A voter that restarted beside an absent one formed no quorum

Of three voters, one was paused and another had restarted on its intact disk. It and the third formed no quorum for 45 s. With five voters, the same took two that were away and a restart.

**Found by** a tester, on real processes. The logs were not kept, but a restart beside an absent voter shows it every time.

**Cause.** A voter could not tell its own disk from [an old copy of it](../old-disks.md). The last write may have been only on it and on the absent voter, so it waited for that one.

**Fix.** A running voter mirrors its manifest, which says how far its log and its epochs have got, to a small file in the machine's memory (`VoterMemory`). That file outlives the process, and is in no copy of the disk.
If the two agree at a start, the voter has forgotten nothing. Its restart is then no different from a pause, and it votes at once. Three rules keep the protection against old disks:

- The voter may have run on another machine meanwhile. So each memory has a token, the registry holds the one with which the voter last ran, and [enough of the voters](lagging-voter-spoke-for-an-old-disk.md) that have kept running must confirm it, having [seen the voter run with it](waiting-voter-forgot-a-move.md).
- Others start on the promise that a waiting voter stays out. So a voter that may resume never reports that it waits, and one that has reported it clears its memory first.
- If no voter has kept running, the rules for a cold start apply as before.

The voter still waits if its machine or container has restarted too, or if it was stopped before it had caught up. Nothing then tells its disk from an old one.

**Test.** `RestartedVoterTest`, with real voters. It also tries an old disk, and a return from another machine.

**Cost.** Each voter has a file of a few kB in `/dev/shm`, which stays until the machine restarts, and writes it with each sync of its log. The registry has one more document for each voter, and their replies one more field (format 8).
