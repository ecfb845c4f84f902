# A former voter could vote at once on a disk that was out of date

A voter was removed, and another node took its place. Later the first node was made the voter again, on its old folder and without a restart of its machine. If there was no leader just then, it voted at once.
With a voter that lagged, it could have elected a leader that lacked what its successor had confirmed.

**Found by** a code review. A test with real voters shows the early vote, but the loss was not seen.

**Cause.** The registry kept the token of [a voter's memory](restart-beside-an-absent-voter.md) under the node's name, so a successor left it in place.

**Fix.** The token is kept under the voter's id, which a successor takes over.

**Test.** `RestartedVoterTest.itWaitsIfAnotherNodeHasHadItsSeatSince`.

**Cost.** None.
