# A handover leaves batches without a producer in doubt

When a lane's leader is told to stop, batches without a producer get `in_doubt` for up to a second, at every node of the site. Named batches are tried again inside the node, so our clients do not see it.

**Found by** [plain HTTP callers in a rolling restart](../rolling-restarts.md), at each of six stops.

**Cause.** The stopping leader goes on stamping until its neighbour has fenced the log. It cannot tell whether the batches that were then in flight are saved.

**Fix.** It stamps nothing once it has said that it is stopping, if a neighbour can take over. The batches wait for the new leader.

**Test.** `LanesTest.aStoppingLeaderLeavesNoBatchInDoubt`.
