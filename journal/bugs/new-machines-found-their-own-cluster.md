# New machines founded an empty cluster of their own

All machines were replaced in one change, by the manual's steps. The new nodes said that they were fresh and redundant, answered 0 edges, and acknowledged batches. `replan` said "Adopted", and the real cluster called them down.

**Found by** a tester, on real processes.

**Cause.** The new file named only empty nodes, which formed a quorum and founded a cluster. `replan` never asked who answered at the new addresses.

**Fix.** `replan` asks (`node.Newcomers`). It disbands such a cluster if it has no edge, and its nodes join the real one without a restart. Otherwise it refuses.
[The design](../finding-the-cluster.md) has the options. Taking the nodes over adds about 10 s to the replan.

A tester broke the first version in three ways. It counted only edges, and so dropped an acknowledged erasure. It asked moved nodes at their old addresses. And a warm-up came between the new registry and its first record, when nobody can be taken over.

**A second fix.** The empty cluster still answered until the replan. Worse, nodes whose volumes had all failed to mount founded one too, and no replan ever came. An option, `--join`, prevented both, but was off by default.
Empty nodes now found nothing until an operator runs `tercet found`, and the option is gone. Only a trial on loopback founds itself, once for each file.

**A third fix.** A trial was founded again if its folders were empty and its file had a new name, or had lost the mark beside it. Each node now leaves a second mark beside its data folder, and either mark prevents that.

**Still open** if both marks are gone, as when the folder that held them all was emptied. Every byte that the nodes can see is then as at a first start, which on loopback must work without an order.
A mark in a place of the machine's own would stop the next trial on the same ports. `FoundingOrderTest.norOnceEveryMarkIsGone` is expected to fail.

**Cost.** A new deployment takes one more command.

**Tests.** `FoundingTest.nodesWhoseVolumesAreAllMissingFoundAClusterOnlyOnAnOrder`, `allMachinesAreReplacedInOneChange` and `newMachinesThatHaveAcknowledgedABatchAreNotTakenOver`, `FoundingOrderTest` and `DiscoveryTest`.
