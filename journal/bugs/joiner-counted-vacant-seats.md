# After a retirement, a joining voter and one other made no quorum

Of four sites, one was retired. A voter restarted while its link to the leader was down, and later the leader died. The two voters that were left reached each other, but answered `no_quorum` until the dead one returned.

**Found by** a tester, on real processes.

**Cause.** Until it had caught up, the joining voter took part only in [a majority of all the seats](retired-sites-keep-their-seats.md), which is three. That rule is for a disk that may be old.
A voter that joins does not use its disk, and a quorum of the others has every write.

**Fix.** A joining voter counts the seats as the quorum that let it join has them, and by its own copy once it has one. While it is empty, it never leads (`RemainingMajority`).
A voter that has started cold still needs a majority of all the seats, so [an old disk cannot use the joining voter's vote](joiner-elected-an-old-disk.md).

**Test.** `RemainingMajorityTest.aJoiningVoterMakesAQuorumOfTheSeatsThatAreLeft`.

**Cost.** None.
