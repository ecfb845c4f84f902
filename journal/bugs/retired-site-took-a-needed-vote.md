# Retiring a live site beside a dead voter stopped the cluster

Of four sites, one had a dead voter. Another, which was alive, was retired, and its nodes exited. Two of the three remaining voters ran, but there was no quorum until the dead or the retired one was started again. Status named neither.

**Found by** a tester, on real processes.

**Cause.** A [seat goes](retired-sites-keep-their-seats.md) only once the other voters are a majority of the seats with it, here three of four. Until then the retired voter is needed, but neither the command nor its node looked at that.

**Fix.** A vote is not given up while the quorum needs it.

- The retirement is refused unless enough of the other voters are up, and the refusal names those to start or remove (`Copies`).
- A voter may have died too recently for that. So a retired node stops all its work at once, but keeps its voter running until the registry counts it no more (`Storage.awaitRestore`). Its log says so.
- If the retired site is switched off before that, status names the voter to start.

**A second cause.** A retired voter first lost its vote, and only then its seat. In between, three of four seats had to agree, and only three counted. A voter that fell silent within about two seconds of a retirement had already been counted on, so there was no quorum until it was back.

**The second fix.** With an even number of seats, the steps now come in another order. Three of four always include two of the remaining three, so the retired voter is *settled* while it still counts. From then on, a cold start needs all of the remaining three.
It then loses its vote and its seat in one write. Neither step makes a quorum harder to reach. With an odd number, the quorum is as large after the retirement as during it, so nothing changes there.

One step would not be safe. Two voters that had only logged it could go on by themselves, while the other two formed a quorum with an old disk of one of those.

`RetiredVotersTest.aVoterThatFallsSilentAsAnotherIsRetiredLeavesAQuorum` shows this in the leader's rule, and `RetiredVoterTest.itAlsoStaysIfTheLeaderHasNotYetMissedAVoter` with real voters.

**Test.** `MissingVotersTest.aLiveSiteIsNotRetiredWhileItsVoteIsNeeded` and `statusNamesAVoterThatDiesBeforeARetirementIsThrough`, and `RetiredVoterTest.itStaysUntilTheOthersHaveAQuorumWithoutIt` with real voters.

**Cost.** A live site cannot be retired while the quorum needs its voter. That voter's process exits up to a second later, or only once the others can do without it.
If a voter is missed between the two steps, and another then restarts, there is no quorum until the first is back.
