# A leader of the registry that stalled again and again stopped T everywhere

ZooKeeper's leader was stopped for 1.2 s in every 1.3 s, as by swapping or long collections. T stood still for as long as that lasted, and healthy nodes answered `no_quorum`. Killing the same node cost only a few seconds.

**Found by** the check of the promises, on real processes.

**Cause.** Followers leave a leader only after 2 s of unbroken silence. This one kept its office, but took over 2 s for a commit, after which a request is given up.

**Fix.** A voter measures how late its own ticks are (`Stalls`). A leader that has lost too much time stops its voter, stays away for 4 s while the others elect, and then joins them as a follower. It does so only if the others are a quorum without it.

**Test.** `StallsTest` has the rule. `StallingLeaderTest` has the resignation and the return, with real voters of which one has a clock that says that every tick is late.

**Cost.** If every voter's machine is that starved, the office changes hands again and again, at about 2 s without a quorum each time.
