# A dense batch of edges that the graph already has is refused as too costly

A clique of 800 subscribers is saved in one batch. Sent again without a name, or under a new one, it gets a 413, although it would cost only a look-up for each edge. The refusal says how small a batch would get in.

**Found by** a developer, by reading, while [designing the limit](../costly-batches.md#what-it-does-not-catch). The simulated runtime shows it.

**Cause.** A batch is weighed by how many contacts its subscribers have, which the tallies know. Whether an edge is new is known only to the graph, so every distinct edge is taken for a new one.

**Still open.** No fix was tried. Before refusing, a node could ask the graph which edges of its sample are there.

**Test.** `DenseRepeatsTest` is expected to fail.
