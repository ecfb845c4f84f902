# A node that was left over from an old cluster froze the new one

A new cluster was founded on the old one's addresses and secrets, as after a restore. One old node had been out of reach, and came back for five seconds.
The new cluster then stayed frozen with all its nodes up, and status showed the old cluster's T.

**Found by** a tester, on real processes.

**Cause.** Only a node's folder was checked against the cluster, and only at its start. The old node's gossip had a higher version of the progress, which every node adopted, so no publisher could write again.
By the code, it could also have written to the new registry, appended to a new ledger of the same number, and won an election with the old registry.

**Fix.** Every way between two nodes now checks the cluster.

| Way | Check |
|---|---|
| Calls and streams | The cluster is part of each call's name (`ClusterNetwork`) |
| A client of the registry | Each session first reads the cluster's id. If it is another's, nothing is sent, and the node halts |
| Voters among themselves | The caller shows its format and its cluster's id (`PeerGate`) |
| Appends and fences | They carry the same, in place of BookKeeper's password for a ledger |

A plain read of a bookie has no such field, and is not checked. It changes nothing, and a cluster reads only ledgers that the bookie took its appends for.
A voter that is still empty does not know its cluster, and so admits any voter of its format.

**Test.** `LeftoverNodeTest`, `PortsTest.aNodeOfAnotherClusterOrFormatCanChangeNothing`, and `ColdStartFaultsTest.aNodeThatOutlivesItsClusterStopsAndLeavesTheNextOneAlone`.

**Cost.** The protocols have changed, as part of format 6. A new session with a voter takes one more round trip to it.
