# Two bad disks could end a lane's log while its spare was down

A lane's leader and its partner both came back with older states of their disks, or one with an older and one with an empty disk, while the node with the third copy was down and no running node had received the newest records.
Those records were then lost unnoticed, although the third disk had them. It takes bad disks at two sites.

**Found by** a tester, by reading the code, and shown on the simulated runtime.

**Cause.** A disk that has restarted looks the same whether it is intact or old. The takeover believed two such disks after 3 s.

**Fix.** If none of a ledger's nodes has kept running, a takeover waits for all of them, the spare too. Status names it, and nothing is lost once it is back. If its machine has not survived, an empty one under its name ends the wait, and so does its removal. Either gives up whatever only its disk had.
At first the removal of such a machine never ended, since it waited for the lane and the lane for it. A tester found that.

A first fix had the writer note its last confirmed entry in the registry once a second (`Bookmark`), and waited only if the two disks lacked that entry. That left the last second open, and any time without a quorum. The bookmark is kept, since it shows when [every copy is old](every-copy-of-a-lane-is-old.md).
Asking the spare later, when it returns, was not built. By then T has passed the batches, so the loss could be reported but not undone.

**Test.** `ReplicatedLogTest.norCanTwoDisksThatLackOnlyTheLastMoment`, and the two tests before it; `LostLaneRecordsTest.aSpareThatDidNotSurviveAPowerCutIsWaitedForUntilItIsRemoved`.

**Cost.** After a loss of power, an absent machine also stops the lanes whose spare it held. At a site of two nodes that is every lane, where it was every other one; T was frozen in that case already. At a larger site, T now waits for a machine that held only a spare.
That wait is [an open bug](absent-spare-stops-a-lane.md). `DeadlineTest` shows that the refusal is prompt and names the machine.
The bookmark takes up to two small writes to the registry each second for each lane, and one more read in a takeover. Above 100 nodes it moves less often, every 10 ms for each node.
