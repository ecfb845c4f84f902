# A needed voter exited when another node of its restored site joined

Four sites had two nodes each. A voter died just before a live site was retired, so that site's voter [kept voting](retired-site-took-a-needed-vote.md). The site was restored, and its other node was started and joined.
The voter then exited, and there was no quorum until it or the dead voter was started again. Nothing was lost.

**Found by** a tester, on real processes.

**Cause.** A retired node had stopped all its work, and had to restart to take any up again. It exited for that as soon as [a node of its site had joined](restored-seat-without-its-voter.md), whether or not the others were a quorum without it.

**Fix.** A retired voter exits only once the registry does not count its vote (`Storage.awaitRestore`). If its site is restored before that, it [starts a new engine](restored-node-only-votes.md) in the same process.

**Test.** `RetiredVoterTest.norDoesTheJoiningOfAnotherNodeOfItsSite`, with real voters.
