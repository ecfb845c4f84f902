# Two bad disks can end a lane's log while its spare is down

A lane's leader and its partner both came back with older states of their disks, or one with an older and one with an empty disk, while the node with the third copy was down and no running node had received the newest records.
Those records were then lost unnoticed, although the third disk had them. It takes bad disks at two sites.

**Found by** a tester, by reading the code, and shown on the simulated runtime.

**Cause.** A disk that has restarted looks the same whether it is intact or old, and the registry did not know how far an open ledger went.

**Fix.** Once a second, a log's writer notes its last confirmed entry in the registry (`Bookmark`). If the two disks lack that entry, the takeover waits for the spare, status names it, and nothing is lost once it is back.

**Still open** for disks that lack only what was confirmed after the last bookmark: the last second before the three nodes stopped, or longer if the registry had no quorum.
All that the running machines then hold is what they would hold after a plain loss of power just before those records, so only the spare can tell.
Always waiting for it was tried, and closes the gap. But one absent machine after a loss of power then stops every lane of a site with two nodes, and `DeadlineTest` and `RemedyTest` fail. Waiting for it only beside an empty disk fails `RemedyTest` too.
Start every machine that has survived before those whose disks were put back.

**Test.** `ReplicatedLogTest.norCanTwoOldDisks` and the test before it. `norCanTwoDisksThatLackOnlyTheLastMoment` is expected to fail.

**Cost.** Up to two small writes to the registry each second for each lane, and one more read in a takeover. Above 100 nodes the bookmark moves less often, every 10 ms for each node.
