# After a retirement, one voter's restart stopped the cluster

Of three sites, one was lost and retired. One remaining voter was then restarted on its intact disk, and never voted again: counts got `no_quorum`, and T stood still.
With five sites, the same took a retired site, one dead voter and a restart.

**Found by** a tester, and by the check of the promises, on real processes.

**Cause.** A voter that starts must hear from more than a majority, in case [its disk is old](../old-disks.md). The retired voter was still waited for, and rightly so: it could have been running, and have held a write that only the old disk had too.

**Fix.** The voters first make that impossible. When the cluster's record lists a retired site, the leader writes that its voter is *ignored*, and from then on counts no acknowledgement of it.
Once one more write has been committed, all writes are on a quorum of the remaining voters, and the leader notes that as *settled*. Any two such quorums share two voters, one of which has a good disk.
So any quorum of the remaining voters may start. `ColdStart` has the argument, also for a disk from before the retirement, and for one from before a restoration.

At first the retired voter still counted in elections. An attack on the fix showed that it then helped to elect leaders that could commit nothing, beside which a restarted voter waited for up to 98 s. It now counts in neither.

ZooKeeper's own reconfiguration was not used. It would shrink the quorum, and an old disk would then bring an old list of members back.

**What is left.** The quorum itself was [made smaller later](retired-sites-keep-their-seats.md). A crash within half a second of a retirement finds it unsettled, and the old rule applies.

**Test.** `RetiredVoterTest`, with real voters, and `ColdStartTest`.

**Cost.** A retired site that is in fact alive no longer helps to make a quorum.
