# Retiring a live site beside a dead voter stopped the cluster

Of four sites, one had a dead voter. Another, which was alive, was retired, and its nodes exited. Two of the three remaining voters ran, but there was no quorum until the dead or the retired one was started again. Status named neither.

**Found by** a tester, on real processes.

**Cause.** A [seat goes](retired-sites-keep-their-seats.md) only once the other voters are a majority of the seats with it, here three of four. Until then the retired voter is needed, but neither the command nor its node looked at that.

**Fix.** A vote is not given up while the quorum needs it.

- The retirement is refused unless enough of the other voters are up, and the refusal names those to start or remove (`Copies`).
- A voter may have died too recently for that. So a retired node stops all its work at once, but keeps its voter running until the registry counts it no more (`Storage.awaitRestore`). Its log says so.
- If the retired site is switched off before that, status names the voter to start.

Taking the seat away without the third voter would be unsafe. That voter would not know of it, and could form a quorum with the retired one and an old disk.

**Still open.** A voter that falls silent within about two seconds of a retirement may already have been counted on. There is then no quorum until it is back, just as if it had died beside a lost site.
`RetiredVotersTest.aVoterThatFallsSilentAsAnotherIsRetiredLeavesAQuorum` shows this in the leader's rule, without real voters. `RetiredVoterTest.itAlsoStaysIfTheLeaderHasNotYetMissedAVoter` shows it with real ones.
There a voter falls silent with its connection open, and its leader is given 30 s to miss it, so that the retirement falls into that window every time. Both tests are expected to fail.

**Test.** `MissingVotersTest.aLiveSiteIsNotRetiredWhileItsVoteIsNeeded` and `statusNamesAVoterThatDiesBeforeARetirementIsThrough`, and `RetiredVoterTest.itStaysUntilTheOthersHaveAQuorumWithoutIt` with real voters.
That test and two others of its class stop a voter, and wait until the leader has missed it before they retire a site. Without the wait, a busy machine could make them meet the open bug by chance.

**Cost.** A live site cannot be retired while the quorum needs its voter. That voter's process exits up to a second later, or only once the others can do without it.
