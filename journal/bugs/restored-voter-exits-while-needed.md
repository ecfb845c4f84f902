# A needed voter exits when another node of its restored site joins

Four sites have two nodes each. A voter dies just before a live site is retired, so that site's voter [keeps voting](retired-site-took-a-needed-vote.md). The site is restored, and its other node is started and joins.
The voter then exits, and there is no quorum until it or the dead voter is started again. Nothing is lost.

**Found by** a tester, on real processes.

**Cause.** A retired node has stopped all its work, and must restart to take any up again. It exits for that as soon as [a node of its site has joined](restored-seat-without-its-voter.md), whether or not the others are a quorum without it (`Storage.canSpareVote`).

**Still open.** No fix has been tried. The node could stay until the others are a quorum, but it would do no work meanwhile, at a site that counts again.
Start the node that has exited. A supervisor that restarts nodes does that by itself.

**Test.** `RetiredVoterTest.norDoesTheJoiningOfAnotherNodeOfItsSite`, with real voters, is expected to fail.
