# Twenty batches of 1,000 records made T 27 to 46 s old

**Found by** a tester, on real processes. 200 subscribers with 30,000 common contacts called one another. Another site then had no acknowledgement for up to 44 s.

**Cause.** Admission counted records, and not work. `CostLimit` weighed only large batches, and each by itself.

**Fix.** Every batch is weighed (`Scales`). A costly one needs a ticket, and one node issues those for the whole cluster, as fast as T passes them (`CostGate`, `CostlyBacklog`).
It waits for that outside its lane, so ordinary batches go past it. [The design](../costly-batches.md#many-costly-batches) says what is still not caught.

**Test.** `UnweighedBatchesTest.smallBatchesAmongHubsLeaveTFresh`, and `HubTrafficTest`, which sends at all sites and demands that every edge gets in. On real processes with three cores, all twenty batches were counted in 30 s, T was at most 5.6 s old, and the other site was refused nothing.

**Cost.** Every batch is sampled. A dense one may wait for a question to the tallies, for a second at most, and a costly one waits for a round trip to the node that issues the tickets.
A node with under ten threads refuses smaller costly batches with 413 than it used to. There are two new calls between nodes.
