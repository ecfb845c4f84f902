# A site that was restored before its nodes had started cost the quorum its slack

One of four sites was retired, and then restored while its nodes were still down. Status said `redundant`, but one more death left no quorum. Status offered a retirement, which needs a quorum.

A restore could also end a quorum by itself. A retired node that [kept voting beside a dead voter](retired-site-took-a-needed-vote.md) exited as soon as its site was restored, although its vote was still needed. It [also did](restored-voter-exits-while-needed.md) once another node of its site had joined.

**Found by** a tester, on real processes. The second case was found by a code review, and seen only in a test with real voters.

**Cause.** The voters took a restore for the site's return. The leader gave [the seat](retired-sites-keep-their-seats.md) back whether or not its voter was there, and the retired node saw no more reason to stay.

**Fix.** For the voters, a site stays retired until one of its nodes has joined, [as it does for T](restored-before-it-ran.md). Status and the lanes count its seat from then on.
The voters are stricter, so status can be a moment ahead of them, or longer if the node that has joined is not the voter: a vacant seat returns only once its voter is in step with the leader (`RetiredVoters`). The voter can get that far without a seat, since it joins and follows like any other.
The steps between two lists of seats are unchanged, and are only taken later.

**Test.** `RetiredVotersTest.aSeatReturnsOnlyWithItsVoter` and `MissingVotersTest.aRestoredSiteHasNoSeatUntilItHasJoined`.
For status, `MissingVotersTest.statusDoesNotAskForTheVoterOfARestoredSiteThatHasNotJoined` and `statusNamesAVoterThatDiesWhileARestoredSiteStillHasItsLanes`.
With real voters, `RetiredVoterTest.itsSeatReturnsOnlyWhenItDoes` and `aRestoreDoesNotMakeItLeaveWhileItIsNeeded`.

**Cost.** The voter of a restored site cannot help to make a quorum until it has been in one. If the others lose theirs before that, one of them must return.
