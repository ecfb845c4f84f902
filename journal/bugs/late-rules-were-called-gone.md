# A node that had been paused said that the past was gone

Just after a pause of 20 s, a node answered a listing of triangles with `410 history_gone`. The moment that was asked for lay 14 s back, and the history was 16 minutes long. A client does not try a 410 again.

**Found by** the simulation, with seed 4000177.

**Cause.** A listing needs the plan of its epoch. The node had heard of the cluster's progress, whose schedule named newer rules, but had not yet read the record that holds them. It took any missing rules of an archived epoch for dropped ones.

**Fix.** `ClusterState.pastRules` calls rules gone only if its record has all that the schedule names. Otherwise it waits for the record, and then says `503 not_ready`.

**Test.** `ClusterStateTest.rulesThatThisNodeHasYetToReadAreLateAndNotGone`.
