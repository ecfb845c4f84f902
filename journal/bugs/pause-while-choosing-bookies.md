# A pause while a lane chose its bookies halted the node

While ten nodes started on four crowded cores, one halted with a `NoSuchElementException` in `Bookies`, and `cluster up` failed.

**Found by** starting a local cluster for a profile.

**Cause.** `Bookies.best` checked that a site had a live node, and then listed the live nodes again to choose one. Whether a node is alive depends on the clock, which moves even within a task's turn. The site's last report became too old between the two looks.
The simulation cannot find this kind of fault, since its clock stands still during a turn.

**Fix.** Each site's live nodes are listed once. The callers of `Peers.liveNodes` in `Paths`, `LinkProbe` and `CrossSiteCalls` were read for the same mistake, and cope with an empty list. Other uses of liveness were not searched.

**Test.** `BookiesTest` lets the clock leap by a minute at each of its readings in turn.
