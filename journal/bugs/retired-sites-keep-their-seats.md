# With retired sites, one voter's death can stop the cluster

With four sites of which one is retired, or five of which two are, three voters remain, and the registry needs all of them. While one is down, T stands still, and no default answer is given. Nothing is lost, and it ends when that voter is back.

**Found by** a code review, while [a restart after a retirement](restart-after-a-retirement.md) was mended.

**Cause.** A retired site's voter keeps its seat, so a quorum is still a majority of all the sites.

**Still open.** Only the restart was mended, by a rule that makes quorums stricter and so cannot lose a write. A smaller quorum was not built.
Two of the three remaining voters would be one, but so would the third together with the retired ones, if its disk came back from before the retirement. The rule for a start would have to exclude that for every mix of old disks.
A restore would also have to add seats one at a time, since two of three voters and three of five need not share one. Neither was tried, because a mistake there would lose writes, and this stop loses none.

**Test.** `RetiredVoterTest.aMajorityOfTheRemainingVotersIsAQuorum`, which is expected to fail.
