# Adding a site, and moving a prefix

**Problem.** A site used to be four things at once: a place with lanes, a place for replicas, a voter, and a region with its duty. Only the first two can be added cheaply.

## A site without a region

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Its region | None | A new one | Numbers without a prefix get their home by a hash over the regions, so one more region moves most of them. That is the problem below |
| How it joins | As a retired site, which is then restored | A joining state of its own | Another site already seals a retired site's lanes, nothing waits for its nodes, and restoring is tested |
| When its lanes count | From new rules, ordered once those lanes have leaders | At once | All holders of a class must read the same lanes in each epoch, and a lane without a leader would hold T back |
| Its voter | None | ZooKeeper's dynamic reconfiguration | The checks for [old disks](old-disks.md) rely on a fixed set of voters, and a fourth or sixth voter survives no more failures |

Restoring is refused until T has passed the first epoch of those rules. Its lanes have been sealed through T by then, so no batch can get a stamp in an epoch that was computed without them.

On a real cluster with TLS, a fourth site was added to three. It took batches, one of the first three was then killed and retired, and the new site took over shadows of two duties. All 20,197 counts agreed with a full recount.
No load ran during the two commands, which took 22 s; the simulation covers that.

## Moving a prefix: designed, not built

A region may have several prefixes, but they are fixed at founding, and a configuration that changes them is refused. Moving one changes the home of some subscribers, and three things follow from a home.

1. **The class of an edge**, which lanes write into each batch and route by. For a while, each record with a moving end would have to be stored under both its old and its new class.
   A batch is encoded before it is stamped, so the lane's leader would have to encode it again if the rules changed in between.
2. **Which duties hold the edge.** This is the [copy](new-triples.md) that a new plan makes, filtered by both old and new class. The owners of the affected triangles then switch at one epoch.
3. **The tally that has the subscriber's row.** The old tally would debit the totals and the new one credit them, by a sweep with the same steps. But a tally also keeps `history_s` of changes and the surge windows,
   and would rank the handover as a surge. So credits would have to go to both tallies for `history_s`, with each answering only for the subscribers that are its own at the epoch asked about.

The second exists. The first and third make `Homes` depend on the epoch in the lanes, the tallies and every query, and an error there gives wrong counts and not just delay.
What is gained is only locality: a number with an unknown prefix is counted exactly, at a home chosen by hash. Until that is worth the risk, a backup can be restored into a cluster with other prefixes.
