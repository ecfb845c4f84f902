# A site that was restored beside a dead voter did no work

Three sites had one node each. One voter died, and another site was retired at once, so its node stopped its work but [kept voting](retired-site-took-a-needed-vote.md). The operator called the retirement off with `tercet site restore`, which succeeded.
The restored node went on serving nothing. T stayed frozen, and the one site that worked refused batches with `no_second_site`. No loss was seen.

**Found by** a tester, on real processes.

**Cause.** A retired node had to restart to take up any work again, and did not exit while the quorum needed its vote.

**Fix.** The engine now runs in a scope of its own, with the handlers of its calls. A retirement closes that scope, and a restore starts a new engine once all the old one's tasks have ended (`node.Engines`).
The voter, the bookie and the network run on. The new engine joins as after any restart, with a new boot number, and reads its state from the files.

The voter also goes on answering the questions of voters that are starting. Those had ended with the engine before.

**Test.** `EnginesTest`, on real threads and files, and `RetiredVoterTest.aRestoreDoesNotMakeItLeaveWhileItIsNeeded`, with real voters.
