# A node started with a heap that was too small for its parts

With 512 MB, a node that led eight parts ran out of heap while it counted a backlog of the largest batches, in one run of two.

**Found by** a developer, while [measuring what an epoch may hold](../bounded-heap.md#with-a-heap-of-512-mb).

**Cause.** Each leader and tally has buffers of its own, and nothing compared their number with the heap.

**Fix.** A node needs 96 MB, and 64 MB for each part that it leads while its site is whole, and [at least 352 MB](encoding-filled-the-heap.md). With less it exits [before it takes up any work](heap-check-counted-other-parts.md), and names the option to set. A local cluster gives its nodes that much by itself.
The figures lie between the two sizes that were measured. They go by the configured nodes and not by the present layout, since a neighbour's death or a retirement must not make a restart fatal.
So leave room for the parts that a node takes over from its neighbours.

**Test.** `NodeTest.refusesAHeapThatIsTooSmallForItsPartsAndSaysWhatItNeeds`, and `SizingTest`.

**Cost.** A node that ran with less, such as the only one of its site with four parts and 512 MB, must be given more.
