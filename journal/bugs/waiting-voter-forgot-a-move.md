# A voter that was asked while it waited later spoke for an old disk

All three voters stop, and one moves to a new machine with a copy of its disk. It starts cold on the replies of the other two, which are waiting. One of those catches up, and is cut off before the moved voter has stored its new token.
The moved voter and the third commit writes, and stop. Started on its first machine again, the moved voter votes at once, and forms a quorum without those writes.

**Found by** a code review of [the earlier fix](lagging-voter-spoke-for-an-old-disk.md). A tester then saw it on real processes, where a revoked token worked again.

**Cause.** A voter stopped confirming a token once it had been asked with another, but noted that only if it had already caught up. In a cold start it mostly has not. A restart of its process would have wiped the note in any case.

The note was also never cleared. A voter that had asked once from another machine, and then returned, could not [vote at once after a restart](restart-beside-an-absent-voter.md) for as long as the others' processes lived.

**Fix.** A voter no longer confirms a token for lack of evidence against it. It confirms only one with which it has itself seen the other run, since its own process started and since that voter last asked with another token (`Sightings`).
It finds out by calling the other, and a call that began before such a question counts for nothing. Nothing has to survive a restart, and a voter that has returned is seen again within a second.

Tying the note to the version of the token's document would not do. A voter that lags can receive a write from before the move after it has been asked.

**Test.** `MovedVoterTest.norDoesOneThatWasAskedWhileItWaited`, with and without a restart of that voter, and `aVoterSpeaksForTheFirstMachineAgainOnceItHasRunThere`. `SightingsTest` has the late reply.

**Cost.** A voter cannot speak for one that has been down ever since its own process started. If too few others can, that one waits as it would after a restart of its machine.
There is one more call between voters, which is repeated up to four times a second until it has been answered. Earlier builds of format 8 do not answer it, so nobody of this build speaks for them during an upgrade.
A rolling upgrade from such a build beside a dead voter can therefore end the quorum. With three voters, a tester saw that at the second restart, in both of two runs on real processes. T then stays frozen until the dead voter is started, and nothing is lost.
Start or remove dead voters first. Speaking for an earlier build without having seen it run would bring this bug back.
