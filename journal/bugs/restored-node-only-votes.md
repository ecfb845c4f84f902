# A site that is restored beside a dead voter does no work

Three sites have one node each. One voter dies, and another site is retired at once, so its node stops its work but [keeps voting](retired-site-took-a-needed-vote.md). The operator calls the retirement off with `tercet site restore`, which succeeds.
The restored node goes on serving nothing. T stays frozen, and the one site that works refuses batches with `no_second_site`. No loss was seen.

**Found by** a tester, on real processes. It was seen once.

**Cause.** A retired node must restart to take up any work again, and does not exit while the quorum needs its vote (`Storage.awaitEndOfVote`). For the voters, its site [stays retired until one of its nodes has joined](restored-seat-without-its-voter.md), and this site has no other node that could.
If it had one, the voter [would exit too early](restored-voter-exits-while-needed.md) instead.

**Still open.** No fix has been tried. The node would have to take up its work again without stopping its voter.
Start the dead voter. The restored node then exits, and must be started again, which a supervisor that restarts nodes does by itself. In the tester's run, all three then wrote to the registry within seconds.

**Test.** There is none. The simulated runtime cannot show the cause, which lies in `Node` and `Storage`: it runs neither, and a simulated node always exits when it is retired. Its voters know nothing of retirements either.
The tests with real voters run only a node's storage, where staying is the intended behaviour (`RetiredVoterTest.aRestoreDoesNotMakeItLeaveWhileItIsNeeded`).
