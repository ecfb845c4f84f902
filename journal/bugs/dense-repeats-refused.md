# A dense batch of edges that the graph already has was refused as too costly

A clique of 800 subscribers is saved in one batch. Sent again without a name, or under a new one, it gets a 413, although it would cost only a look-up for each edge. The refusal says how small a batch would get in.

**Found by** a developer, by reading, while [designing the limit](../costly-batches.md#what-it-does-not-catch). The simulated runtime shows it.

**Cause.** A batch is weighed by how many contacts its subscribers have, which the tallies know. Whether an edge is new is known only to the graph, so every distinct edge is taken for a new one.

**Fix.** Before it refuses, the node asks the graph which edges of its sample are there at T, and weighs the batch without them. If it then fits, it needs a ticket as the costliest batch would, since a sample can miss new edges. If the graph does not answer in time, the batch is refused as before.

**Cost.** Each 413 for a costly batch now takes one read of the edges among at most 512 subscribers.

**Test.** `DenseRepeatsTest`, which also checks that a clique of mostly new edges is still refused.
