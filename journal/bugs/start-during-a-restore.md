# A node that started before its folder was ready founded an empty cluster

If a node was started before it had been restored, it could found an empty cluster, which the restored nodes then refused to join. The same happened if the voters came up before their volumes were mounted.

**Found by** reading. The manual had only a warning.

**Cause.** Whichever node first found the registry empty wrote the first record, and looked only at its own disk. Nor did anything mark a folder whose restore had been interrupted.

**Fix.** An empty cluster is founded only when every node of the file has answered that it is empty ([the design](../finding-the-cluster.md)). A node that was not restored joins the restored cluster as an empty disk does, and copies its share.
A restore marks its folder until it has finished, and a node refuses a folder with that mark. The cost is that a first start needs all nodes.

**Tests.** `FoundingTest.votersThatAreStartedBeforeTheyAreRestoredFoundNothing`, `DiscoveryTest` and `NodeTest`.
