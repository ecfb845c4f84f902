# Two bad disks can end a lane's log while its spare is down

A lane's leader and its partner both come back with older states of their disks, or one with an older and one with an empty disk, while the node with the third copy is down and no running node has received the newest records. Those records are then lost unnoticed, although the third disk has them.
It takes bad disks at two sites, and was a loss before there was a third copy too.

**Found by** a tester, by reading the code, and shown on the simulated runtime.

**Cause.** A disk that has restarted looks the same whether it is intact or old.

**Still open.** Always waiting for the spare was tried, and closes it. But one absent machine after a loss of power then stops every lane of a site with two nodes, and `DeadlineTest` and `RemedyTest` fail. Waiting for it only beside an empty disk fails `RemedyTest` too.
Start every machine that has survived before those whose disks were put back.

**Test.** `ReplicatedLogTest.norCanTwoOldDisks` and the test before it are expected to fail.
