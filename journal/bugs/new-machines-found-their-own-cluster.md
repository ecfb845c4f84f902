# New machines founded an empty cluster of their own

All machines were replaced in one change, by the manual's steps. The new nodes said that they were fresh and redundant, answered 0 edges, and acknowledged batches. `replan` said "Adopted", and the real cluster called them down.

**Found by** a tester, on real processes.

**Cause.** The new file named only empty nodes, which formed a quorum and founded a cluster. `replan` never asked who answered at the new addresses.

**Fix.** `replan` asks (`node.Newcomers`). It disbands such a cluster if it has no edge, and its nodes join the real one without a restart. Otherwise it refuses. The manual now starts new nodes with `--join`, with which they found nothing.
[The design](../finding-the-cluster.md) has the options. Taking the nodes over adds about 10 s to the replan.

A tester broke the first version in three ways. It counted only edges, and so dropped an acknowledged erasure. It asked moved nodes at their old addresses. And a warm-up came between the new registry and its first record, when nobody can be taken over.

**What is left.** A replan within the second in which the new nodes found their cluster may miss them. They then count as down, or exit, and must be started again on empty folders. Without `--join`, the empty cluster answers until the replan, since its nodes cannot tell this from a first start.

**Tests.** `FoundingTest.allMachinesAreReplacedInOneChange` and `newMachinesThatHaveAcknowledgedABatchAreNotTakenOver`.
