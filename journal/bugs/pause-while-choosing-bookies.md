# A pause while a lane chose its bookies halted the node

While ten nodes started on four crowded cores, one halted with a `NoSuchElementException` in `Bookies`, and `cluster up` failed.

**Found by** starting a local cluster for a profile.

**Cause.** `Bookies.best` checked that a site had a live node, and then listed the live nodes again to choose one. Whether a node is alive depends on the clock, which moves even within a task's turn. The site's last report became too old between the two looks.
The simulation cannot find this kind of fault, since its clock stands still during a turn.

**Fix.** Each site's live nodes are listed once.

Other code looked twice as well. `Assignment`, for one, checks that its node may lead, and then takes the first of those that may. To mend each such place would have left the trap for the next.
So `Peers`, `Paths`, `LinkHealth`, `SiteContact` and `ClockReadings` now judge silence by the time at which the task's turn began (`Scheduler.turnMillis`). Two looks in one turn agree, as they do in the simulation. The checks for a pause still read the real clock.

**Test.** `BookiesTest` lets the clock leap by a minute at each of its readings in turn. `HostRuntimeTest.theTimeOfATurnMovesOnlyWhenItsTaskYields` checks the real scheduler.
