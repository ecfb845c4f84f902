# Status said that a node was decades behind

After a retirement, a node that had just been given a new tally showed a `lag_ms` of over fifty years, and so did its metric.

**Found by** a tester, on real processes.

**Cause.** An empty tally is at epoch 0, and status measured its lag from 1970.

**Fix.** An empty tally counts as being at the last archived epoch, since it is about to be copied from one that is no older. Before anything has been archived, it is left out.

**Test.** `LanePromisesTest.aTallyThatIsStillEmptyAfterARetirementIsNotDecadesBehind`.
