# A change of plan ran out of heap on one quiet hub

**Found by** giving a triple to another duty while one subscriber had 6 million contacts, on nodes with a heap of 512 MB. Three of six nodes died at every replay. Calling the change off did not help, since that epoch's rules were settled.

**Cause.** An edge was copied when the sweep reached its smaller end, so all of a hub's edges came in one step. The gaining duty had never seen that row grow, so it also put them all in one part. A drop took a hub's edges in one step too.

**Fix.** A hub's edge is copied or dropped when the sweep reaches its other end, and a row that grows by copies becomes a hub like any other ([the design](../bounded-heap.md#a-hub-that-is-copied)). Four cases of `HubTransferTest` fail without the change.

**Why it was missed.** It was known, and taken for a delay. The only direct test of a transfer had one part, and so no hubs.
