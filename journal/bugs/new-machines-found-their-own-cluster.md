# New machines founded an empty cluster of their own

All machines were replaced in one change, by the manual's steps. The new nodes said that they were fresh and redundant, answered 0 edges, and acknowledged batches. `replan` said "Adopted", and the real cluster called them down.

**Found by** a tester, on real processes.

**Cause.** The new file named only empty nodes, which formed a quorum and founded a cluster. `replan` never asked who answered at the new addresses.

**Fix.** `replan` asks (`node.Newcomers`). It disbands such a cluster if it has no edge, and its nodes join the real one without a restart. Otherwise it refuses.
[The design](../finding-the-cluster.md) has the options. Taking the nodes over adds about 10 s to the replan.

A tester broke the first version in three ways. It counted only edges, and so dropped an acknowledged erasure. It asked moved nodes at their old addresses. And a warm-up came between the new registry and its first record, when nobody can be taken over.

**A second fix.** The empty cluster still answered until the replan. Worse, nodes whose volumes had all failed to mount founded one too, and no replan ever came. An option, `--join`, prevented both, but was off by default.
Empty nodes now found nothing until an operator runs `tercet found`, and the option is gone. Only a trial on loopback still founded itself, once for each file.

**A third fix.** A trial was founded again if its folders were empty and its file had a new name, or had lost the mark beside it. Each node now leaves a second mark beside its data folder, and either mark prevents that.

**The last fix.** That still failed if both marks were gone, as when the folder that held them all was emptied. We called it a limit, since the nodes then see the same bytes as at a first start. But that was only so because a first start on loopback needed no order.
The exception and both marks are now gone. `cluster up` and `demo` hold the order themselves. Their mark works the other way round: it says that the cluster is *new*, and is deleted once it has been up, so losing it founds nothing. A first `up` that was interrupted can still be repeated, and a later one whose folders are all empty is refused at once.

**Cost.** A new deployment takes one more command, also on loopback.

**Tests.** `FoundingTest.nodesWhoseVolumesAreAllMissingFoundAClusterOnlyOnAnOrder`, `allMachinesAreReplacedInOneChange` and `newMachinesThatHaveAcknowledgedABatchAreNotTakenOver`, `FoundingOrderTest` and `DiscoveryTest`.
